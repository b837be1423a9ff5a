package tessera.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tessera.client.ExportStream;
import tessera.client.Filter;
import tessera.client.Operation;
import tessera.client.Query;
import tessera.client.RefusedException;
import tessera.client.Tessera;
import tessera.client.Written;
import tools.jackson.databind.json.JsonMapper;

/** Whichever cluster is at the sink's addresses. It connects when it is first needed. */
final class Index implements AutoCloseable {
  /** Far below the time after which Kafka takes a consumer for dead. */
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(30);

  /** Only a forced recovery takes seq this far. */
  private static final long RECOVERED_SEQ = 10_000_000_000_000L;

  private static final Query NOTHING = Query.all().limit(0).countUpTo(0);
  private static final Filter ABSENT = Filter.not(Filter.exists("id"));
  private static final int IDS_PER_QUERY = 500;

  private final Tessera.Builder builder;
  private @Nullable Tessera client;

  Index(SinkConfig config) {
    builder = config.client().writeTimeout(WRITE_TIMEOUT);
  }

  Written write(List<Operation> batch) {
    return client().writeSkippingInvalid(batch);
  }

  String newestToken() {
    return client().session().search(NOTHING.fresh()).token();
  }

  /** Whether the cluster has, as of now, all that the token names. */
  boolean honours(String token) {
    try {
      client().session(token).search(NOTHING.fresh());
      return true;
    } catch (RefusedException refusal) {
      if (refusal.code().equals("write_lost") || refusal.detail().startsWith("token:")) {
        return false;
      }
      throw refusal;
    }
  }

  /** Whether it has ever been restored or recovered by force. */
  boolean hasGoneBack() {
    if (client().session().search(NOTHING.fresh()).snapshot() >= RECOVERED_SEQ) {
      return true;
    }
    try {
      // Just the clusters that have an ancestor refuse to name a snapshot by its number.
      client().session().search(NOTHING.at(client().session().snapshot()));
      return false;
    } catch (RefusedException refusal) {
      if (refusal.code().equals("invalid_request")) {
        return true;
      }
      if (refusal.code().equals("snapshot_expired")) {
        return false;
      }
      throw refusal;
    }
  }

  /** Those of these listings that exist and have versions. */
  Map<String, StoredListing> stored(List<String> ids) {
    Map<String, StoredListing> found = new HashMap<>();
    for (List<String> some : inQueries(ids)) {
      Query query = Query.all().where("id", some).withVersions().fresh();
      try (ExportStream export = client().session().export(query)) {
        export.forEach(
            each ->
                each.versions()
                    .map(it -> JsonMapper.shared().readTree(it.toString()))
                    .ifPresent(it -> found.put(each.id(), new StoredListing(each.json(), it))));
      }
    }
    return found;
  }

  /** Those of these stale puts whose listings are absent by a delete of just their version. */
  List<Change> tiedWithDeletes(List<Change> puts) {
    Map<String, Change> byId = new HashMap<>();
    puts.stream()
        .filter(put -> put.version() < Long.MAX_VALUE)
        .forEach(put -> byId.put(put.id(), put));
    for (List<String> some : inQueries(List.copyOf(byId.keySet()))) {
      client()
          .session()
          .getAll(some, Query.all().fields("id").fresh())
          .forEach(present -> byId.remove(present.id()));
    }
    if (!byId.isEmpty()) {
      client()
          .write(byId.values().stream().map(Index::probeAbove).toList())
          .stale()
          .forEach(byId::remove);
    }
    return List.copyOf(byId.values());
  }

  /** Puts listings that are absent, and leaves their versions as they are. */
  Written create(List<Change> puts) {
    return write(puts.stream().map(put -> put.unversioned().onlyIf(ABSENT)).toList());
  }

  /** The next use connects anew, perhaps to another cluster. */
  @Override
  public void close() {
    if (client != null) {
      client.close();
      client = null;
    }
  }

  private Tessera client() {
    if (client == null) {
      client = builder.connect();
    }
    return client;
  }

  /** Changes nothing, since a patch with an {@code if} is not held, but tells if it is stale. */
  private static Operation probeAbove(Change put) {
    return Operation.remove(put.id(), "tessera_probe").version(put.version() + 1).onlyIf(ABSENT);
  }

  private static List<List<String>> inQueries(List<String> ids) {
    return IntStream.iterate(0, from -> from < ids.size(), from -> from + IDS_PER_QUERY)
        .mapToObj(from -> ids.subList(from, Math.min(ids.size(), from + IDS_PER_QUERY)))
        .toList();
  }
}
