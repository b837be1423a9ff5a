package tessera.bench.compare;

import static java.util.stream.Collectors.joining;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import tessera.bench.measure.Result;

/** Each figure's median and every run, an engine to a column. */
final class Table {
  private static final Pattern DETAIL =
      Pattern.compile(
          "(?!search ).* p(50|99\\.9) ms|(?!ack |search ).* (missed %|(served|refused) p99 ms)"
              + "|driver cores|.* growth|index MiB (early|late)");

  private static final Pattern DETAIL_BESIDE_SEARCHES =
      Pattern.compile(".*(B/update|MiB.*|load.*|B/listing.*)|updates/CPU-s");

  private static final List<Map.Entry<String, String>> HEADLINE_FIGURES =
      List.of(
          Map.entry("flat: searches/s/core", "%s searches/s/core flat out"),
          Map.entry("flat: updates/s", "beside %s updates/s"),
          Map.entry("busy: search p99 ms", "at 70%% p99 %s ms"),
          Map.entry("busy: search missed %", "%s%% refused"),
          Map.entry("busy: ack p99 ms", "ack p99 %s ms"),
          Map.entry("busy: largest merge %", "through a merge of %s%%"),
          Map.entry("replica index MiB", "index memory %s MiB"));

  private Table() {}

  static String full(Runs runs) {
    return of(runs, _ -> true);
  }

  /** Leaves out what is seldom wanted, so as to fit a screen. */
  static String brief(Runs runs) {
    boolean searched = runs.all().getFirst().figures().containsKey("searches/s");
    return of(
        runs,
        name ->
            !DETAIL.matcher(name).matches()
                && !(searched && DETAIL_BESIDE_SEARCHES.matcher(name).matches()));
  }

  /** One line for each run of {@code capacity}. */
  static String headlines(Runs runs) {
    return runs.engines().stream()
        .flatMap(engine -> runs.of(engine).stream().map(run -> headline(engine, run)))
        .collect(joining());
  }

  private static String headline(String engine, Result run) {
    return HEADLINE_FIGURES.stream()
        .filter(figure -> run.figures().containsKey(figure.getKey()))
        .map(
            figure ->
                figure
                    .getValue()
                    .formatted(number(run.figures().getOrDefault(figure.getKey(), Double.NaN))))
        .collect(
            joining(
                ", ",
                "%s, seed %d: ".formatted(engine, run.seed()),
                ", %d wrong%n".formatted(run.faults().size())));
  }

  /** Three significant digits. An infinite time is that of a request that was missed. */
  static String number(double value) {
    if (!Double.isFinite(value)) {
      return Double.isNaN(value) ? "-" : "miss";
    }
    if (value >= 10_000) {
      return value >= 1e6 ? number(value / 1e6) + "M" : number(value / 1e3) + "k";
    }
    return new BigDecimal(value, new MathContext(3)).stripTrailingZeros().toPlainString();
  }

  static double median(double[] values) {
    double[] sorted =
        Arrays.stream(values).filter(value -> !Double.isNaN(value)).sorted().toArray();
    return sorted.length == 0
        ? Double.NaN
        : (sorted[(sorted.length - 1) / 2] + sorted[sorted.length / 2]) / 2;
  }

  private static String of(Runs runs, Predicate<String> shown) {
    List<String> heading = new ArrayList<>(List.of("median (runs)"));
    heading.addAll(runs.engines());
    if (runs.engines().size() == 2) {
      heading.add("ratio");
    }
    List<List<String>> rows = new ArrayList<>(List.of(heading));
    runs.all().stream()
        .flatMap(result -> result.figures().keySet().stream())
        .distinct()
        .filter(shown)
        .forEach(name -> rows.add(row(runs, name)));
    return aligned(rows) + runs.setting() + "\n" + verdicts(runs);
  }

  private static List<String> row(Runs runs, String name) {
    List<String> row = new ArrayList<>(List.of(name));
    List<Double> medians = new ArrayList<>();
    // A share of misses is given only by runs that had some.
    double absent = name.endsWith("missed %") ? 0 : Double.NaN;
    for (String engine : runs.engines()) {
      double[] values =
          runs.of(engine).stream()
              .mapToDouble(run -> run.figures().getOrDefault(name, absent))
              .toArray();
      medians.add(median(values));
      String each = Arrays.stream(values).mapToObj(Table::number).collect(joining(" ", " (", ")"));
      row.add(
          number(medians.getLast())
              + (values.length > 1 && !medians.getLast().isNaN() ? each : ""));
    }
    if (medians.size() == 2 && medians.stream().allMatch(m -> Double.isFinite(m) && m > 0)) {
      row.add(number(medians.getFirst() / medians.getLast()));
    }
    return row;
  }

  private static String aligned(List<List<String>> rows) {
    int[] widths = new int[rows.getFirst().size()];
    for (List<String> row : rows) {
      IntStream.range(0, row.size())
          .forEach(i -> widths[i] = Math.max(widths[i], row.get(i).length()));
    }
    StringBuilder text = new StringBuilder();
    for (List<String> row : rows) {
      String line =
          IntStream.range(0, row.size())
              .mapToObj(i -> row.get(i) + " ".repeat(widths[i] + 1 - row.get(i).length()))
              .collect(joining());
      text.append(line.stripTrailing()).append('\n');
    }
    return text.toString();
  }

  private static String verdicts(Runs runs) {
    return runs.engines().stream()
        .map(
            engine ->
                engine + " " + runs.of(engine).stream().map(Table::verdict).collect(joining(" ")))
        .collect(joining("; ", "wrong/checked: ", "\n"));
  }

  private static String verdict(Result run) {
    long inspected = run.inspection().answers();
    String hits = inspected == 0 ? "" : ", and the hits of " + inspected;
    if (run.checked() == 0) {
      return inspected == 0 && run.faults().isEmpty()
          ? "UNCHECKED"
          : "%d/%d (their hits alone)".formatted(run.faults().size(), inspected);
    }
    return "%d/%d (%d in full, %d in part%s)"
        .formatted(
            run.faults().size(),
            run.checked(),
            run.checked() - run.checkedInPart(),
            run.checkedInPart(),
            hits);
  }
}
