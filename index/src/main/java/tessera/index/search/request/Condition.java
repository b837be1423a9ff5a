package tessera.index.search.request;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import tessera.index.schema.Attributes;
import tessera.index.schema.Field;
import tessera.index.terms.Term;
import tessera.index.text.TextPattern;

/** A test of a listing. One that names values holds if the listing has any of them. */
public sealed interface Condition {
  int valueCount();

  void addTo(Fingerprint fingerprint);

  /** The conditions that it is made of. */
  default List<Condition> parts() {
    return List.of();
  }

  /** Whether it looks for words in stored listings, which costs far more than any other test. */
  default boolean readsListings() {
    for (Condition part : parts()) {
      if (part.readsListings()) {
        return true;
      }
    }
    return false;
  }

  /** The fields whose values it looks at. */
  default Stream<Field> fieldsRead() {
    return switch (this) {
      case All _, Any _, Not _ -> parts().stream().flatMap(Condition::fieldsRead);
      case Text text -> text.fields.stream();
      case Exists exists -> Stream.of(exists.field);
      case Keywords keywords -> Stream.of(keywords.field);
      case LeastKeywords least -> least.among.fieldsRead();
      case Ranges ranges -> Stream.of(ranges.field);
      case Ids ids -> Stream.of(ids.field);
      case Near near -> Stream.of(near.field);
    };
  }

  /** It holds if every part does, and so if there is none. */
  record All(List<Condition> parts) implements Condition {
    @Override
    public int valueCount() {
      return valueCountOf(parts);
    }

    @Override
    public void addTo(Fingerprint fingerprint) {
      fingerprint.add(-1);
      fingerprint.addConditions(parts);
    }
  }

  /** It holds if some part does. */
  record Any(List<Condition> parts) implements Condition {
    @Override
    public int valueCount() {
      return valueCountOf(parts);
    }

    @Override
    public void addTo(Fingerprint fingerprint) {
      fingerprint.add(-2);
      fingerprint.addConditions(parts);
    }
  }

  record Not(Condition part) implements Condition {
    @Override
    public List<Condition> parts() {
      return List.of(part);
    }

    @Override
    public int valueCount() {
      return part.valueCount();
    }

    @Override
    public void addTo(Fingerprint fingerprint) {
      fingerprint.add(-3);
      part.addTo(fingerprint);
    }
  }

  /** It holds if the listing has a value in a field that is not numeric. */
  record Exists(Field field) implements Condition {
    @Override
    public int valueCount() {
      return 1;
    }

    @Override
    public void addTo(Fingerprint fingerprint) {
      fingerprint.add(-4);
      fingerprint.add(field.ordinal());
    }
  }

  /**
   * It holds if some searched fields have some words, or a phrase.
   *
   * @param needsHeadline whether they are all headline fields
   * @param listsSuffice whether they are all the searched fields or all the headline ones, so that
   *     the words' lists say who has the words in them
   * @param meaning all that decides for which listings it holds
   * @param digest that of the meaning
   */
  record Text(
      List<Field> fields,
      TextPattern pattern,
      boolean needsHeadline,
      boolean listsSuffice,
      String meaning,
      LocalDigest digest)
      implements Condition {
    /** Whether a listing that has the words must still be read. */
    @Override
    public boolean readsListings() {
      return !listsSuffice || pattern.check() != null;
    }

    /** The texts of a listing, given those of each of its fields. */
    public List<TextPattern.Value> valuesOf(Function<Field, List<String>> listing) {
      List<TextPattern.Value> values = new ArrayList<>();
      for (Field field : fields) {
        listing
            .apply(field)
            .forEach(text -> values.add(new TextPattern.Value(text, field.language())));
      }
      return values;
    }

    @Override
    public int valueCount() {
      return pattern.words().stream().mapToInt(List::size).sum();
    }

    @Override
    public void addTo(Fingerprint fingerprint) {
      fingerprint.add(-5);
      fingerprint.add(meaning);
    }
  }

  /**
   * It holds if a listing's point is in a ring.
   *
   * @param cover it holds wherever this does
   */
  record Near(Field field, Ring ring, Ranges cover) implements Condition {
    public Near(Field field, Ring ring) {
      this(field, ring, ring.cover(field));
    }

    /** The rings on a field that some conditions require between them. */
    static Stream<Ring> within(List<Condition> required, Field field) {
      return required.stream()
          .flatMap(
              each ->
                  switch (each) {
                    case Near near when near.field.equals(field) -> Stream.of(near.ring);
                    case All all -> within(all.parts(), field);
                    default -> Stream.empty();
                  });
    }

    @Override
    public int valueCount() {
      return 1;
    }

    @Override
    public void addTo(Fingerprint fingerprint) {
      fingerprint.add(-6);
      fingerprint.add(field.ordinal());
      fingerprint.add(ring.centre);
      fingerprint.add(ring.minMetres);
      fingerprint.add(ring.maxMetres);
    }
  }

  static int valueCountOf(List<Condition> conditions) {
    int count = 0;
    for (Condition condition : conditions) {
      count += condition.valueCount();
    }
    return count;
  }

  record Ids(Field field, Set<BytesRef> ids, List<byte[]> arrays) implements Condition {
    public Ids(Field field, Set<BytesRef> ids) {
      this(field, ids, ids.stream().map(id -> BytesRef.deepCopyOf(id).bytes).toList());
    }

    @Override
    public int valueCount() {
      return ids.size();
    }

    @Override
    public void addTo(Fingerprint fingerprint) {
      fingerprint.add(field.ordinal());
      fingerprint.add(ids);
    }
  }

  /** The values of an attribute start with its {@linkplain Attributes#prefix prefix}. */
  record Keywords(Field field, Set<BytesRef> values, List<Term> terms) implements Condition {
    public Keywords(Field field, Set<BytesRef> values) {
      List<Term> terms = new ArrayList<>(values.size());
      for (BytesRef value : values) {
        terms.add(Term.keyword(field, value));
      }
      this(field, values, terms);
    }

    @Override
    public int valueCount() {
      return values.size();
    }

    @Override
    public void addTo(Fingerprint fingerprint) {
      fingerprint.add(field.ordinal());
      fingerprint.add(values);
    }
  }

  /** It holds if the least of a listing's values is among some. No request can ask for it. */
  record LeastKeywords(Keywords among) implements Condition {
    @Override
    public int valueCount() {
      return among.valueCount();
    }

    @Override
    public void addTo(Fingerprint fingerprint) {
      fingerprint.add(-7);
      among.addTo(fingerprint);
    }
  }

  /** Inclusive ranges of sortable values: ascending, disjoint, and none of them empty. */
  record Ranges(Field field, long[] mins, long[] maxes) implements Condition {
    @Override
    public int valueCount() {
      return mins.length;
    }

    @Override
    public void addTo(Fingerprint fingerprint) {
      fingerprint.add(field.ordinal());
      for (int i = 0; i < mins.length; i++) {
        fingerprint.add(mins[i]);
        fingerprint.add(maxes[i]);
      }
    }

    /** The least value in any range, of which there must be one. */
    public long min() {
      return mins[0];
    }

    public long max() {
      return maxes[maxes.length - 1];
    }

    public boolean contains(long value) {
      int found = Arrays.binarySearch(mins, value);
      int below = found >= 0 ? found : -found - 2;
      return below >= 0 && value <= maxes[below];
    }
  }
}
