package tessera.index.search.gather;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiFunction;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.SearchContext;
import tessera.index.listing.Partitioner;
import tessera.index.listing.Projection;
import tessera.index.search.answer.HitWriter;
import tessera.index.search.answer.JsonOutput;
import tessera.index.segment.IdFinder;
import tessera.index.segment.IndexView;

/**
 * Gets listings by id, each from its own partition. A reply says which ids of its ask exist, and
 * has the JSON of as many of those as fit.
 */
final class ListingGather<T> implements Gather<T> {
  private final List<byte[]> ids;
  private final @Nullable List<String> fields;
  private final int partitions;
  private final BiFunction<ListingGather<?>, BytesRefBuilder, T> writer;
  private final Round round;

  /** By the place of the id; empty if it is missing. */
  private final @Nullable BytesRef[] listings;

  private long sizeBytes;

  ListingGather(
      List<byte[]> ids,
      @Nullable List<String> fields,
      int partitions,
      BiFunction<ListingGather<?>, BytesRefBuilder, T> writer) {
    this.ids = ids;
    this.fields = fields;
    this.partitions = partitions;
    this.writer = writer;
    round = new Round(partitions);
    listings = new BytesRef[ids.size()];
  }

  @Override
  public List<Ask> nextAsks(SearchContext context) {
    round.finish(context);
    JsonOutput.requireRoomFor(sizeBytes);
    Map<Integer, List<Integer>> unknown = new TreeMap<>();
    for (int i = 0; i < listings.length; i++) {
      if (listings[i] == null) {
        int partition = Partitioner.partitionOf(new BytesRef(ids.get(i)), partitions);
        unknown.computeIfAbsent(partition, _ -> new ArrayList<>()).add(i);
      }
    }
    unknown.forEach(this::ask);
    return round.asks();
  }

  @Override
  public void accept(int partition, byte[] reply) {
    round.accept(partition, reply);
  }

  @Override
  public T write(BytesRefBuilder json) {
    return writer.apply(this, json);
  }

  boolean writeOne(BytesRefBuilder json) {
    json.append(listing(0));
    return listing(0).length > 0;
  }

  int writeAll(BytesRefBuilder json) {
    JsonOutput out = new JsonOutput(json).raw("\"listings\":[");
    List<byte[]> missing = new ArrayList<>();
    for (int i = 0; i < listings.length; i++) {
      if (listing(i).length == 0) {
        missing.add(ids.get(i));
      } else {
        out.commaUnlessFirst(i - missing.size()).raw(listing(i)).requireRoom();
      }
    }
    out.raw("]").missing(missing);
    return listings.length - missing.size();
  }

  static void reply(IndexView view, HitWriter hits, MessageReader ask, MessageWriter reply) {
    List<String> fields = ask.optional(() -> ask.list(ask::text));
    List<byte[]> ids = ask.list(ask::array);
    ask.end();
    IdFinder finder = new IdFinder(view.segments(), ids);
    for (int i = 0; i < ids.size(); i++) {
      reply.flag(finder.segment(i) != IdFinder.NOWHERE);
      if (finder.segment(i) != IdFinder.NOWHERE) {
        hits.add(view.segments().get(finder.segment(i)), finder.doc(i));
      }
    }
    hits.writeEach(
        fields == null ? Projection.all(view.schema()) : Projection.of(fields, view.schema()),
        json -> reply.bytes(json).out().length() < Responder.FULL_REPLY_BYTES);
  }

  private void ask(int partition, List<Integer> places) {
    MessageWriter ask = Responder.Kind.LISTINGS.start();
    ask.optional(fields, names -> ask.list(names, ask::text));
    ask.list(places, place -> ask.bytes(new BytesRef(ids.get(place))));
    round.ask(partition, ask.toArray(), reply -> take(places, reply));
  }

  private void take(List<Integer> places, MessageReader reply) {
    List<Integer> found = new ArrayList<>();
    for (int place : places) {
      if (reply.flag()) {
        found.add(place);
      } else {
        listings[place] = new BytesRef();
      }
    }
    for (int i = 0; i < found.size() && (i == 0 || reply.hasMore()); i++) {
      listings[found.get(i)] = reply.bytes();
      sizeBytes += listing(found.get(i)).length;
    }
  }

  private BytesRef listing(int place) {
    return Objects.requireNonNull(listings[place]);
  }
}
