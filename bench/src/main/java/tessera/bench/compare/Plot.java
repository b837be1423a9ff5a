package tessera.bench.compare;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleBiFunction;
import java.util.function.ToLongFunction;
import tessera.bench.compare.Chart.Line;
import tessera.bench.compare.Chart.Panel;
import tessera.bench.compare.Chart.Point;
import tessera.bench.measure.Moment;
import tessera.bench.measure.Result;

/** Draws every run against time: a panel for each quantity, and a colour for each engine. */
final class Plot {
  private static final int RATE_SPAN_SECONDS = 3;

  /** Its value at a moment may depend on one a little earlier. */
  private record Quantity(String title, ToDoubleBiFunction<Moment, Moment> value) {}

  private static final List<Quantity> QUANTITIES =
      List.of(
          rate("updates a second", Moment::updates),
          rate("searches a second", Moment::searches),
          new Quantity(
              "searches failed or refused", (_, now) -> (double) now.searchTimes().refused()),
          new Quantity("ack p99, ms", (_, now) -> now.ackTimes().p99Millis()),
          new Quantity("search p99, ms", (_, now) -> now.searchTimes().p99Millis()),
          new Quantity("slowest send to searchable, ms", (_, now) -> now.worstSearchableMillis()),
          new Quantity("segments", (_, now) -> now.index().segments()),
          new Quantity("index, MiB", (_, now) -> now.index().indexBytes() / (1 << 20)),
          new Quantity(
              "primary's memory, MiB", (_, now) -> now.primary().memoryBytes() / (1 << 20)));

  private Plot() {}

  static String svg(Runs runs) {
    List<Panel> panels = QUANTITIES.stream().map(quantity -> panel(quantity, runs)).toList();
    return new Chart(runs.engines(), seconds -> Math.round(seconds) + " s")
        .svg(runs.setting(), panels);
  }

  private static Quantity rate(String title, ToLongFunction<Moment> counter) {
    return new Quantity(
        title,
        (before, now) ->
            (double) (counter.applyAsLong(now) - counter.applyAsLong(before))
                / (now.seconds() - before.seconds()));
  }

  private static Panel panel(Quantity quantity, Runs runs) {
    List<Line> lines = new ArrayList<>();
    for (String engine : runs.engines()) {
      runs.of(engine).forEach(run -> lines.add(new Line(engine, points(quantity, run))));
    }
    return new Panel(quantity.title, lines);
  }

  private static List<Point> points(Quantity quantity, Result run) {
    List<Moment> timeline = run.timeline();
    List<Point> points = new ArrayList<>();
    for (int i = 0; i < timeline.size(); i++) {
      Moment now = timeline.get(i);
      Moment before = timeline.get(Math.max(0, i - RATE_SPAN_SECONDS));
      if (now.seconds() >= 0) {
        points.add(new Point(now.seconds(), quantity.value.applyAsDouble(before, now)));
      }
    }
    return points;
  }
}
