package tessera.verify.search;

import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.verify.oracle.Json;
import tools.jackson.databind.node.ObjectNode;

/** Meetings of rules and typos that random searches seldom draw. */
class SynonymsWithTyposTest extends CatalogueFixture {
  @ParameterizedTest
  @CsvSource({
    "blue, blue, azure azure, blue azurr",
    "blue, blue, shade shape, blue shake",
    "ketle, kettle, pot pot, ketle pot"
  })
  void marksASynonymBesideTheWordItself(String q, String from, String to, String title) {
    compare(q, from, to, title);
  }

  @ParameterizedTest
  @CsvSource({"kettles s", "kettle s", "ketle s", "kettle-s", "kettles-s"})
  void agreesOnALetterThatWouldMakeAPlural(String q) {
    compare(q, "kettle", "pot", "pot");
  }

  private void compare(String q, String from, String to, String title) {
    catalogue.apply(
        Stream.of(Json.parse("{\"put\": {\"id\": \"a\", \"title\": \"%s\"}}".formatted(title))));
    catalogue.setSynonyms(Json.parse("[{\"from\": \"%s\", \"to\": \"%s\"}]".formatted(from, to)));
    ObjectNode search = Json.object().put("q", q).put("typos", true);
    search.putArray("highlight").add("title");
    Comparison comparison = new Comparison(catalogue.oracle).alsoInPartitions(3);
    comparison.search(search, 1, catalogue::snapshot);
    comparison.check();
  }
}
