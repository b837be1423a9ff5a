package tessera.client;

import java.util.List;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/**
 * What a shopper may be typing.
 *
 * @param corrected the text with its typos mended, if it had any
 * @param queries its completions, the commonest first
 */
public record Suggestions(Optional<String> corrected, List<String> queries) {
  static Suggestions of(JsonNode answer) {
    Page page = new Page(answer);
    return new Suggestions(page.corrected(), page.suggestions());
  }
}
