package tessera.index.search.request;

import static tessera.index.Refusal.Code.TOO_LARGE;

import java.util.List;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tessera.index.terms.Term;
import tessera.index.text.Analysis;
import tessera.index.text.Synonyms;
import tools.jackson.databind.JsonNode;

/** Which listings match: all that a search and an export have in common. Immutable. */
public final class Query {
  private static final int MAX_TEXT_CHARS = 10_000;

  private final String text;
  private final Leniency leniency;
  private final List<BytesRef> words;
  private final List<Term> terms;
  private final boolean wordless;
  private final List<Condition> filter;
  private final List<Condition> exclude;
  private final Slice part;

  Query(RequestBody body, Schema schema, Slice part) {
    text = body.read("q", Query::readText).orElse("");
    leniency = Leniency.read(body);
    words = text.isBlank() ? List.of() : Analysis.queryWords(text);
    terms = words.stream().map(Term::word).toList();
    wordless = words.isEmpty() && !text.isBlank();
    filter = body.read("filter", entries -> Conditions.parse(entries, schema)).orElse(List.of());
    exclude = body.read("exclude", entries -> Conditions.parse(entries, schema)).orElse(List.of());
    this.part = part;
    leniency.requireFewEnough(text, words.size());
  }

  private Query(Query other, List<Condition> filter, List<Condition> exclude) {
    text = other.text;
    leniency = other.leniency;
    words = other.words;
    terms = other.terms;
    wordless = other.wordless;
    this.filter = filter;
    this.exclude = exclude;
    part = other.part;
  }

  private static String readText(JsonNode value) {
    // Not RequestBody.string: a search box may cut a surrogate pair in half, and analysis skips
    // that.
    RequestBody.require(value.isString(), "must be a string");
    String text = value.stringValue();
    if (text.codePointCount(0, text.length()) > MAX_TEXT_CHARS) {
      throw TOO_LARGE.because("may hold up to " + MAX_TEXT_CHARS + " characters");
    }
    return text;
  }

  public String text() {
    return text;
  }

  public Leniency leniency() {
    return leniency;
  }

  public boolean mayUse(Synonyms synonyms) {
    return synonyms.mayApplyTo(words);
  }

  public List<Term> words() {
    return terms;
  }

  /** Whether something was typed that holds no word. That is no request for the whole catalogue. */
  public boolean isWordless() {
    return wordless;
  }

  public List<Condition> filter() {
    return filter;
  }

  public boolean filters(Field field) {
    return filter.stream().anyMatch(condition -> condition.field().equals(field));
  }

  public Query withoutFilterOn(Field field) {
    return new Query(
        this, filter.stream().filter(entry -> !entry.field().equals(field)).toList(), exclude);
  }

  /** Those of its matches for which a further condition holds. */
  public Query and(Condition condition) {
    return new Query(this, Stream.concat(filter.stream(), Stream.of(condition)).toList(), exclude);
  }

  /** Those for which it does not. */
  public Query andNot(Condition condition) {
    return new Query(this, filter, Stream.concat(exclude.stream(), Stream.of(condition)).toList());
  }

  /** Whether {@code filter} or {@code exclude} has an entry. */
  public boolean isFiltered() {
    return !filter.isEmpty() || !exclude.isEmpty();
  }

  public Query unfiltered() {
    return new Query(this, List.of(), List.of());
  }

  public List<Condition> exclude() {
    return exclude;
  }

  public Slice part() {
    return part;
  }

  /** How many words and values each segment is asked about. */
  int valueCount() {
    int count = words.size();
    for (List<Condition> conditions : List.of(filter, exclude)) {
      for (Condition condition : conditions) {
        count += condition.valueCount();
      }
    }
    return count;
  }

  /** Identifies the sequence of this query's matches in this order. */
  long fingerprint(Order order) {
    Fingerprint fingerprint = new Fingerprint();
    fingerprint.add(words);
    fingerprint.add(wordless ? 1 : 0);
    for (List<Condition> conditions : List.of(filter, exclude)) {
      fingerprint.add(conditions.size());
      for (Condition condition : conditions) {
        fingerprint.add(condition.field().ordinal());
        condition.addTo(fingerprint);
      }
    }
    fingerprint.add(part.index());
    fingerprint.add(part.count());
    fingerprint.add(order.code());
    leniency.addTo(fingerprint, text);
    return fingerprint.value();
  }
}
