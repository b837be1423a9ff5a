package tessera.kafka;

import java.lang.reflect.Field;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkTaskContext;

/**
 * What the sink reads from Connect's private fields, since its API hides commit metadata, topics'
 * ids and failed dead letters. A task does not start on a worker that lacks one.
 */
final class ConnectInternals {
  private ConnectInternals() {}

  static Consumer<?, ?> consumer(SinkTaskContext context) {
    return (Consumer<?, ?>) field(context, "consumer");
  }

  static AbstractConfig workerConfig(SinkTaskContext context) {
    return (AbstractConfig) field(field(context, "sinkTask"), "workerConfig");
  }

  /** Empty if errors are only logged. */
  static Optional<Producer<?, ?>> deadLetterProducer(ErrantRecordReporter reporter) {
    var reporters = (List<?>) field(field(reporter, "retryWithToleranceOperator"), "reporters");
    return reporters.stream()
        .filter(each -> !each.getClass().getName().contains("LogReporter"))
        .findAny()
        .map(each -> (Producer<?, ?>) field(each, "kafkaProducer"));
  }

  private static Object field(Object owner, String name) {
    try {
      Field field = owner.getClass().getDeclaredField(name);
      field.setAccessible(true);
      return field.get(owner);
    } catch (ReflectiveOperationException e) {
      throw new ConnectException("the sink cannot run on this worker: use Apache Kafka 4.4's", e);
    }
  }
}
