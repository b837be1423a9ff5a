package tessera.index.search.request;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import tessera.index.schema.Attributes;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.text.WordStarts;
import tools.jackson.databind.JsonNode;

/**
 * Which of a field's keywords a facet lists.
 *
 * @param prefix only those that start so. That of an attribute is part of it.
 * @param valueOffset where a keyword's value starts, after any attribute's name
 * @param depth only those that go at most so many levels past the prefix; 0 for any
 * @param separator what parts two levels
 * @param typed only those that have these words
 */
public record FacetSieve(
    BytesRef prefix, int valueOffset, int depth, String separator, WordStarts typed) {
  static final FacetSieve NONE = new FacetSieve(new BytesRef(), 0, 0, "/", WordStarts.of(""));

  private static final int MAX_DEPTH = 100;
  private static final int MAX_CHARS = 200;

  static FacetSieve read(RequestBody body, Field field) {
    int depth = body.read("depth", value -> RequestBody.integer(value, 1, MAX_DEPTH)).orElse(0);
    String separator = body.read("separator", FacetSieve::separator).orElse(NONE.separator);
    WordStarts typed = body.read("q", text -> WordStarts.of(shortText(text))).orElse(NONE.typed);
    String prefix = body.read("prefix", RequestBody::string).orElse("");
    if (depth == 0 && typed.isEmpty() && prefix.isEmpty()) {
      return NONE;
    }
    return new FacetSieve(
        field.type() == FieldType.ATTRIBUTES
            ? Attributes.keyword(Attributes.nameIn(field), prefix)
            : new BytesRef(prefix),
        Attributes.prefix(field).length,
        depth,
        separator,
        typed);
  }

  public boolean passesAll() {
    return equals(NONE);
  }

  /** About how much of the heap its texts take. */
  public int sizeBytes() {
    return prefix.bytes.length + (depth == 0 && typed.isEmpty() ? 0 : 32 * MAX_CHARS);
  }

  boolean passes(BytesRef keyword) {
    return StringHelper.startsWith(keyword, prefix)
        && (depth == 0 || levelsOf(textOf(keyword, prefix.length)) <= depth)
        && (typed.isEmpty() || typed.areIn(textOf(keyword, valueOffset)));
  }

  private int levelsOf(String path) {
    int levels = 1;
    for (int at = path.indexOf(separator);
        at >= 0;
        at = path.indexOf(separator, at + separator.length())) {
      levels++;
    }
    return levels;
  }

  private static String textOf(BytesRef keyword, int from) {
    return new String(keyword.bytes, keyword.offset + from, keyword.length - from, UTF_8);
  }

  private static String separator(JsonNode value) {
    String text = shortText(value);
    RequestBody.require(!text.isEmpty(), "must not be empty");
    return text;
  }

  private static String shortText(JsonNode value) {
    String text = RequestBody.string(value);
    RequestBody.require(text.length() <= MAX_CHARS, "may hold up to " + MAX_CHARS + " characters");
    return text;
  }
}
