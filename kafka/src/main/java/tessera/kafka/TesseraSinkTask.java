package tessera.kafka;

import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTask;
import org.jspecify.annotations.Nullable;
import tessera.client.Operation;
import tessera.client.RefusedException;
import tessera.client.Tessera;
import tessera.client.TesseraException;
import tessera.client.Written;

/** Writes each poll's records, and has Connect deliver them again until that has succeeded. */
public final class TesseraSinkTask extends SinkTask {
  /** Far below the time after which Kafka takes a consumer for dead. */
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration RETRY_AFTER = Duration.ofSeconds(1);

  private @Nullable RecordConverter converter;
  private Tessera.@Nullable Builder builder;
  private @Nullable Tessera client;

  @Override
  public String version() {
    return TesseraSinkConnector.VERSION;
  }

  @Override
  public void start(Map<String, String> settings) {
    var config = new SinkConfig(settings);
    converter = new RecordConverter(config);
    builder = config.client().writeTimeout(WRITE_TIMEOUT);
  }

  @Override
  public void put(Collection<SinkRecord> records) {
    try {
      new Delivery(requireNonNull(converter), this::write).send(records).forEach(this::report);
    } catch (TesseraException failure) {
      if (failure instanceof RefusedException refusal
          && (refusal.status() == HTTP_UNAUTHORIZED || refusal.status() == HTTP_FORBIDDEN)) {
        throw new ConnectException(refusal.getMessage(), refusal);
      }
      context.timeout(RETRY_AFTER.toMillis());
      throw new RetriableException(failure.getMessage(), failure);
    }
  }

  @Override
  public void stop() {
    if (client != null) {
      client.close();
    }
  }

  /** It connects here, since Connect does not retry a task that fails to start. */
  private Written write(List<Operation> batch) {
    if (client == null) {
      client = requireNonNull(builder).connect();
    }
    return client.writeSkippingInvalid(batch);
  }

  /** Connect awaits the report before it commits the record's offset. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private void report(Delivery.BadRecord bad) {
    SinkRecord record = bad.record();
    ErrantRecordReporter reporter = context.errantRecordReporter();
    if (reporter == null) {
      throw new DataException(
          "offset %d of %s-%d is bad, and there is no dead-letter topic: %s"
              .formatted(
                  record.originalKafkaOffset(),
                  record.originalTopic(),
                  record.originalKafkaPartition(),
                  bad.why().getMessage()),
          bad.why());
    }
    reporter.report(record, bad.why());
  }
}
