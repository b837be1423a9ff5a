package tessera.bench.compare;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleBiFunction;
import java.util.function.ToLongFunction;
import tessera.bench.measure.Moment;
import tessera.bench.measure.Result;

/**
 * Draws every run against time, as SVG: a panel for each quantity, and a colour for each engine.
 */
final class Plot {
  private static final int COLUMNS = 2;
  private static final int CELL_WIDTH = 480;
  private static final int CELL_HEIGHT = 200;
  private static final int WIDTH = 400;
  private static final int HEIGHT = 140;
  private static final int MARGIN = 60;
  private static final int RATE_SPAN_SECONDS = 3;
  private static final List<String> COLOURS = List.of("#0072b2", "#d55e00", "#009e73", "#cc79a7");

  /** A quantity at a moment, which may depend on one a little earlier. */
  private record Panel(String title, ToDoubleBiFunction<Moment, Moment> value) {}

  private record Point(double seconds, double value) {}

  private static final List<Panel> PANELS =
      List.of(
          rate("updates a second", Moment::updates),
          rate("searches a second", Moment::searches),
          new Panel("search p99, ms", (_, now) -> now.searchTimes().p99Millis()),
          new Panel("slowest send to searchable, ms", (_, now) -> now.worstSearchableMillis()),
          new Panel("segments", (_, now) -> now.primary().segments()),
          new Panel("index, MiB", (_, now) -> now.primary().indexBytes() / (1 << 20)),
          new Panel("primary's memory, MiB", (_, now) -> now.primary().memoryBytes() / (1 << 20)));

  private final Runs runs;
  private final StringBuilder svg = new StringBuilder();

  private Plot(Runs runs) {
    this.runs = runs;
  }

  static String svg(Runs runs) {
    return new Plot(runs).draw();
  }

  private static Panel rate(String title, ToLongFunction<Moment> counter) {
    return new Panel(
        title,
        (before, now) ->
            (double) (counter.applyAsLong(now) - counter.applyAsLong(before))
                / (now.seconds() - before.seconds()));
  }

  private String draw() {
    List<Panel> panels = PANELS.stream().filter(panel -> peak(panel) > 0).toList();
    int height = MARGIN + CELL_HEIGHT * Math.ceilDiv(panels.size(), COLUMNS);
    svg.append("<svg xmlns='http://www.w3.org/2000/svg' font-family='sans-serif' font-size='12'")
        .append(" viewBox='0 0 %d %d'>\n".formatted(COLUMNS * CELL_WIDTH, height))
        .append("<rect width='100%' height='100%' fill='white'/>\n");
    text(MARGIN, 18, "start", "black", runs.setting());
    for (String engine : runs.engines()) {
      text(MARGIN + 120 * runs.engines().indexOf(engine), 36, "start", colour(engine), engine);
    }
    for (int i = 0; i < panels.size(); i++) {
      int left = MARGIN + CELL_WIDTH * (i % COLUMNS);
      int top = MARGIN + 10 + CELL_HEIGHT * (i / COLUMNS);
      svg.append("<g transform='translate(%d %d)'>\n".formatted(left, top));
      draw(panels.get(i));
      svg.append("</g>\n");
    }
    return svg.append("</svg>\n").toString();
  }

  private void draw(Panel panel) {
    double peak = peak(panel);
    double seconds = runs.all().getFirst().timeline().getLast().seconds();
    text(0, -8, "start", "black", panel.title);
    for (double share : new double[] {0, 0.5, 1}) {
      int y = (int) (HEIGHT * (1 - share));
      svg.append("<path d='M0 %dh%d' stroke='#ddd'/>\n".formatted(y, WIDTH));
      text(-6, y + 4, "end", "#555", Table.number(peak * share));
      text(
          (int) (WIDTH * share), HEIGHT + 16, "middle", "#555", Math.round(seconds * share) + " s");
    }
    for (String engine : runs.engines()) {
      for (Result run : runs.of(engine)) {
        svg.append(
            "<polyline fill='none' opacity='.8' stroke='%s' points='".formatted(colour(engine)));
        for (Point point : points(panel, run)) {
          double y = HEIGHT * (1 - point.value / peak);
          svg.append(String.format(Locale.ROOT, "%.1f,%.1f ", WIDTH * point.seconds / seconds, y));
        }
        svg.append("'/>\n");
      }
    }
  }

  private double peak(Panel panel) {
    return runs.all().stream()
        .flatMap(run -> points(panel, run).stream())
        .mapToDouble(Point::value)
        .max()
        .orElse(0);
  }

  private static List<Point> points(Panel panel, Result run) {
    List<Moment> timeline = run.timeline();
    List<Point> points = new ArrayList<>();
    for (int i = 0; i < timeline.size(); i++) {
      Moment now = timeline.get(i);
      double value =
          panel.value.applyAsDouble(timeline.get(Math.max(0, i - RATE_SPAN_SECONDS)), now);
      if (now.seconds() >= 0 && Double.isFinite(value)) {
        points.add(new Point(now.seconds(), value));
      }
    }
    return points;
  }

  private String colour(String engine) {
    return COLOURS.get(runs.engines().indexOf(engine) % COLOURS.size());
  }

  private void text(int x, int y, String anchor, String colour, String words) {
    String escaped = words.replace("&", "&amp;").replace("<", "&lt;");
    svg.append(
        "<text x='%d' y='%d' text-anchor='%s' fill='%s'>%s</text>\n"
            .formatted(x, y, anchor, colour, escaped));
  }
}
