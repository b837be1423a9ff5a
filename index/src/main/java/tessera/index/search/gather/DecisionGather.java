package tessera.index.search.gather;

import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.Json;
import tessera.index.SearchContext;
import tessera.index.search.fuzzy.MatchTiers;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.request.ExportRequest;
import tessera.index.search.request.Query;
import tessera.index.segment.IndexView;

/** Settles the {@link Decisions} of an export. */
final class DecisionGather implements Gather<byte[]> {
  private final BytesRef members;
  private final int partitions;
  private final Round round;
  private final CensusMerge census;
  private boolean hasAsked;

  DecisionGather(BytesRef members, int partitions) {
    this.members = members;
    this.partitions = partitions;
    round = new Round(partitions);
    census = new CensusMerge(partitions);
  }

  @Override
  public List<Ask> nextAsks(SearchContext context) {
    round.finish(context);
    List<Integer> asked =
        hasAsked ? census.settle() : IntStream.range(0, partitions).boxed().toList();
    hasAsked = true;
    MessageWriter ask = Responder.Kind.DECISIONS.start().bytes(members);
    census.writeAsk(ask);
    byte[] bytes = ask.toArray();
    asked.forEach(partition -> round.ask(partition, bytes, in -> census.readReply(partition, in)));
    return round.asks();
  }

  @Override
  public void accept(int partition, byte[] reply) {
    round.accept(partition, reply);
  }

  @Override
  public byte[] write(BytesRefBuilder json) {
    MessageWriter out = new MessageWriter();
    census.settled().write(out);
    return out.toArray();
  }

  static void reply(
      IndexView view,
      DocBatch batch,
      MessageReader ask,
      SearchContext context,
      MessageWriter reply) {
    Query query = ExportRequest.parse(Json.read(ask.array()), view.schema()).query;
    PartitionCensus census = new PartitionCensus(ask, new RecentDecisions(view, query));
    ask.end();
    MatchTiers.of(view, query, null, census, batch, context).decide();
    census.writeReply(reply);
  }
}
