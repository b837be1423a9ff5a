package tessera.kafka;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientRequest;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.errors.NetworkException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * Reads a partition's batches as the broker keeps them. A consumer passes over transactions'
 * markers and aborted records just as it does over compacted ones, so this uses the client beneath
 * it, which is no public API of Kafka.
 */
final class BatchReader implements AutoCloseable {
  private static final int FETCH_BYTES = 1 << 20;

  private final Metrics metrics = new Metrics();
  private final NetworkClient client;
  private final Duration timeout;

  /** It connects and authenticates as a consumer with these settings would. */
  BatchReader(Map<String, Object> settings, Duration timeout) {
    this.timeout = timeout;
    Map<String, Object> own = new HashMap<>(settings);
    own.put(CommonClientConfigs.METADATA_RECOVERY_STRATEGY_CONFIG, "none");
    own.put(ConsumerConfig.KEY_DESERIALIZER_CLASS_CONFIG, ByteArrayDeserializer.class);
    own.put(ConsumerConfig.VALUE_DESERIALIZER_CLASS_CONFIG, ByteArrayDeserializer.class);
    var config = new ConsumerConfig(own);
    client =
        ClientUtils.createNetworkClient(
            config,
            config.getList(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG),
            config.getString(ConsumerConfig.CLIENT_ID_CONFIG),
            metrics,
            "batches",
            new LogContext(),
            new ApiVersions(),
            Time.SYSTEM,
            1,
            (int) timeout.toMillis(),
            null,
            new ManualMetadataUpdater(),
            new DefaultHostResolver(),
            null,
            null);
  }

  /** See {@link Brokers#firstRemoved}. */
  long firstRemoved(Node leader, TopicIdPartition partition, long from, long to) {
    long next = from;
    while (next < to) {
      long asked = next;
      FetchResponseData.PartitionData fetched = fetch(leader, partition, asked);
      if (fetched.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code()) {
        return asked;
      }
      Errors.forCode(fetched.errorCode()).maybeThrow();
      for (RecordBatch batch : FetchResponse.recordsOrFail(fetched).batches()) {
        next = firstAbsent(batch, next);
        if (next <= batch.lastOffset() || next >= to) {
          return Math.min(next, to);
        }
      }
      if (next == asked) {
        throw new TimeoutException("could not read " + partition + " from offset " + asked);
      }
    }
    return to;
  }

  /** The first offset from this one on that the batch lacks. Compaction keeps a batch's bounds. */
  static long firstAbsent(RecordBatch batch, long from) {
    Integer count = batch.countOrNull();
    if (batch.isControlBatch()
        || (count != null && count > batch.lastOffset() - batch.baseOffset())) {
      return from < batch.baseOffset() ? from : Math.max(from, batch.nextOffset());
    }
    long next = from;
    for (Record record : batch) {
      if (record.offset() == next) {
        next++;
      }
    }
    return next;
  }

  @Override
  public void close() {
    client.close();
    metrics.close();
  }

  private FetchResponseData.PartitionData fetch(
      Node leader, TopicIdPartition partition, long from) {
    var wanted =
        new FetchRequest.PartitionData(
            partition.topicId(),
            from,
            FetchRequest.INVALID_LOG_START_OFFSET,
            FETCH_BYTES,
            Optional.empty());
    FetchRequest.Builder fetch =
        FetchRequest.Builder.forConsumer(
            ApiKeys.FETCH.latestVersion(), 0, 0, Map.of(partition.topicPartition(), wanted));
    FetchResponse answer;
    try {
      if (!NetworkClientUtils.awaitReady(client, leader, Time.SYSTEM, timeout.toMillis())) {
        throw new TimeoutException("could not connect to " + leader);
      }
      ClientRequest request =
          client.newClientRequest(leader.idString(), fetch, Time.SYSTEM.milliseconds(), true);
      answer =
          (FetchResponse)
              NetworkClientUtils.sendAndReceive(client, request, Time.SYSTEM).responseBody();
    } catch (IOException broken) {
      throw new NetworkException(broken);
    }
    answer.error().maybeThrow();
    // A broker that throttles its client answers with no partition.
    return answer.data().responses().stream()
        .flatMap(topic -> topic.partitions().stream())
        .findAny()
        .orElseThrow(() -> new TimeoutException(leader + " gave nothing of " + partition));
  }
}
