package tessera.index.search.gather;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.search.page.HitSource;
import tessera.index.search.page.Lookahead;
import tessera.index.search.page.SkippedValues;
import tessera.index.search.page.SortedHit;
import tessera.index.search.page.WindowRows;
import tessera.index.search.request.SearchAfter;
import tessera.index.search.request.SearchRequest;

/**
 * The hits that the partitions have sent, in one order. That order is known only as far as the last
 * hit of each partition that may have more.
 */
final class MergedHits implements HitSource<RemoteHit> {
  /** An ask names no more skipped values than fit in so many bytes. */
  private static final int MAX_SKIPPED_BYTES = 1 << 20;

  /** A partition that may have so few more hits on the page is asked for all of them. */
  private static final int FEW = 64;

  /** Thrown where the order is not known far enough. See {@link #askOf}. */
  static final class NeedsMore extends RuntimeException {
    private static final long serialVersionUID = 1;

    NeedsMore() {
      super(null, null, false, false);
    }
  }

  /** What one partition has sent. */
  private static final class Lane {
    /** Those after {@link MergedHits#start}. */
    final ArrayList<RemoteHit> hits = new ArrayList<>();

    final SortedMap<Integer, RemoteHit> pinned = new TreeMap<>();
    List<RemoteCandidate> candidates = List.of();

    /** By group. Empty until it has been asked for them. */
    final List<List<RemoteHit>> members = new ArrayList<>(0);

    /** Its answer to a {@link Lookahead}, until that is merged. */
    @Nullable List<RemoteHit> ahead;

    boolean mayHaveMore;
    boolean fellBack;
    SearchAsk.Hits ask = SearchAsk.Hits.NONE;

    /** How many of its hits the present merge has taken. */
    int taken;

    /** The hits of its last reply, if that had no room for all that were asked for. */
    int mostAtOnce = Integer.MAX_VALUE;

    SearchAfter next() {
      return hits.get(taken).place();
    }
  }

  private final SearchRequest request;
  private final Share share;
  private final Lane[] lanes;
  private @Nullable SearchAfter start;
  private boolean hasWindow;

  MergedHits(SearchRequest request, Share share) {
    this.request = request;
    this.share = share;
    lanes = new Lane[share.partitions()];
  }

  /** Forgets all that a partition has sent, since it is asked anew from a place. */
  void open(int partition, @Nullable SearchAfter from) {
    lanes[partition] = new Lane();
    start = from;
  }

  void readHits(int partition, SearchAsk.Hits ask, MessageReader reply) {
    List<RemoteHit> hits =
        reply.list(() -> RemoteHit.read(reply, request, ask.areScored(), partition));
    Lane lane = lanes[partition];
    lane.mayHaveMore = reply.flag() && !hits.isEmpty();
    lane.hits.addAll(hits);
    lane.mostAtOnce =
        lane.mayHaveMore && hits.size() < ask.count() ? hits.size() : Integer.MAX_VALUE;
    lane.ask = SearchAsk.Hits.NONE;
  }

  void readMembers(int partition, SearchAsk.Hits ask, MessageReader reply) {
    Lane lane = lanes[partition];
    for (int i = 0; i < ask.groups().size(); i++) {
      lane.members.add(reply.list(() -> RemoteHit.read(reply, request, false, partition)));
    }
    lane.ask = SearchAsk.Hits.NONE;
  }

  void readLookahead(int partition, MessageReader reply) {
    lanes[partition].ahead = reply.list(() -> RemoteHit.read(reply, request, false, partition));
    lanes[partition].ask = SearchAsk.Hits.NONE;
  }

  void readOpening(int partition, MessageReader reply) {
    Lane lane = lanes[partition];
    lane.fellBack = reply.flag();
    int pinCount = request.pins.map(pins -> pins.ids().size()).orElse(0);
    for (int left = reply.length(); left > 0; left--) {
      lane.pinned.put(
          reply.smallCount(pinCount - 1), RemoteHit.read(reply, request, false, partition));
    }
    lane.candidates = RemoteCandidate.readAll(reply, request, partition);
  }

  /** What a partition must send before the call that threw {@link NeedsMore} can go further. */
  SearchAsk.Hits askOf(int partition) {
    return lanes[partition].ask;
  }

  @Override
  public List<SortedHit<RemoteHit>> first(
      int count, SkippedValues skipped, @Nullable SearchAfter after) {
    moveTo(after);
    PriorityQueue<Lane> heads =
        new PriorityQueue<>(lanes.length, (a, b) -> a.next().compareTo(b.next()));
    boolean isKnown = true;
    for (Lane lane : lanes) {
      lane.taken = 0;
      isKnown &= offer(lane, heads, count, skipped);
    }
    List<SortedHit<RemoteHit>> merged = new ArrayList<>();
    while (merged.size() < count && !heads.isEmpty()) {
      Lane lane = heads.remove();
      RemoteHit hit = lane.hits.get(lane.taken++);
      merged.add(new SortedHit<>(hit.place().keys(), hit));
      isKnown &= offer(lane, heads, count - merged.size(), skipped);
    }
    if (!isKnown) {
      throw new NeedsMore();
    }
    return merged;
  }

