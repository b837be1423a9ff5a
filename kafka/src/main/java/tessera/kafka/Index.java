package tessera.kafka;

import static java.util.stream.Collectors.toMap;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.connect.errors.ConnectException;
import org.jspecify.annotations.Nullable;
import tessera.client.Operation;
import tessera.client.Query;
import tessera.client.RefusedException;
import tessera.client.SourceOffset;
import tessera.client.Tessera;
import tessera.client.Written;

/** Whichever cluster is at the sink's addresses. It connects when it is first needed. */
final class Index implements AutoCloseable {
  /** Far below the time after which Kafka takes a consumer for dead. */
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(30);

  /** Only a forced recovery takes seq this far. */
  private static final long RECOVERED_SEQ = 10_000_000_000_000L;

  private static final Query NOTHING = Query.all().limit(0).countUpTo(0);

  private final Tessera.Builder builder;
  private @Nullable Tessera client;

  Index(SinkConfig config) {
    builder = config.client().writeTimeout(WRITE_TIMEOUT);
  }

  Written write(List<Operation> batch) {
    return client().writeSkippingInvalid(batch);
  }

  /** Gives, by log, the offsets that the cluster then has. */
  Map<Long, SourceOffset> raiseOffsets(List<SourceOffset> reached) {
    try {
      return client().raiseOffsets(reached).stream()
          .collect(toMap(SourceOffset::log, each -> each));
    } catch (RefusedException refusal) {
      if (refusal.code().equals("not_found")) {
        throw new ConnectException(
            "the cluster is older than the sink. Upgrade every node, and restart the task.",
            refusal);
      }
      throw refusal;
    }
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

  boolean isEmpty() {
    return client().session().search(NOTHING.limit(1).fresh()).hits().isEmpty();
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
}
