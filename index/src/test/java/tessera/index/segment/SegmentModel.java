package tessera.index.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IntsRefBuilder;
import tessera.index.columns.KeywordColumn;
import tessera.index.columns.NumericColumn;
import tessera.index.listing.Listing;
import tessera.index.postings.Postings;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;
import tessera.index.terms.Term;
import tessera.index.updates.Deletes;

/** What a segment of some listings must answer, worked out naively, and a check of all of it. */
final class SegmentModel {
  private static final Schema SCHEMA = RandomListings.SCHEMA;

  private final List<Listing> listings;
  private final Map<Field, List<OptionalLong>> numbers = new HashMap<>();
  private final SortedMap<BytesRef, PostingsModel> words = new TreeMap<>();
  private final Map<Field, SortedMap<BytesRef, PostingsModel>> keywords = new HashMap<>();

  SegmentModel(List<Listing> unsorted) {
    listings = unsorted.stream().sorted(SegmentModel::compareRankOrder).toList();
    for (Field field : SCHEMA.fields()) {
      if (field.type().isNumeric()) {
        numbers.put(field, listings.stream().map(listing -> listing.number(field)).toList());
      } else if (field.type() != FieldType.ID) {
        keywords.put(field, new TreeMap<>());
        IntStream.range(0, size()).forEach(doc -> invert(field, doc));
      }
    }
  }

  static int compareRankOrder(Listing a, Listing b) {
    int byRank = Long.compare(rank(b), rank(a));
    return byRank != 0 ? byRank : Arrays.compareUnsigned(a.id(), b.id());
  }

  /** In rank order. */
  List<Listing> listings() {
    return listings;
  }

  void check(Segment segment, Random random) {
    assertThat(segment.size()).isEqualTo(size());
    checks(random).forEach(check -> check.accept(segment));
  }

  /** Independent checks that together read all of a segment. */
  List<Consumer<Segment>> checks(Random random) {
    List<Consumer<Segment>> checks = new ArrayList<>();
    checks.add(this::checkStored);
    checks.add(this::checkIds);
    checks.add(this::checkHeadlines);
    checks.add(this::prefetchTheEdges);
    checks.add(segment -> checkRankOrder(segment, random));
    checks.add(segment -> checkTerms(segment, words, Term::word, random));
    for (Field field : SCHEMA.fields()) {
      if (field.type().isNumeric()) {
        checks.add(segment -> checkNumbers(segment.numbers(field), numbers.get(field), random));
        checks.add(segment -> checkRanges(segment.numbers(field), numbers.get(field), random));

      } else if (field.type() == FieldType.KEYWORD) {
        Function<BytesRef, Term> term = value -> Term.keyword(field, value);
        checks.add(segment -> checkTerms(segment, keywords.get(field), term, random));
        checks.add(segment -> checkKeywordValues(segment.keywords(field), field));
        checks.add(segment -> checkKeywordOrdinals(segment.keywords(field), field, random));
      }
    }
    return checks;
  }

  private void checkHeadlines(Segment segment) {
    BytesRefBuilder found = new BytesRefBuilder();
    StoredHeadline expected = new StoredHeadline(SCHEMA);
    for (int doc = 0; doc < size(); doc++) {
      segment.headlines().get(doc, found);
      assertThat(found.get())
          .isEqualTo(expected.of(new BytesRef(listings.get(doc).stored())).get());
    }
  }

  private int size() {
    return listings.size();
  }

  private static long rank(Listing listing) {
    return listing.number(SCHEMA.rank()).orElseThrow();
  }

  private void invert(Field field, int doc) {
    for (String value : listings.get(doc).strings(field)) {
      if (field.type() == FieldType.KEYWORD) {
        modelOf(keywords.get(field), new BytesRef(value)).add(doc, false);
      }
      if (field.searched()) {
        SCHEMA
            .analysis()
            .indexWords(
                value, field.language(), word -> modelOf(words, word).add(doc, field.headline()));
      }
    }
  }

  private static PostingsModel modelOf(Map<BytesRef, PostingsModel> terms, BytesRef text) {
    return terms.computeIfAbsent(BytesRef.deepCopyOf(text), _ -> new PostingsModel());
  }

  private void checkStored(Segment segment) {
    BytesRefBuilder stored = new BytesRefBuilder();
    for (int doc = 0; doc < size(); doc++) {
      segment.stored(doc, stored);
      assertThat(stored.get()).isEqualTo(new BytesRef(listings.get(doc).packed()));
    }
  }

  /** Prefetching has no answer. It must only stay inside the segment, even with no terms there. */
  private void prefetchTheEdges(Segment segment) {
    LiveSegment live = new LiveSegment(segment, Deletes.allocate(size(), Arena.ofAuto()), 0);
    TermFinder.ofEach(List.of(live), List.of(Term.word(new BytesRef("b"))));
    StartFinder.blocksBefore(List.of(live), Term.start(new BytesRef("b")));
    KeywordColumn tags = segment.keywords(SCHEMA.field("tags").orElseThrow());
    int[] ordinals = IntStream.range(0, tags.valueCount()).toArray();
    tags.prefetchKeys(ordinals, ordinals.length, new long[ordinals.length]);
  }

