package tessera.index.search.gather;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.SearchContext;
import tessera.index.memory.HeapBudget;
import tessera.index.search.facet.FacetCounts;
import tessera.index.search.facet.FacetGroup;
import tessera.index.search.facet.FacetPart;
import tessera.index.search.page.Page;
import tessera.index.search.page.Pager;
import tessera.index.search.page.SkippedValues;
import tessera.index.search.request.CursorSynonyms;
import tessera.index.search.request.SearchAfter;
import tessera.index.search.request.SearchRequest;
import tessera.index.search.result.SearchResult;

/**
 * Gathers one search. It opens by asking each partition for its likely share of everything, and
 * opens again with those that assumed a wrong {@link Census}. Once all agree on what matches, it
 * asks only for what the counts and the page still lack. Most searches need no more than the
 * opening.
 */
final class SearchGather implements Gather<Optional<SearchAfter>> {
  /** Listings come with the opening unless the page lies deeper than so many times its size. */
  private static final int MAX_SHOWN_PAGES = 4;

  private final BytesRef members;
  private final SearchRequest request;
  private final @Nullable SearchAfter after;

  private final Share share;
  private final Round round;
  private final CensusMerge census;
  private final List<CountGather> groups = new ArrayList<>(1);
  private final MergedHits hits;
  private final Pager<RemoteHit> pager;
  private final ShownListings listings;
  private final List<@Nullable BytesRef> reasons = new ArrayList<>();

  /** Those of the first groups, once nothing else is left to ask for. */
  private final List<FacetCounts> counted = new ArrayList<>(1);

  private @Nullable PiecewiseCount piecewise;
  private boolean hasOpened;
  private boolean isAgreed;
  private @Nullable CursorSynonyms synonyms;
  private @Nullable Page<RemoteHit> page;

  SearchGather(
      BytesRef members, SearchRequest request, @Nullable SearchAfter after, int partitions) {
    this.members = members;

    this.request = request;
    this.after = after;
    share = new Share(partitions);
    round = new Round(partitions);
    census = new CensusMerge(partitions);
    for (FacetGroup group : FacetGroup.allOf(request)) {
      groups.add(new CountGather(group, request, share));
    }
    hits = new MergedHits(request, share);
    pager = new Pager<>(request, after, hits, HeapBudget.OF_THIS_JVM);
    listings = new ShownListings(request, partitions);
    request.explain.ifPresent(asked -> asked.ids().forEach(_ -> reasons.add(null)));
  }

  @Override
  public List<Ask> nextAsks(SearchContext context) {
    round.finish(context);
    if (!isAgreed) {
      List<Integer> asked =
          hasOpened ? census.settle() : IntStream.range(0, share.partitions()).boxed().toList();
      hasOpened = true;
      isAgreed = asked.isEmpty();
      open(asked);
    }
    if (isAgreed && piecewise == null) {
      complete(context);
    }
    while (round.asks().isEmpty() && counted.size() < groups.size()) {
      finishCounts(context);
    }
    return round.asks();
  }

  @Override
  public boolean keepsReplies() {
    return piecewise == null;
  }

  @Override
  public void accept(int partition, byte[] reply) {
    round.accept(partition, reply);
  }

  @Override
  public Optional<SearchAfter> write(BytesRefBuilder json) {
    return new SearchResult<>(
            Objects.requireNonNull(page),
            counted,
            hits.fellBack(),
            reasons,
            () -> Objects.requireNonNull(synonyms))
        .write(request, listings, json);
  }

  private void open(List<Integer> partitions) {
    if (partitions.isEmpty()) {
      return;
    }
    SortedMap<Integer, FacetPart.Ask> counts = countsOf(0, _ -> true);
    SearchAsk.Hits first = firstHits();
    SearchAsk usual = new SearchAsk(counts, first, true, false, List.of());
    byte[] bytes = encode(usual);
    for (int partition : partitions) {
      hits.open(partition, first.after());
      listings.forget(partition);
      if (partition == 0) {
        // All have the same synonyms.
        ask(partition, new SearchAsk(counts, first, true, request.limit > 0, List.of()));
      } else {
        round.ask(partition, bytes, reply -> read(partition, usual, reply));
      }
    }
  }

  private SearchAsk.Hits firstHits() {
    Pager.Reach reach = pager.firstReach();
    return new SearchAsk.Hits(
        (int) share.atMost(reach.count()),
        reach.after(),
        SkippedValues.NONE,
        request.relevance.isPresent(),
        (int) share.atMost(likelyDepth()));
  }

