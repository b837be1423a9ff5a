package tessera.kafka;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.BiConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.SinkRecord;

/** Stretches of a topic's other partitions, to be searched for the keys of some records. */
record Rivals(Brokers brokers, List<Stretch> stretches) {
  /** One search must end well within the time that Kafka allows between two polls. */
  private static final long MOST_RECORDS = 2_000_000;

  record Stretch(TopicPartition partition, long from, long to) {}

  /** Its clock is the greatest timestamp up to it in its stretch. */
  record Rival(TopicPartition partition, long offset, long millis, long clockMillis) {}

  boolean areTooMany() {
    return stretches.stream().mapToLong(it -> Math.max(0, it.to - it.from)).sum() > MOST_RECORDS;
  }

  void forEachOf(
      TopicPartition own, List<SinkRecord> records, BiConsumer<SinkRecord, Rival> action) {
    Map<ByteBuffer, List<SinkRecord>> byKey = byKey(own, records);
    for (Stretch stretch : stretches) {
      var clock = new LongAccumulator(Math::max, 0);
      brokers.read(
          stretch.partition,
          stretch.from,
          stretch.to,
          other -> {
            clock.accumulate(VersionClock.millisOf(other.timestamp()));
            if (other.key() != null) {
              var rival =
                  new Rival(
                      stretch.partition,
                      other.offset(),
                      VersionClock.millisOf(other.timestamp()),
                      clock.get());
              byKey
                  .getOrDefault(ByteBuffer.wrap(other.key()), List.of())
                  .forEach(each -> action.accept(each, rival));
            }
          });
    }
  }

  /** Connect gives a task only converted keys, so they are read again. */
  private Map<ByteBuffer, List<SinkRecord>> byKey(TopicPartition own, List<SinkRecord> records) {
    NavigableMap<Long, SinkRecord> byOffset = new TreeMap<>();
    records.forEach(each -> byOffset.put(each.originalKafkaOffset(), each));
    Map<ByteBuffer, List<SinkRecord>> byKey = new HashMap<>();
    brokers.read(
        own,
        byOffset.firstKey(),
        byOffset.lastKey() + 1,
        raw -> {
          SinkRecord record = byOffset.get(raw.offset());
          if (record != null && raw.key() != null) {
            byKey.computeIfAbsent(ByteBuffer.wrap(raw.key()), key -> new ArrayList<>()).add(record);
          }
        });
    return byKey;
  }
}
