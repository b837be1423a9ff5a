package tessera.index.search.fuzzy;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.index.io.CheckedBytes;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.UnionPostings;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;
import tessera.index.segment.StartFinder;
import tessera.index.terms.Term;

class PrefixCacheTest {
  private static final double ALWAYS = 0;

  private final SplittableRandom random = new SplittableRandom(1);
  private final DocBatch batch = new DocBatch();

  /** The largest takes several steps to merge, and has long lists that are left as they are. */
  @ParameterizedTest
  @ValueSource(ints = {30, 3_000, 140_000})
  void aStartHasTheSameDocsBeforeAndAfterItsListsAreMerged(int size) {
    List<String> texts = IntStream.range(0, size).mapToObj(_ -> text()).toList();
    LiveSegment live = Titles.loaded(texts);
    PrefixCache cache = Objects.requireNonNull(PrefixCache.of(live.segment()));

    int mergedCount = 0;
    for (String start : List.of("a", "ab", "abc", "bda", "zzzzzzzz", "zzzzzzzzb", "c", "y")) {
      WordLists found = walk(live, start);
      assertHasDocsOf(start, found, texts);
      for (int step = 0; step < 10; step++) {
        cache.missed(term(start), found, ALWAYS);
      }
      WordLists cached = cache.get(term(start));
      if (cached != null) {
        assertHasDocsOf(start, cached, texts);
        assertThat(cached.lists()).hasSizeLessThanOrEqualTo(8);
        mergedCount++;
      }
    }
    assertThat(mergedCount).isGreaterThanOrEqualTo(size < 100 ? 2 : 7);
  }

  @Test
  void takesNoMoreOnceItsAllowanceIsSpent() {
    List<String> starts = IntStream.range(100, 1_000).mapToObj(n -> "w" + n).toList();
    LiveSegment live =
        Titles.loaded(
            starts.stream().map("%1$sa %1$sb %1$sc %1$sd %1$se %1$sf"::formatted).toList());
    PrefixCache cache = Objects.requireNonNull(PrefixCache.of(live.segment()));

    starts.forEach(start -> cache.missed(term(start), walk(live, start), ALWAYS));

    assertThat(cache.get(term(starts.getFirst()))).isNotNull();
    assertThat(cache.get(term(starts.getLast()))).isNull();
  }

  @Test
  void takesMoreWhileMemoryIsPlentiful() {
    assertThat(mergedCount(true)).isGreaterThan(mergedCount(false)).isLessThan(900);
  }

  @Test
  void aSegmentThatIsReadInPlaceHasNone() {
    assertThat(PrefixCache.of(Titles.inPlace(List.of("kettle")).segment())).isNull();
  }

  private long mergedCount(boolean isPlentiful) {
    List<String> starts = IntStream.range(100, 1_000).mapToObj(n -> "w" + n).toList();
    LiveSegment live =
        Titles.inPlace(
            starts.stream().map("%1$sa %1$sb %1$sc %1$sd %1$se %1$sf"::formatted).toList());
    live.segment().bytes().load(new Unlimited(isPlentiful));
    PrefixCache cache = Objects.requireNonNull(PrefixCache.of(live.segment()));
    starts.forEach(start -> cache.missed(term(start), walk(live, start), ALWAYS));
    return starts.stream().filter(start -> cache.get(term(start)) != null).count();
  }

  private record Unlimited(boolean isPlentiful) implements CheckedBytes.Memory {
    @Override
    public MemorySegment take(long sizeBytes, long costBytes) {
      return Arena.ofAuto().allocate(sizeBytes, Long.BYTES);
    }
  }

  private void assertHasDocsOf(String start, WordLists lists, List<String> texts) {
    UnionPostings union = new UnionPostings(texts.size(), batch);
    lists.addTo(union);
    List<Integer> read = new ArrayList<>();
    for (int next = 0; next < texts.size(); ) {
      next = union.read(next, texts.size(), 1 + random.nextInt(DocBatch.CAPACITY), batch);
      Arrays.stream(batch.docs, 0, batch.count).forEach(read::add);
    }
    List<Integer> kept = new ArrayList<>();
    List<Integer> inHeadline = new ArrayList<>();
    for (int from = 0, to; from < texts.size(); from = to) {
      to = Math.min(texts.size(), from + 1 + random.nextInt(DocBatch.CAPACITY));
      int[] docs = IntStream.range(from, to).toArray();
      int[] same = docs.clone();
      Arrays.stream(docs, 0, union.keep(docs, docs.length)).forEach(kept::add);
      Arrays.stream(same, 0, union.keepHeadline(same, same.length)).forEach(inHeadline::add);
    }
    List<String> titles = texts.stream().map(text -> text.substring(0, text.indexOf('|'))).toList();
    assertThat(read).as(start).isEqualTo(holders(start, texts));
    assertThat(kept).as(start).isEqualTo(read);
    assertThat(inHeadline).as(start).isEqualTo(holders(start, titles));
  }

  private static List<Integer> holders(String start, List<String> texts) {
    return IntStream.range(0, texts.size())
        .filter(doc -> (" " + texts.get(doc).replace('|', ' ')).contains(" " + start))
        .boxed()
        .toList();
  }

  private WordLists walk(LiveSegment live, String start) {
    Segment segment = live.segment();
    int block = StartFinder.blocksBefore(List.of(live), term(start))[0];
    return WordLists.ofStart(segment, new BytesRef(start), block, batch.aside());
  }

  private static Term term(String start) {
    return Term.start(new BytesRef(start));
  }

  private String text() {
    return word() + " " + word() + "|" + word() + " " + word() + " a" + word();
  }

  /** Some share more than the eight bytes by which starts are first sought. */
  private String word() {
    StringBuilder word = new StringBuilder(random.nextInt(20) == 0 ? "zzzzzzzz" : "");
    for (int more = 1 + random.nextInt(5); more > 0; more--) {
      word.append((char) ('a' + random.nextInt(5)));
    }
    return random.nextInt(40) == 0 ? "bdab" : word.toString();
  }
}
