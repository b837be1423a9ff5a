package tessera.kafka;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.SinkRecord;
import tessera.client.Operation;
import tessera.client.RefusedException;
import tessera.client.Written;

/** One try at writing some records, in order. Used once. */
final class Delivery {
  private static final int MAX_BATCH_OPERATIONS = 10_000;
  private static final int FULL_BATCH_BYTES = 1 << 20;

  record BadRecord(SinkRecord record, DataException why) {}

  private record Change(SinkRecord record, Operation operation) {}

  private final RecordConverter converter;
  private final Function<List<Operation>, Written> cluster;
  private final List<BadRecord> bad = new ArrayList<>();

  /** The cluster must skip a batch's invalid operations. */
  Delivery(RecordConverter converter, Function<List<Operation>, Written> cluster) {
    this.converter = converter;
    this.cluster = cluster;
  }

  /** Returns the bad records, once all the others are durable. */
  List<BadRecord> send(Collection<SinkRecord> records) {
    List<Change> batch = new ArrayList<>();
    long batchBytes = 0;
    for (SinkRecord record : records) {
      try {
        Operation operation = converter.convert(record);
        batch.add(new Change(record, operation));
        batchBytes += operation.sizeBytes();
      } catch (DataException why) {
        bad.add(new BadRecord(record, why));
      }
      if (batchBytes >= FULL_BATCH_BYTES || batch.size() == MAX_BATCH_OPERATIONS) {
        write(batch);
        batch.clear();
        batchBytes = 0;
      }
    }
    if (!batch.isEmpty()) {
      write(batch);
    }
    return bad;
  }

  private void write(List<Change> batch) {
    try {
      Written written = cluster.apply(batch.stream().map(Change::operation).toList());
      written.rejected().forEach(each -> reject(batch.get(each.line() - 1), each.detail()));
    } catch (RefusedException refusal) {
      // Any other is no record's fault, and would send the whole topic to the dead letters.
      if (!refusal.code().equals("too_large") && !refusal.isBelowVersionFloor()) {
        throw refusal;
      }
      if (batch.size() == 1) {
        reject(batch.get(0), refusal.detail());
      } else {
        write(batch.subList(0, batch.size() / 2));
        write(batch.subList(batch.size() / 2, batch.size()));
      }
    }
  }

  private void reject(Change change, String detail) {
    bad.add(new BadRecord(change.record, new DataException(detail)));
  }
}
