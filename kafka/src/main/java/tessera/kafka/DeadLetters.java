package tessera.kafka;

import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Where bad records go. */
final class DeadLetters {
  private static final Logger LOG = LoggerFactory.getLogger(DeadLetters.class);
  private static final int MOST_NAMED = 10;

  record BadRecord(SinkRecord record, DataException why) {
    private String describe() {
      return "offset %d of %s-%d is bad: %s"
          .formatted(
              record.originalKafkaOffset(),
              record.originalTopic(),
              record.originalKafkaPartition(),
              why.getMessage());
    }
  }

  private final @Nullable ErrantRecordReporter reporter;
  private final boolean tolerated;
  private final Optional<Producer<?, ?>> producer;

  DeadLetters(@Nullable ErrantRecordReporter reporter, boolean tolerated) {
    if (tolerated && reporter == null) {
      throw new ConnectException(
          "with errors.tolerance=all, Connect drops unreported what a converter or a transform fails on. Set errors.deadletterqueue.topic.name or errors.log.enable.");
    }
    this.tolerated = tolerated;
    this.reporter = reporter;
    this.producer = Optional.ofNullable(reporter).flatMap(ConnectInternals::deadLetterProducer);
  }

  /**
   * Returns once Kafka has these, and all that a converter or a transform has failed on.
   *
   * @param unapplied these stop no task, since nothing need be wrong with them
   */
  void send(List<BadRecord> records, List<BadRecord> unapplied) {
    records.forEach(this::report);
    unapplied.forEach(tolerated ? this::report : each -> LOG.warn(each.describe()));
    if (producer.isPresent() && !isAllSent(producer.get())) {
      throw new DataException(
          "a dead letter was not taken, and the worker's log says why. If it was too large, raise that topic's max.message.bytes and the sink's producer.override.max.request.size. Then restart the task. "
              + records.stream().limit(MOST_NAMED).map(BadRecord::describe).toList());
    }
  }

  /** Connect's future succeeds for a send that had already failed when it was made. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private void report(BadRecord bad) {
    if (reporter == null) {
      throw new DataException("there is no dead-letter topic, and " + bad.describe(), bad.why);
    }
    reporter.report(bad.record, bad.why);
  }

  private static boolean isAllSent(Producer<?, ?> producer) {
    producer.flush();
    return producer.metrics().values().stream()
        .filter(each -> each.metricName().group().equals("producer-metrics"))
        .filter(each -> each.metricName().name().equals("record-error-total"))
        .anyMatch(errors -> ((Number) errors.metricValue()).longValue() == 0);
  }
}
