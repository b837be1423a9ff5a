package tessera.index.search.gather;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.SearchContext;
import tessera.index.SearchProfile;
import tessera.index.search.collect.Hit;
import tessera.index.search.collect.Window;
import tessera.index.search.facet.FacetGroup;
import tessera.index.search.page.GroupWindow;
import tessera.index.search.page.IndexHits;
import tessera.index.search.page.SortedHit;
import tessera.index.search.plan.FrequentRanges;
import tessera.index.search.relevance.Score;
import tessera.index.search.relevance.Scores;
import tessera.index.search.request.CursorSynonyms;
import tessera.index.search.request.RecentSearches;
import tessera.index.search.request.SearchJson;
import tessera.index.search.request.SearchRequest;
import tessera.index.search.request.SortKey;
import tessera.index.search.result.IndexSearch;
import tessera.index.search.result.SearchBuffers;
import tessera.index.segment.IdFinder;
import tessera.index.segment.IndexView;
import tools.jackson.databind.JsonNode;

/** A partition's work on one {@link SearchAsk}. */
final class PartitionSearch {
  private final IndexView view;
  private final SearchRequest request;

  private final PartitionCensus census;
  private final SearchAsk ask;
  private final IndexSearch search;
  private final IndexHits source;
  private final List<Hit> shown = new ArrayList<>();

  private final @Nullable CountPiece piece;
  private final PartitionCounts counts;
  private final SearchProfile profile;

  PartitionSearch(
      IndexView view,
      MessageReader in,
      boolean isId,
      SearchBuffers buffers,
      SearchContext context) {
    this.view = view;
    profile = context.profile();
    JsonNode members = SearchJson.read(in.array());
    request =
        NearestGather.readFound(
            SearchRequest.parse(members, view.schema(), view.ranking(), isId), in);
    RecentSearches.of(view).note(request, members);
    List<FacetGroup> groups = FacetGroup.allOf(request);
    int wordCount = request.query.parsed().words().size();
    CursorSynonyms synonyms =
        in.optional(() -> CursorSynonyms.decode(ByteBuffer.wrap(in.array()), wordCount));
    census = new PartitionCensus(in, new RecentDecisions(view, request.query));
    ask = SearchAsk.read(in, request, groups.size());
    piece = in.optional(() -> CountPiece.read(in, groups));
    in.end();
    if (ask.isOpening()) {
      FrequentRanges.of(view).note(request.query);
    }
    search = new IndexSearch(view, request, synonyms, census, buffers, context);
    source = search.hits(false);
    counts = new PartitionCounts(search, groups, census.share(), buffers.budget, context);
  }

  void reply(MessageWriter out) {
    ask.counts().forEach((group, own) -> counts.write(group, own, out));
    if (piece != null) {
      counts.write(piece, out);
    }
    profile.enter(SearchProfile.Stage.ORDER);
    findFetched();
    if (ask.hits().count() > 0) {
      writeHits(ask.hits(), out);
    }
    if (!ask.hits().groups().isEmpty()) {
      writeMembers(ask.hits().groups(), out);
    }
    if (ask.hits().lookahead() != null) {
      List<SortedHit<Hit>> ahead = source.lookAhead(ask.hits().lookahead());
      out.count(ahead.size());
      for (int i = 0; i < ahead.size(); i++) {
        RemoteHit.write(ahead, i, null, source, request, out);
      }
    }
    if (ask.isOpening()) {
      out.flag(source.fellBack());
      writePinned(out);
      RemoteCandidate.writeAll(source, request, out);
      search.reasons().forEach(reasons -> out.optional(reasons, out::bytes));
    }
    if (ask.wantsSynonyms()) {
      out.bytes(new BytesRef(search.matches.usedSynonyms().encodeBefore(new byte[0])));
    }
    census.writeReply(out);
    if (!shown.isEmpty()) {
      ShownListings.write(shown, search, request, out);
    }
  }

  private void writeHits(SearchAsk.Hits wanted, MessageWriter out) {
    int count = wanted.count();
    if (wanted.areScored() && ask.isOpening()) {
      // The window's size depends on what matches, so the gatherer cannot have known it.
      int window = request.relevance.orElseThrow().window(search.matches.mayLackWords());
      int variants = request.distinct.isEmpty() ? 1 : GroupWindow.LIKELY_VARIANTS;
      count = Math.max(count, (int) census.share().atMost((long) variants * window));
    }
    List<SortedHit<Hit>> sorted = source.first(count, wanted.skipped(), wanted.after());
    List<Hit> hits = sorted.stream().map(SortedHit::hit).toList();
    Scores scores = wanted.areScored() && !hits.isEmpty() ? source.scores(Window.of(hits)) : null;
    var described = new MessageWriter();
    int sent = 0;
    for (; sent < hits.size() && described.out().length() < Responder.FULL_REPLY_BYTES; sent++) {
      Score score = scores == null ? null : scores.row(sent);
      RemoteHit.write(sorted, sent, score, source, request, described);
    }
    out.count(sent).out().append(described.out());
    out.flag(sent < hits.size() || sent == count);
    List<Hit> likeliest = scores == null ? hits : byScore(hits.subList(0, sent), scores);
    shown.addAll(likeliest.subList(0, Math.min(wanted.shown(), sent)));
  }

  /** As if they were the whole window. */
  private List<Hit> byScore(List<Hit> hits, Scores scores) {
    long[] totals = scores.totals(request.relevance.orElseThrow());
    return IntStream.range(0, hits.size())
        .boxed()
        .sorted(Comparator.comparingLong(i -> -totals[i]))
        .map(hits::get)
        .toList();
  }

  private void writeMembers(List<BytesRef> groups, MessageWriter out) {
    for (List<SortedHit<Hit>> members : source.placedMembersOf(groups)) {
      out.list(members, member -> RemoteHit.writeBare(member.place(0), request, out));
      members.forEach(member -> shown.add(member.hit()));
    }
  }

  private void writePinned(MessageWriter out) {
    Map<Integer, Hit> pinned = request.pins.isEmpty() ? Map.of() : source.pinned();
    List<SortKey> unused = Collections.nCopies(request.sort.size(), new SortKey(0, false));
    out.list(
        pinned.entrySet(),
        pin -> {
          SortedHit<Hit> hit = new SortedHit<>(unused, pin.getValue());
          RemoteHit.write(List.of(hit), 0, null, source, request, out.count(pin.getKey()));
        });
    if (ask.hits().shown() > 0 && ask.hits().after() == null) {
      shown.addAll(0, pinned.values());
    }
  }

  private void findFetched() {
    if (ask.fetched().isEmpty()) {
      return;
    }
    List<byte[]> ids = ask.fetched().stream().map(id -> BytesRef.deepCopyOf(id).bytes).toList();
    IdFinder finder = new IdFinder(view.segments(), ids);
    for (int i = 0; i < ids.size(); i++) {
      MalformedMessageException.unless(
          finder.segment(i) != IdFinder.NOWHERE, "names a listing that the snapshot lacks");
      shown.add(new Hit(0, false, view.segments().get(finder.segment(i)), finder.doc(i)));
    }
  }
}
