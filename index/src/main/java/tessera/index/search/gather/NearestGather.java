package tessera.index.search.gather;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.SearchContext;
import tessera.index.listing.Partitioner;
import tessera.index.search.collect.Ranked;
import tessera.index.search.facet.FacetGroup;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.request.Query;
import tessera.index.search.request.SearchJson;
import tessera.index.search.request.SearchRequest;
import tessera.index.search.request.Similar;
import tessera.index.search.similar.NearestScan;
import tessera.index.search.similar.NearestScan.Outcome;
import tessera.index.search.similar.NearestScan.Reach;
import tessera.index.search.similar.Neighbour;
import tessera.index.segment.IndexView;
import tessera.index.vector.CellOrder;
import tessera.index.vector.QueryVector;
import tessera.index.vector.Vectors;

/**
 * Settles what a search's {@link Similar} comes to. How many levels of cells it takes depends on
 * the whole catalogue. So, as with a census, each partition assumes that the others are like it,
 * and says what it counted. Only those that assumed wrongly are asked again. It does so for each of
 * the search's {@link FacetGroup}s in turn.
 */
final class NearestGather implements Gather<Similar.Found> {
  private record Listing(long rank, BytesRef id) implements Ranked {}

  private final BytesRef members;
  private final SearchRequest request;
  private final Similar similar;
  private final Share share;
  private final Round round;
  private final int groupCount;

  /** Those of the first groups. All that follows is of the next. */
  private final List<List<BytesRef>> nearest = new ArrayList<>(1);

  /** By partition. Empty until they have been asked. */
  private final List<Outcome> outcomes = new ArrayList<>();

  private @Nullable QueryVector vector;
  private boolean hasAskedSource;
  private boolean hasCountedFully;
  private boolean isSettled;

  NearestGather(BytesRef members, SearchRequest request, int partitions) {
    this.members = members;
    this.request = request;
    groupCount = FacetGroup.allOf(request).size();
    similar = request.query.similar().orElseThrow();
    vector = similar.vector;
    share = new Share(partitions);
    round = new Round(partitions);
  }

  @Override
  public List<Ask> nextAsks(SearchContext context) {
    round.finish(context);
    if (similar.source != null && !hasAskedSource) {
      hasAskedSource = true;
      round.ask(
          Partitioner.partitionOf(similar.source.id(), share.partitions()),
          start().flag(false).toArray(),
          reply -> vector = readVector(reply, similar));
    }
    while (round.asks().isEmpty()
        && vector != null
        && similar.limit > 0
        && nearest.size() < groupCount) {
      goOn();
    }
    return round.asks();
  }

  private void goOn() {
    if (outcomes.isEmpty()) {
      outcomes.addAll(
          Collections.nCopies(share.partitions(), new Outcome(List.of(), 0, List.of())));
      int counted =
          Math.min(similar.enough(), Similar.weigh(share.atMost(similar.effort) * 9 / 8, 0));
      for (int partition = 0; partition < outcomes.size(); partition++) {
        ask(partition, Reach.until(likelyShare(), counted));
      }
    } else if (!isSettled && !outcomes.getFirst().counts().isEmpty()) {
      settle();
    } else {
      List<Neighbour> all = outcomes.stream().flatMap(each -> each.best().stream()).toList();
      nearest.add(Neighbour.nearest(all, request).stream().map(Ranked::id).toList());
      outcomes.clear();
      hasCountedFully = false;
      isSettled = false;
    }
  }

  @Override
  public void accept(int partition, byte[] reply) {
    round.accept(partition, reply);
  }

  @Override
  public Similar.Found write(BytesRefBuilder json) {
    return new Similar.Found(vector, nearest);
  }

