package tessera.verify.oracle;

import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;

/**
 * Checks an answer's {@code highlights} by what they promise: the text is the listing's own and is
 * escaped, each mark holds a word that is sought, and no plain word that is sought lacks one.
 */
record Highlights(JsonNode request, Schema schema, Selection selection, List<Item> hits) {
  private static final Pattern MARK = Pattern.compile("<mark>([^<]+)</mark>");
  private static final Pattern PLAIN_WORD = Pattern.compile("(?<![^ ])[A-Za-z]+(?![^ ])");

  Optional<String> faultIn(JsonNode highlights) {
    if (highlights.isArray() != request.has("highlight")
        || (highlights.isArray() && highlights.size() != hits.size())) {
      return Optional.of("highlights should have one entry for each hit but is " + highlights);
    }
    for (int hit = 0; hit < highlights.size(); hit++) {
      for (JsonNode name : request.path("highlight")) {
        Field field = schema.field(name.stringValue()).orElseThrow();
        List<JsonNode> values = new Filters(schema).values(hits.get(hit), field.name());
        JsonNode given = highlights.get(hit).path(field.name());
        boolean right = given.isArray() && given.size() == values.size();
        for (int i = 0; right && i < values.size(); i++) {
          right = isRight(given.get(i).stringValue(), values.get(i).stringValue(), field);
        }
        if (!right) {
          return Optional.of("the highlight of " + values + " should not be " + given);
        }
      }
    }
    return Optional.empty();
  }

  private boolean isRight(String html, String text, Field field) {
    return MARK.matcher(html).replaceAll("$1").equals(escaped(text))
        && MARK.matcher(html)
            .results()
            .allMatch(mark -> selection.hasPartOfAWord(unescaped(mark.group(1)), field))
        // What looks like markup may not have been indexed.
        && (text.contains("<")
            || PLAIN_WORD
                .matcher(MARK.matcher(html).replaceAll("?"))
                .results()
                .noneMatch(word -> selection.hasAWord(word.group(), field)));
  }

  private static String escaped(String text) {
    return text.replace("&", "&amp;")
        .replace("<", "&lt;")
        .replace(">", "&gt;")
        .replace("\"", "&quot;")
        .replace("'", "&#39;");
  }

  private static String unescaped(String html) {
    return html.replace("&lt;", "<")
        .replace("&gt;", ">")
        .replace("&quot;", "\"")
        .replace("&#39;", "'")
        .replace("&amp;", "&");
  }
}
