package tessera.bench.compare;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import tessera.bench.compare.Chart.Line;
import tessera.bench.compare.Chart.Panel;
import tessera.bench.compare.Chart.Point;
import tools.jackson.databind.json.JsonMapper;

/** Figures against the catalogue's size. Files from several machines can simply be joined. */
record Curves(Path file) {
  private static final JsonMapper JSON = new JsonMapper();

  private static final List<String> SHOWN =
      List.of(
          "keywords CPU µs",
          "filtered CPU µs",
          "sorted CPU µs",
          "faceted CPU µs",
          "browse CPU µs",
          "typing CPU µs",
          "category CPU µs",
          "shop CPU µs",
          "paged CPU µs",
          "count CPU µs",
          "get CPU µs",
          "mix CPU µs",
          "primary cores",
          "cores without searches",
          "written B/update",
          "shipped B/update",
          "heap MiB",
          "primary heap MiB",
          "private MiB",
          "index MiB at end",
          "largest segment MiB",
          "start-up s",
          "start to ready s",
          "failover s",
          "copy s",
          "first load/s",
          "updates/s",
          "searchable p99 ms",
          "searchable max ms");

  /** One line of the file. Those with one label make one curve. */
  record Size(String label, long listings, Map<String, Double> figures, int checked, int wrong) {
    double figure(String name) {
      return figures.getOrDefault(name, Double.NaN);
    }
  }

  void add(Size size) throws IOException {
    Files.writeString(file, JSON.writeValueAsString(size) + "\n", CREATE, APPEND);
  }

  String table() throws IOException {
    List<Size> sizes = read();
    Stream<String> heading =
        Stream.of(
            row("", sizes, Size::label),
            row("listings", sizes, size -> Table.number((double) size.listings)),
            row("wrong of checked", sizes, size -> size.wrong + "/" + size.checked));
    Stream<String> figures =
        shown(sizes).map(name -> row(name, sizes, size -> Table.number(size.figure(name))));
    return Stream.concat(heading, figures).collect(joining());
  }

  String svg() throws IOException {
    List<Size> sizes = read();
    List<String> labels = sizes.stream().map(Size::label).distinct().toList();
    List<Panel> panels =
        shown(sizes)
            .map(
                name ->
                    new Panel(
                        name, labels.stream().map(label -> line(label, name, sizes)).toList()))
            .toList();
    return new Chart(labels, Table::number).svg("Against listings, under the write stream", panels);
  }

  /** Each workload has only some of the classes of search. */
  private static Stream<String> shown(List<Size> sizes) {
    return SHOWN.stream()
        .filter(
            name ->
                !name.endsWith("CPU µs")
                    || sizes.stream().anyMatch(size -> size.figures.containsKey(name)));
  }

  private List<Size> read() throws IOException {
    return Files.readAllLines(file).stream()
        .map(line -> JSON.readValue(line, Size.class))
        .sorted(Comparator.comparingLong(Size::listings))
        .toList();
  }

  private static Line line(String label, String figure, List<Size> sizes) {
    return new Line(
        label,
        sizes.stream()
            .filter(size -> size.label.equals(label))
            .map(size -> new Point((double) size.listings, size.figure(figure)))
            .toList());
  }

  private static String row(String name, List<Size> sizes, Function<Size, String> cell) {
    return sizes.stream()
        .map(size -> "%10s".formatted(cell.apply(size)))
        .collect(joining("", "%-24s".formatted(name), "\n"));
  }
}
