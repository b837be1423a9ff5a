package tessera.verify.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.SearchContext;
import tessera.index.listing.Partitioner;
import tessera.index.memory.HeapBudget;
import tessera.index.search.Searcher;
import tessera.index.search.gather.Gather;
import tessera.index.search.request.SearchAfter;
import tessera.index.search.request.SearchRequest;
import tessera.index.search.request.StoredSearches;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;
import tessera.index.segment.SegmentCache;
import tessera.index.updates.Deletes;
import tessera.index.write.SegmentMerger;
import tools.jackson.databind.JsonNode;

/**
 * One snapshot's listings, divided among partitions that share no segment and no cache. Each has a
 * segment for each of the snapshot's. Most are written anew, with only their own words and values.
 * The others keep their patches, and have the other partitions' listings as deleted ones.
 */
final class Partitions {
  private static final int MAX_ROUNDS = 1_000;

  final List<IndexView> views = new ArrayList<>();

  /** How many searches have taken each number of rounds. */
  final Map<Integer, Integer> searchesByRounds = new ConcurrentHashMap<>();

  final LongAccumulator largestReplyBytes = new LongAccumulator(Math::max, 0);

  private final IndexView whole;
  private final ThreadLocal<Searcher> searchers;

  Partitions(IndexView whole, int count, ToIntFunction<BytesRef> partitionOf) {
    this(whole, count, partitionOf, HeapBudget.OF_THIS_JVM);
  }

  Partitions(IndexView whole, int count, ToIntFunction<BytesRef> partitionOf, HeapBudget budget) {
    this.whole = whole;
    searchers = ThreadLocal.withInitial(() -> new Searcher(budget));
    while (views.size() < count) {
      int partition = views.size();
      List<LiveSegment> own = new ArrayList<>();
      for (int i = 0; i < whole.segments().size(); i++) {
        LiveSegment live =
            keeping(whole.segments().get(i), id -> partitionOf.applyAsInt(id) == partition);
        if (live.liveCount() > 0) {
          own.add((partition + i) % 4 == 1 ? live : rewritten(live));
        }
      }
      if (partition % 2 == 0) {
        own.forEach(live -> live.segment().load(Arena.ofAuto()));
      }
      own.sort(Comparator.comparingInt(live -> -live.segment().size()));
      views.add(
          new IndexView(
              whole.schema(),
              own,
              whole.synonyms(),
              whole.ranking(),
              new SegmentCache(),
              whole.countsWithinFilters()));
    }
  }

  static Partitions byHash(IndexView whole, int count) {
    return new Partitions(whole, count, id -> Partitioner.partitionOf(id, count));
  }

  /** Requires the answer and the cursor that the whole snapshot gave, byte for byte. */
  void requireSame(Reader.Page expected, JsonNode body, byte @Nullable [] after) {
    Reader.Page found;
    try {
      found = search(body, after, SearchContext.UNLIMITED);
    } catch (RuntimeException failure) {
      throw new AssertionError(body + " in " + views.size() + " partitions", failure);
    }
    assertThat(found.json())
        .as("%s in %d partitions", body, views.size())
        .isEqualTo(expected.json());
    assertThat(found.next()).as("the cursor of %s", body).isEqualTo(expected.next());
  }

  Reader.Page search(JsonNode sent, byte @Nullable [] after, SearchContext context) {
    JsonNode body = StoredSearches.spellOut(sent, whole.schema(), whole.ranking());
    SearchRequest request = SearchRequest.parse(body, whole);
    SearchAfter place = after == null ? null : request.placeWithSynonyms(after, whole.synonyms());
    Gather<Optional<SearchAfter>> gather =
        Gather.search(body, whole.schema(), request, place, views.size());
    searchesByRounds.merge(run(gather, context), 1, Integer::sum);
    BytesRefBuilder json = new BytesRefBuilder();
    return Reader.Page.of(gather.write(json), json);
  }

  /** Answers its asks until it has none, and returns how many rounds that took. */
  int run(Gather<?> gather, SearchContext context) {
    int rounds = 0;
    for (List<Gather.Ask> asks = gather.nextAsks(context);
        !asks.isEmpty();
        asks = gather.nextAsks(context)) {
      assertThat(++rounds).isLessThan(MAX_ROUNDS);
      for (Gather.Ask ask : asks.reversed()) {
        BytesRefBuilder reply = new BytesRefBuilder();
        searchers.get().reply(views.get(ask.partition()), ask.bytes(), context, reply);
        largestReplyBytes.accumulate(reply.length());
        gather.accept(ask.partition(), reply.toBytesRef().bytes);
      }
    }
    return rounds;
  }

  private LiveSegment keeping(LiveSegment live, Predicate<BytesRef> isKept) {
    Segment copy = open(live.segment().bytes().file());
    Deletes deletes = Deletes.allocate(copy.size(), Arena.ofAuto());
    BytesRefBuilder id = new BytesRefBuilder();
    for (int doc = 0; doc < copy.size(); doc++) {
      copy.id(doc, id);
      if (!live.isLive(doc) || !isKept.test(id.get())) {
        deletes.add(doc);
      }
    }
    return new LiveSegment(copy, deletes, deletes.count(), live.patches(), live.patched());
  }

  private LiveSegment rewritten(LiveSegment live) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (Arena scratch = Arena.ofConfined()) {
      SegmentMerger.merge(List.of(live), whole.schema(), Segment.FORMAT, bytes, scratch);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Segment segment = open(MemorySegment.ofArray(bytes.toByteArray()));
    return new LiveSegment(segment, Deletes.allocate(segment.size(), Arena.ofAuto()), 0);
  }

  private Segment open(MemorySegment bytes) {
    MemorySegment copy = Arena.ofAuto().allocate(bytes.byteSize(), Long.BYTES).copyFrom(bytes);
    return Segment.open("partition", copy, whole.schema());
  }
}