  static void reply(
      IndexView view, DocBatch batch, MessageReader ask, SearchContext context, MessageWriter out) {
    SearchRequest request =
        SearchRequest.parse(
            SearchJson.read(ask.array()), view.schema(), view.ranking(), ask.flag());
    Query query = request.query;
    MalformedMessageException.unless(query.similar().isPresent(), "is of a search with no vector");
    Similar similar = query.similar().orElseThrow();
    NearestScan scan = new NearestScan(view, request, batch, context);
    QueryVector vector = readVector(ask, similar);
    if (vector == null) {
      ask.end();
      writeVector(similar.source == null ? null : scan.vectorOf(similar.source), out);
      return;
    }
    int most = Integer.MAX_VALUE;
    var reach = new Reach(ask.smallCount(most), ask.smallCount(most), ask.smallCount(most));
    List<FacetGroup> groups = FacetGroup.allOf(request);
    Query filtered = groups.get(ask.smallCount(groups.size() - 1)).query();
    ask.end();
    MalformedMessageException.unless(similar.limit > 0, "is of a search for no neighbours");
    Outcome outcome = scan.scan(filtered, vector, reach);
    out.list(outcome.counts(), count -> out.count(count)).count(outcome.taken());
    out.list(
        outcome.best(),
        each ->
            out.signed(each.estimate())
                .signed(each.cosine())
                .signed(each.listing().rank())
                .bytes(each.listing().id())
                .optional(each.group(), out::bytes));
  }

  /** For the search's own asks. */
  static void writeFound(Similar.Found found, MessageWriter out) {
    writeVector(found.vector(), out);
    out.list(found.nearest(), ids -> out.list(ids, out::bytes));
  }

  /** The request, with what {@link #writeFound} wrote if it has a {@code similar}. */
  static SearchRequest readFound(SearchRequest request, MessageReader in) {
    if (request.query.similar().isEmpty()) {
      return request;
    }
    QueryVector vector = readVector(in, request.query.similar().get());
    List<List<BytesRef>> nearest = in.list(() -> in.list(in::bytes));
    MalformedMessageException.unless(
        nearest.isEmpty() || nearest.size() == FacetGroup.allOf(request).size(),
        "has the nearest of other facets");
    return request.with(new Similar.Found(vector, nearest));
  }

  /** Asks again those whose entries are not of the right levels, or that have counted too few. */
  private void settle() {
    int level = 0;
    while (level < CellOrder.LEVELS - 1 && countThrough(level) < similar.enough()) {
      level++;
    }
    int known = level;
    isSettled = outcomes.stream().allMatch(each -> each.counts().size() >= known);
    MalformedMessageException.unless(isSettled || !hasCountedFully, "has counted too few entries");
    hasCountedFully = true;
    for (int partition = 0; partition < outcomes.size(); partition++) {
      Outcome own = outcomes.get(partition);
      if (!isSettled && own.counts().size() < CellOrder.LEVELS) {
        ask(partition, Reach.until(likelyShare(), similar.enough()));
      } else if (isSettled
          && (own.counts().size() == level || own.counts().get(level) != own.taken())) {
        ask(partition, Reach.through(level));
      }
    }
  }

  /** The entries that pass, up to and with a level, weigh at least so much. */
  private long countThrough(int level) {
    long sum = 0;
    for (Outcome each : outcomes) {
      MalformedMessageException.unless(!each.counts().isEmpty(), "has no counts");
      sum += each.counts().get(Math.min(level, each.counts().size() - 1));
    }
    return sum;
  }

  private int likelyShare() {
    return Math.ceilDiv(similar.enough(), share.partitions());
  }

  private void ask(int partition, Reach reach) {
    MessageWriter ask = start();
    writeVector(vector, ask);
    ask.count(reach.lastLevel()).count(reach.taken()).count(reach.counted()).count(nearest.size());
    round.ask(partition, ask.toArray(), reply -> outcomes.set(partition, readOutcome(reply)));
  }

  private MessageWriter start() {
    return Responder.Kind.NEAREST.start().bytes(members).flag(request.isId);
  }

  private static Outcome readOutcome(MessageReader in) {
    return new Outcome(
        in.list(() -> in.smallCount(Integer.MAX_VALUE)),
        in.smallCount(Integer.MAX_VALUE),
        in.list(
            () ->
                new Neighbour(
                    in.signed(),
                    (int) in.signed(),
                    new Listing(in.signed(), in.bytes()),
                    in.optional(in::bytes))));
  }

  private static void writeVector(@Nullable QueryVector vector, MessageWriter out) {
    out.optional(vector, own -> out.bytes(new BytesRef(own.code())));
  }

  private static @Nullable QueryVector readVector(MessageReader in, Similar similar) {
    if (!in.flag()) {
      return null;
    }
    byte[] code = in.array();
    MalformedMessageException.unless(
        code.length == similar.field.dimensions() && Vectors.isCode(code), "has no sound vector");
    return new QueryVector(code);
  }
}