  @Override
  public SortedMap<Integer, RemoteHit> pinned() {
    SortedMap<Integer, RemoteHit> all = new TreeMap<>();
    for (Lane lane : lanes) {
      all.putAll(lane.pinned);
    }
    return all;
  }

  @Override
  public boolean fellBack() {
    return Arrays.stream(lanes).anyMatch(lane -> lane.fellBack);
  }

  @Override
  public WindowRows<RemoteHit> window(int size) {
    return windowOf(first(size, SkippedValues.NONE, null));
  }

  @Override
  public WindowRows<RemoteHit> windowOf(List<SortedHit<RemoteHit>> hits) {
    hasWindow = true;
    return new MergedWindow(new ArrayList<>(hits), request.relevance.orElseThrow());
  }

  @Override
  public List<List<RemoteHit>> membersOf(List<BytesRef> groups) {
    if (lanes[0].members.size() < groups.size()) {
      Arrays.stream(lanes).forEach(lane -> lane.ask = SearchAsk.Hits.ofGroups(groups));
      throw new NeedsMore();
    }
    return IntStream.range(0, groups.size())
        .mapToObj(
            group ->
                Arrays.stream(lanes)
                    .flatMap(lane -> lane.members.get(group).stream())
                    .sorted(Comparator.comparing(RemoteHit::place))
                    .limit(request.members.orElseThrow())
                    .toList())
        .toList();
  }

  @Override
  public List<SortedHit<RemoteHit>> lookAhead(Lookahead question) {
    if (lanes[0].ahead == null) {
      Arrays.stream(lanes).forEach(lane -> lane.ask = SearchAsk.Hits.of(question));
      throw new NeedsMore();
    }
    List<RemoteHit> all = new ArrayList<>();
    for (Lane lane : lanes) {
      all.addAll(Objects.requireNonNull(lane.ahead));
      lane.ahead = null;
    }
    return all.stream()
        .sorted(Comparator.comparing(RemoteHit::place))
        .limit(question.count())
        .map(hit -> new SortedHit<>(hit.place().keys(), hit))
        .toList();
  }

  @Override
  public void rewind(SearchAfter place) {
    start = place;
    for (Lane lane : lanes) {
      lane.hits.clear();
      lane.mayHaveMore = true;
    }
  }

  @Override
  public List<BytesRef> valuesOf(List<SortedHit<RemoteHit>> hits, int index) {
    return hits.get(index).hit().values(request);
  }

  @Override
  public @Nullable BytesRef spreadValueOf(List<SortedHit<RemoteHit>> hits, int index) {
    return hits.get(index).hit().spreadValue();
  }

  @Override
  public int mostAtOnce() {
    return Arrays.stream(lanes).mapToInt(lane -> lane.mostAtOnce).min().orElseThrow();
  }

  @Override
  public List<SortedHit<RemoteHit>> candidates(int list) {
    return RemoteCandidate.merge(
        Arrays.stream(lanes).flatMap(lane -> lane.candidates.stream()), list, request);
  }

  private void moveTo(@Nullable SearchAfter after) {
    if (after != null && (start == null || after.compareTo(start) != 0)) {
      start = after;
      for (Lane lane : lanes) {
        lane.hits.removeIf(hit -> hit.place().compareTo(after) <= 0);
      }
    }
  }

  /**
   * Queues a lane's next hit. If it has sent no more, and so many further ones could be wanted,
   * notes what to ask it for and returns false.
   */
  private boolean offer(Lane lane, PriorityQueue<Lane> heads, int wanted, SkippedValues skipped) {
    if (lane.taken < lane.hits.size()) {
      return heads.add(lane);
    }
    if (!lane.mayHaveMore || wanted == 0) {
      return true;
    }
    // One that has had more than its share is likely to go on so.
    long likely =
        lane.taken == 0 ? share.atMost(wanted) : share.atMost(wanted) + FEW + 4L * lane.taken;
    lane.ask =
        new SearchAsk.Hits(
            (int) Math.min(wanted, likely),
            lane.hits.isEmpty() ? start : lane.hits.getLast().place(),
            fewEnough(skipped),
            request.relevance.isPresent() && !hasWindow,
            0);
    return false;
  }

  private static SkippedValues fewEnough(SkippedValues skipped) {
    int count = 0;
    for (long bytes = 0; count < skipped.values().size() && bytes < MAX_SKIPPED_BYTES; count++) {
      bytes += skipped.values().get(count).length + 2;
    }
    return new SkippedValues(skipped.values().subList(0, count));
  }
}
