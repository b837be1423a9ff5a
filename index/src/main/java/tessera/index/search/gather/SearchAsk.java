package tessera.index.search.gather;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.ranking.ListLimits;
import tessera.index.search.facet.FacetGroup;
import tessera.index.search.facet.FacetPart;
import tessera.index.search.page.Lookahead;
import tessera.index.search.page.SkippedValues;
import tessera.index.search.request.Also;
import tessera.index.search.request.SearchAfter;
import tessera.index.search.request.SearchRequest;
import tessera.index.search.request.Similar;

/**
 * What a gatherer wants of one partition in one round of a search. The reply has its parts in this
 * order, but for the listings, which come last, after the partition's census.
 *
 * @param counts by the place of their {@link FacetGroup}
 * @param isOpening whether the reply is to say what no later one does: whether a match lacks a
 *     word, the pinned listings, and the explanations
 * @param wantsSynonyms whether it is to have those that a cursor must keep
 * @param fetched the ids of further listings to show
 * @param piece of counts that are too wide for one reply. Nothing else is asked with it.
 */
record SearchAsk(
    SortedMap<Integer, FacetPart.Ask> counts,
    Hits hits,
    boolean isOpening,
    boolean wantsSynonyms,
    List<BytesRef> fetched,
    @Nullable CountPiece piece) {

  SearchAsk(
      SortedMap<Integer, FacetPart.Ask> counts,
      Hits hits,
      boolean isOpening,
      boolean wantsSynonyms,
      List<BytesRef> fetched) {
    this(counts, hits, isOpening, wantsSynonyms, fetched, null);
  }

  SearchAsk(CountPiece piece) {
    this(new TreeMap<>(), Hits.NONE, false, false, List.of(), piece);
  }

  /**
   * The next hits in the order of the request's {@code sort}.
   *
   * @param count at least so many, if there are that many
   * @param areScored whether they may lie in the window of relevance
   * @param shown so many of the likeliest come with their listings, which may save a round
   * @param groups the values whose {@code members} are wanted. Such an ask has a count of 0.
   * @param lookahead so has one with this
   */
  record Hits(
      int count,
      @Nullable SearchAfter after,
      SkippedValues skipped,
      boolean areScored,
      int shown,
      List<BytesRef> groups,
      @Nullable Lookahead lookahead) {
    static final Hits NONE = ofGroups(List.of());

    Hits(
        int count,
        @Nullable SearchAfter after,
        SkippedValues skipped,
        boolean areScored,
        int shown) {
      this(count, after, skipped, areScored, shown, List.of(), null);
    }

    static Hits ofGroups(List<BytesRef> groups) {
      return new Hits(0, null, SkippedValues.NONE, false, 0, groups, null);
    }

    static Hits of(Lookahead lookahead) {
      return new Hits(0, null, SkippedValues.NONE, false, 0, List.of(), lookahead);
    }
  }

  /** With room for the pinned listings and the candidates, which a page may have to pass over. */
  private static final int MAX_HITS =
      SearchRequest.MAX_HITS
          + 200
          + ListLimits.MAX_CANDIDATES
          + Also.MAX_IDS
          + 2 * Similar.MAX_LIMIT;

  boolean isEmpty() {
    return counts.isEmpty()
        && hits.count == 0
        && hits.groups.isEmpty()
        && hits.lookahead == null
        && fetched.isEmpty();
  }

  void write(MessageWriter out) {
    out.list(
        counts.entrySet(), each -> FacetCodec.write(each.getValue(), out.count(each.getKey())));
    out.count(hits.count).optional(hits.after, after -> RemoteHit.writePlace(after, out));
    out.list(hits.skipped.values(), out::bytes).flag(hits.areScored).count(hits.shown);
    out.list(hits.groups, out::bytes).optional(hits.lookahead, own -> write(own, out));
    out.flag(isOpening).flag(wantsSynonyms).list(fetched, out::bytes);
    out.optional(piece, own -> own.write(out));
  }

  /** Leaves the piece unread. */
  static SearchAsk read(MessageReader in, SearchRequest request, int groupCount) {
    SortedMap<Integer, FacetPart.Ask> counts = new TreeMap<>();
    for (int left = in.length(); left > 0; left--) {
      counts.put(in.smallCount(groupCount - 1), FacetCodec.readAsk(in));
    }
    Hits hits =
        new Hits(
            in.smallCount(MAX_HITS),
            in.optional(() -> RemoteHit.readPlace(in, request)),
            new SkippedValues(RemoteHit.readValues(in, request)),
            in.flag() && request.relevance.isPresent(),
            in.smallCount(MAX_HITS),
            RemoteHit.readValues(in, request),
            in.optional(() -> readLookahead(in, request)));
    MalformedMessageException.unless(
        hits.groups.isEmpty() || request.members.isPresent(),
        "asks for members that the search does not");
    return new SearchAsk(counts, hits, in.flag(), in.flag(), in.list(in::bytes));
  }

  private static void write(Lookahead lookahead, MessageWriter out) {
    switch (lookahead) {
      case Lookahead.FirstWith first -> out.flag(false).list(first.values(), out::bytes);
      case Lookahead.Next next -> {
        RemoteHit.writePlace(next.after(), out.flag(true).count(next.count() - 1));
        out.list(next.crowded(), out::bytes).list(next.skipped().values(), out::bytes);
      }
    }
  }

  private static Lookahead readLookahead(MessageReader in, SearchRequest request) {
    MalformedMessageException.unless(request.spreadField().isPresent(), "looks past no spread");
    return in.flag()
        ? new Lookahead.Next(
            1 + in.smallCount(MAX_HITS),
            RemoteHit.readPlace(in, request),
            RemoteHit.readValues(in, request.spreadField()),
            new SkippedValues(RemoteHit.readValues(in, request)))
        : new Lookahead.FirstWith(RemoteHit.readValues(in, request));
  }
}
