package tessera.bench.workload;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.NamedCsvRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;

/**
 * The public data sets that the bazaar is made from. The manual's page on benchmarks credits them.
 *
 * @param goods Amazon's products of all kinds
 * @param software the Amazon-GoogleProducts benchmark
 * @param queries real shoppers', each once
 * @param categories each one's names, from the top of the tree down
 * @param attributes the names of products' properties
 */
public record PublicText(
    Pages goods,
    Pages software,
    List<String> queries,
    List<List<String>> categories,
    List<String> attributes) {
  private static final Pattern BRAND = Pattern.compile("brand: +\\{ value:\"([^\"]+)\"");
  private static final Pattern SENTENCE_END = Pattern.compile("(?<=[.!]) +");

  /** What product pages say. */
  public record Pages(List<String> titles, List<String> sentences, List<String> brands) {}

  /** Reads a folder that has a folder for each data set. */
  public static PublicText read(Path folder) throws IOException {
    Path taxonomy = folder.resolve("shopify-taxonomy");
    return new PublicText(
        goods(folder.resolve("amazon-pqa/products.jsonl")),
        software(folder.resolve("amazon-google")),
        some(Files.readAllLines(folder.resolve("esci/queries.txt")).stream(), "queries"),
        names(taxonomy.resolve("categories-en.txt")).stream()
            .map(path -> List.of(path.split(" > ", -1)))
            .toList(),
        names(taxonomy.resolve("attributes-en.txt")));
  }

  /** Tells copies of the data apart, whose figures cannot be compared. */
  public String fingerprint() {
    return "%08x".formatted((int) Json.hash(Json.tree(this)));
  }

  private static Pages goods(Path file) throws IOException {
    List<JsonNode> products = Files.readAllLines(file).stream().map(Json::parse).toList();
    return pages(
        strings(products, "title"),
        Stream.concat(strings(products, "bullets"), strings(products, "description")),
        strings(products, "attributes")
            .map(BRAND::matcher)
            .filter(Matcher::lookingAt)
            .map(brand -> brand.group(1)));
  }

  private static Stream<String> strings(List<JsonNode> products, String member) {
    return products.stream()
        .flatMap(product -> Json.values(product.path(member)).stream())
        .map(JsonNode::asString);
  }

  private static Pages software(Path folder) throws IOException {
    List<NamedCsvRecord> rows = new ArrayList<>();
    for (String file : List.of("amazon.csv", "google.csv")) {
      try (var reader = CsvReader.builder().ofNamedCsvRecord(folder.resolve(file))) {
        reader.forEach(rows::add);
      }
    }
    return pages(
        rows.stream().map(row -> row.getField("title")),
        rows.stream().map(row -> row.getField("description")),
        rows.stream().map(row -> row.getField("manufacturer")));
  }

  private static Pages pages(Stream<String> titles, Stream<String> prose, Stream<String> brands)
      throws IOException {
    return new Pages(
        some(titles, "titles"),
        some(prose.flatMap(SENTENCE_END::splitAsStream), "descriptions"),
        some(brands, "brands"));
  }

  /** Of lines such as {@code ID : NAME}. */
  private static List<String> names(Path file) throws IOException {
    return some(
        Files.readAllLines(file).stream()
            .filter(line -> !line.startsWith("#"))
            .map(line -> line.replaceFirst(".*? : ", "")),
        "names in " + file.getFileName());
  }

  private static List<String> some(Stream<String> texts, String what) throws IOException {
    List<String> all = texts.map(String::strip).filter(text -> !text.isEmpty()).distinct().toList();
    if (all.isEmpty()) {
      throw new IOException("a data set has no " + what);
    }
    return all;
  }
}