  private void checkIds(Segment segment) {
    BytesRefBuilder found = new BytesRefBuilder();
    for (int doc = 0; doc < size(); doc++) {
      byte[] id = listings.get(doc).id();
      assertThat(segment.find(id)).isEqualTo(doc);
      assertThat(segment.find(Arrays.copyOf(id, id.length + 1))).isEqualTo(-1);
      segment.id(doc, found);
      assertThat(found.get()).isEqualTo(new BytesRef(id));
    }
  }

  private void checkRankOrder(Segment segment, Random random) {
    for (int doc = 0; doc < size(); doc++) {
      long rank = segment.rank(doc);
      assertThat(rank).isEqualTo(numbers.get(SCHEMA.rank()).get(doc).orElseThrow());
      BytesRef id = new BytesRef(listings.get(doc).id());
      assertThat(segment.firstAfter(rank, id)).isEqualTo(doc + 1);
      int other = random.nextInt(size());
      assertThat(Integer.signum(Segment.compareRankOrder(segment, doc, segment, other)))
          .isEqualTo(Integer.compare(doc, other));
    }
    long rank = segment.rank(random.nextInt(size()));
    assertThat(segment.firstAfter(rank, new BytesRef()))
        .isEqualTo(numbers.get(SCHEMA.rank()).indexOf(OptionalLong.of(rank)));
  }

  private void checkTerms(
      Segment segment,
      SortedMap<BytesRef, PostingsModel> terms,
      Function<BytesRef, Term> termOf,
      Random random) {
    terms.forEach(
        (text, model) -> {
          Postings postings = segment.postings(termOf.apply(text));
          assertThat(postings).isNotNull();
          model.check(postings, size(), random);
          // A near miss: cut short, or made longer with zeros.
          byte[] near = Arrays.copyOf(text.bytes, random.nextInt(text.length + 3));
          assertThat(segment.postings(termOf.apply(new BytesRef(near))) != null)
              .isEqualTo(terms.containsKey(new BytesRef(near)));
        });
  }

  private void checkNumbers(NumericColumn column, List<OptionalLong> values, Random random) {
    int[] batch = random.ints(size(), 0, size()).toArray();
    long[] gathered = new long[size()];
    column.gather(batch, size(), gathered, 42);
    assertThat(gathered)
        .isEqualTo(Arrays.stream(batch).mapToLong(at -> values.get(at).orElse(42)).toArray());
    for (int at = 0; at < size(); at++) {
      assertThat(column.has(at) ? OptionalLong.of(column.get(at)) : OptionalLong.empty())
          .isEqualTo(values.get(at));
    }
    var summary = values.stream().flatMapToLong(OptionalLong::stream).summaryStatistics();
    assertThat(new long[] {column.min(), column.max()})
        .containsExactly(summary.getMin(), summary.getMax());
    assertThat(column.isEmpty()).isEqualTo(summary.getCount() == 0);
    assertThat(column.isComplete()).isEqualTo(summary.getCount() == size());
  }

  private void checkRanges(NumericColumn column, List<OptionalLong> values, Random random) {
    int[] batch = random.ints(size(), 0, size()).toArray();
    for (int i = 0; i < 20; i++) {
      long low = bound(values, Long.MIN_VALUE, random);
      long high = bound(values, Long.MAX_VALUE, random);
      IntPredicate inRange = at -> values.get(at).stream().anyMatch(v -> low <= v && v <= high);
      PostingsModel.checkFilter(batch, (b, n) -> column.keepInRange(b, n, low, high), inRange);
      PostingsModel.checkFilter(
          batch, (b, n) -> column.removeInRange(b, n, low, high), inRange.negate());
    }
  }

  private long bound(List<OptionalLong> values, long open, Random random) {
    long near = values.get(random.nextInt(size())).orElse(0) + random.nextInt(-1, 2);
    return random.nextInt(4) == 0 ? open : near;
  }

  private void checkKeywordValues(KeywordColumn column, Field field) {
    assertThat(column.valueCount()).isEqualTo(keywords.get(field).size());
    BytesRefBuilder found = new BytesRefBuilder();
    int ordinal = 0;
    for (BytesRef value : keywords.get(field).keySet()) {
      Term term = Term.keyword(field, value);
      assertThat(column.ordinalOf(term)).isEqualTo(ordinal);
      column.key(ordinal++, found);
      assertThat(found.get()).isEqualTo(new BytesRef(term.key()));
    }
  }

  private void checkKeywordOrdinals(KeywordColumn column, Field field, Random random) {
    List<BytesRef> values = List.copyOf(keywords.get(field).keySet());
    int[] batch = random.ints(size(), 0, size()).toArray();
    IntsRefBuilder found = new IntsRefBuilder();
    long[] places = new long[size()];
    column.locate(batch, 0, size(), places);
    column.ordinals(places, 0, size(), found);
    IntFunction<IntStream> ordinals =
        at ->
            listings.get(at).strings(field).stream()
                .mapToInt(value -> Collections.binarySearch(values, new BytesRef(value)))
                .distinct()
                .sorted();
    assertThat(Arrays.copyOf(found.ints(), found.length()))
        .isEqualTo(Arrays.stream(batch).flatMap(ordinals).toArray());
  }
}
