package tessera.cli;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tessera.cli.feed.Progress;
import tessera.client.Listing;
import tessera.client.Page;
import tessera.client.Query;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;

@Command(name = "search", sortOptions = false, description = "Search, and show a page of hits.")
final class SearchCommand implements Callable<Integer> {
  private static final int MAX_CELL_CHARS = 60;

  @Parameters(paramLabel = "WORD", description = "Default: all listings.")
  List<String> words = new ArrayList<>();

  @Mixin TargetNode target;
  @Mixin QueryOptions selection;

  @Option(
      names = "--preset",
      paramLabel = "shopper|none",
      description = "shopper: most of the words, typos and relevance. The default, but for --json.")
  @Nullable String preset;

  @Option(
      names = "--sort",
      paramLabel = "FIELD:asc|desc",
      description = "Or relevance or best_match.")
  @Nullable String sort;

  @Option(names = "--limit", paramLabel = "N", description = "Hits on the page. Default: 20.")
  @Nullable Integer limit;

  @Option(
      names = "--facets",
      split = ",",
      paramLabel = "FIELD",
      description = "Show these fields' commonest values.")
  List<String> facets = new ArrayList<>();

  @Option(names = "--count", description = "Count and facet every match, not the first 1,000.")
  boolean countAll;

  @Option(names = "--after", paramLabel = "CURSOR", description = "A JSON answer's \"next\".")
  @Nullable String after;

  @Option(names = "--json", description = "Print the node's own answer.")
  boolean json;

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    PrintWriter out = spec.commandLine().getOut();
    try (var cluster = ClusterConnection.to(target)) {
      Query query =
          selection
              .query(String.join(" ", words), cluster.schema())
              .with("preset", presetToSend())
              .with("sort", sort)
              .with("limit", limit)
              .with("facets", facets.isEmpty() ? null : facets)
              .after(after);
      Page page = cluster.tessera().search(selection.onTerms(countAll ? query.countAll() : query));
      if (json) {
        out.println(page);
      } else {
        print(page, columns(cluster.schema()), out);
      }
    }
    return 0;
  }

  /** Programs read the JSON and follow its cursors, and rely on the API's defaults. */
  private @Nullable String presetToSend() {
    if (preset == null) {
      return json || after != null ? null : "shopper";
    }
    return preset.equals("none") ? null : preset;
  }

  /** By default: the id, the headline, the decimals and what the page is sorted by. */
  private List<String> columns(Schema schema) {
    Stream<String> chosen =
        selection.fields.isEmpty()
            ? schema.fields().stream().filter(this::isTelling).map(Field::name)
            : selection.fields.stream();
    return Stream.concat(Stream.of("id"), chosen).distinct().toList();
  }

  private boolean isTelling(Field field) {
    return field.headline()
        || field.type() == FieldType.DECIMAL
        || (sort != null && sort.startsWith(field.name() + ":"));
  }

  private void print(Page page, List<String> columns, PrintWriter out) {
    List<List<String>> rows = new ArrayList<>(List.of(columns));
    for (Listing hit : page.hits()) {
      rows.add(columns.stream().map(column -> cell(column, hit.json().path(column))).toList());
    }
    if (rows.size() > 1) {
      TextTable.align(rows).forEach(out::println);
      out.println();
    }
    for (String facet : facets) {
      String orMore = page.facetTotal(facet).exact() ? "" : "+";
      String buckets =
          page.facet(facet).stream()
              .map(bucket -> bucket.value() + " (" + bucket.count() + orMore + ")")
              .collect(joining(", "));
      out.println(Progress.printable(facet + ": " + buckets));
    }
    out.printf(
        Locale.ROOT,
        "%d of %s%,d matches, in snapshot %d%n",
        rows.size() - 1,
        page.total().exact() ? "" : "over ",
        page.total().value(),
        page.snapshot());
  }

  private static String cell(String column, JsonNode value) {
    String text = Progress.printable(value.isString() ? value.asString() : value.toString());
    return column.equals("id") || text.codePointCount(0, text.length()) <= MAX_CELL_CHARS
        ? text
        : text.substring(0, text.offsetByCodePoints(0, MAX_CELL_CHARS - 3)) + "...";
  }
}