  /** Among so many hits the page is likely to lie; 0 if it is better fetched once it is known. */
  private int likelyDepth() {
    boolean isThinned = request.distinct.isPresent() || request.composition.isPresent();
    boolean isReordered = isThinned || request.relevance.isPresent();
    if (after != null) {
      // A page that is read from the start may lie anywhere, but is usually an early one.
      return (isReordered ? MAX_SHOWN_PAGES : 1) * request.limit;
    }
    // A partition's own order of scores is nearly the page's.
    int spare = isThinned ? request.limit : isReordered ? request.limit / 4 : 0;
    int depth = request.offset + request.limit + spare;
    return depth <= MAX_SHOWN_PAGES * request.limit ? depth : 0;
  }

  /** Asks for whatever the answer still lacks. */
  private void complete(SearchContext context) {
    groups.forEach(group -> group.merge(context));
    List<RemoteHit> missing = takePage();
    for (int partition = 0; partition < share.partitions(); partition++) {
      SearchAsk ask = furtherAsk(partition, missing);
      if (!ask.isEmpty()) {
        ask(partition, ask);
      }
    }
  }

  /** Groups that are too wide are counted last, and one at a time. */
  private void finishCounts(SearchContext context) {
    FacetCounts counts = piecewise == null ? null : piecewise.merge(context);
    if (counts != null) {
      counted.add(counts);
      piecewise = null;
    }
    while (piecewise == null && counted.size() < groups.size()) {
      CountGather group = groups.get(counted.size());
      if (group.isTooWide()) {
        piecewise = new PiecewiseCount(counted.size(), request, share.partitions());
      } else {
        counted.add(group.counts());
      }
    }
    for (int partition = 0; piecewise != null && partition < share.partitions(); partition++) {
      CountPiece piece = piecewise.askOf(partition);
      if (piece != null) {
        ask(partition, new SearchAsk(piece));
      }
    }
  }

  /** Returns the hits whose listings are missing; none if the page is not known yet. */
  private List<RemoteHit> takePage() {
    try {
      page = page == null ? pager.page() : page;
    } catch (MergedHits.NeedsMore _) {
      return List.of();
    }
    return listings.missingOf(page);
  }

  private SearchAsk furtherAsk(int partition, List<RemoteHit> missing) {
    List<BytesRef> fetched = new ArrayList<>();
    for (RemoteHit hit : missing) {
      if (hit.partition() == partition) {
        fetched.add(hit.id());
      }
    }
    return new SearchAsk(
        countsOf(partition, group -> group.mustAsk(partition)),
        hits.askOf(partition),
        false,
        false,
        fetched);
  }

  private SortedMap<Integer, FacetPart.Ask> countsOf(int partition, Predicate<CountGather> wanted) {
    SortedMap<Integer, FacetPart.Ask> counts = new TreeMap<>();
    for (int group = 0; group < groups.size(); group++) {
      if (wanted.test(groups.get(group))) {
        counts.put(group, groups.get(group).askOf(partition));
      }
    }
    return counts;
  }

  private void ask(int partition, SearchAsk ask) {
    round.ask(partition, encode(ask), reply -> read(partition, ask, reply));
  }

  private byte[] encode(SearchAsk ask) {
    Responder.Kind kind = request.isId ? Responder.Kind.SEARCH_FOR_ID : Responder.Kind.SEARCH;
    MessageWriter out = kind.start().bytes(members);
    if (request.query.found() != null) {
      NearestGather.writeFound(request.query.found(), out);
    }
    out.optional(
        after == null ? null : after.synonyms(),
        kept -> out.bytes(new BytesRef(kept.encodeBefore(new byte[0]))));
    census.writeAsk(out);
    ask.write(out);
    return out.toArray();
  }

  /** Reads what {@link PartitionSearch#reply} wrote. */
  private void read(int partition, SearchAsk ask, MessageReader reply) {
    ask.counts().keySet().forEach(group -> groups.get(group).readReply(partition, reply));
    if (piecewise != null) {
      piecewise.readReply(partition, reply);
    }
    if (ask.hits().count() > 0) {
      hits.readHits(partition, ask.hits(), reply);
    }
    if (!ask.hits().groups().isEmpty()) {
      hits.readMembers(partition, ask.hits(), reply);
    }
    if (ask.hits().lookahead() != null) {
      hits.readLookahead(partition, reply);
    }
    if (ask.isOpening()) {
      hits.readOpening(partition, reply);
      reasons.replaceAll(known -> reply.flag() ? reply.bytes() : known);
    }
    if (ask.wantsSynonyms()) {
      int wordCount = request.query.parsed().words().size();
      synonyms = CursorSynonyms.decode(ByteBuffer.wrap(reply.array()), wordCount);
    }
    if (ask.isOpening()) {
      census.readReply(partition, reply);
    } else {
      MalformedMessageException.unless(reply.length() == 0, "rests on an unsettled count");
    }
    int shownCount = listings.read(partition, reply);
    MalformedMessageException.unless(ask.fetched().isEmpty() || shownCount > 0, "has no listing");
  }
}
