package tessera.index.search.gather;

import java.util.List;
import java.util.Optional;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.Refusal;
import tessera.index.SearchContext;
import tessera.index.SearchProfile;
import tessera.index.schema.Schema;
import tessera.index.search.request.GetsRequest;
import tessera.index.search.request.IdReading;
import tessera.index.search.request.SearchAfter;
import tessera.index.search.request.SearchRequest;
import tools.jackson.databind.JsonNode;

/**
 * One read of a partitioned catalogue, at one snapshot. It never waits. One thread at a time uses
 * it, and once a method has thrown, the read cannot go on.
 *
 * <pre>
 * for (List&lt;Ask&gt; asks; !(asks = gather.nextAsks(context)).isEmpty(); ) {
 *   asks.forEach(ask -> gather.accept(ask.partition(), replyTo(ask)));
 * }
 * gather.write(json);
 * </pre>
 */
public interface Gather<T> {
  /** The bytes are for {@code Searcher.reply}. Several asks may share them. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Ask(int partition, byte[] bytes) {}

  /**
   * The next round, with at most one ask for each partition; none once the answer is known. Every
   * ask of the round before must have had its reply.
   *
   * @throws Refusal as one index would
   * @throws MalformedMessageException if some reply is not to its ask
   */
  List<Ask> nextAsks(SearchContext context);

  /** Only keeps the reply, which nobody may change afterwards. */
  void accept(int partition, byte[] reply);

  /** Whether it needs the replies to its last asks even after it has given the next. */
  default boolean keepsReplies() {
    return true;
  }

  /** Appends and returns what {@code Searcher} does for the same read of one index. */
  T write(BytesRefBuilder json);

  /** The same read, whose work in every partition is added to a profile. */
  default Gather<T> profiledIn(SearchProfile profile) {
    return profile.isOn() ? new ProfiledGather<>(this, profile) : this;
  }

  /**
   * As {@code Searcher.search}.
   *
   * @param members what the request was parsed from
   * @param schema the snapshot's
   */
  static Gather<Optional<SearchAfter>> search(
      JsonNode members,
      Schema schema,
      SearchRequest request,
      @Nullable SearchAfter after,
      int partitions) {

    if (request.idReading.isEmpty()) {
      return searchAsMeant(members, request, after, partitions);
    }
    IdReading id = request.idReading.get();
    return new ChainedGather<>(
        search(id.probeMembers(), schema, id.probe(), null, partitions),
        found ->
            searchAsMeant(members, request.meant(found.isPresent(), after), after, partitions));
  }

  private static Gather<Optional<SearchAfter>> searchAsMeant(
      JsonNode members, SearchRequest request, @Nullable SearchAfter after, int partitions) {
    if (request.query.similar().isEmpty()) {
      return new SearchGather(Responder.encode(members), request, after, partitions);
    }
    BytesRef compact = Responder.encode(request.query.similar().get().compacted(members));
    return new ChainedGather<>(
        new NearestGather(compact, request, partitions),
        found -> new SearchGather(compact, request.with(found), after, partitions));
  }

  /**
   * Settles what an export's words match, for each partition's {@code ExportScan}. It appends
   * nothing.
   *
   * @param members those of a valid export
   */
  static Gather<byte[]> decisions(JsonNode members, int partitions) {
    return new DecisionGather(Responder.encode(members), partitions);
  }

  /** As {@code Searcher.getAll}. It returns how many were found. */
  static Gather<Integer> getAll(JsonNode members, GetsRequest request, int partitions) {
    JsonNode fields = members.path("fields");
    List<String> names =
        fields.isArray() ? fields.valueStream().map(JsonNode::stringValue).toList() : null;
    return new ListingGather<>(request.ids(), names, partitions, ListingGather::writeAll);
  }

  /**
   * As {@code Searcher.get}.
   *
   * @param fields null for all
   */
  static Gather<Boolean> get(byte[] id, @Nullable List<String> fields, int partitions) {
    return new ListingGather<>(List.of(id), fields, partitions, ListingGather::writeOne);
  }
}
