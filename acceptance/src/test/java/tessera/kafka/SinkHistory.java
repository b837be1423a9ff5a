package tessera.kafka;

import static java.util.Comparator.comparingInt;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.kafka.SimulatedKafka.TOPIC;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.connect.sink.SinkRecord;
import tessera.client.Operation;
import tessera.client.Query;
import tessera.client.Tessera;

/**
 * One seed's records and faults. The listings must end as if each record had been applied once, in
 * the order of sending, or with {@code version.field} by version and then in that order. There are
 * no dead letters to excuse a difference, and no task may fail.
 *
 * <p>The first keys go to any partition at any time, and have right timestamps. The others have any
 * timestamps, and move only when the topic changes beside a sink that has caught up. Some then have
 * right ones.
 */
public final class SinkHistory {
  private static final int KEYS = 12;
  private static final List<String> FIELDS = List.of("x", "y", "z");
  private static final long NOW = 1_800_000_000_000L;
  private static final Long[] ANY_TIMESTAMPS = {
    null, 0L, 1L, NOW - 1000, NOW, NOW + 1000, NOW + 3_600_000, NOW * 2, NOW * 1000, Long.MAX_VALUE
  };

  /** A tombstone has no fields. */
  private record Sent(String id, int version, Map<String, String> fields, SinkRecord record) {}

  private final Random random;
  private final boolean patches;
  private final boolean hasVersions;
  private final Map<String, String> settings = new HashMap<>();
  private final List<String> ids;
  private final Tessera client;
  private final Index index;
  private final SimulatedKafka kafka = new SimulatedKafka();
  private final List<SimulatedTask> tasks = new ArrayList<>();
  private final List<SimulatedTask> zombies = new ArrayList<>();
  private final List<Sent> sent = new ArrayList<>();
  private final int[] partitionOfKey = new int[KEYS];
  private long clockMillis = NOW;
  private int changesOfTopic;
  private int roamingKeys = KEYS / 3;

  public SinkHistory(long seed, String[] addresses, Tessera client) {
    this.client = client;
    random = Random.from(new SplittableRandom(seed));
    patches = seed % 2 == 1;
    hasVersions = seed % 4 >= 2;
    ids = IntStream.range(0, KEYS).mapToObj(key -> seed + "-" + key).toList();
    settings.put("tessera.addresses", String.join(",", addresses));
    settings.put("operation", patches ? "patch" : "put");
    settings.put("version.base", "1");
    if (hasVersions) {
      settings.put("version.field", "rev");
    }
    index = new Index(new SinkConfig(settings));
  }

  public void run() {
    try (index) {
      kafka.replaceTopic(random);
      rebalance();
      putWhatIsPatched(ids.stream().filter(_ -> random.nextBoolean()).toList());
      for (int step = 0; step < 60; step++) {
        step();
      }
      putWhatIsPatched(ids);
      catchUp();
      Map<String, Map<String, String>> fold = fold();
      assertThat(listings()).as("once all is read").isEqualTo(fold);

      client.write(ids.stream().map(this::anyWriteWithNoVersion).toList());
      Map<String, Map<String, String>> edited = listings();
      zombies.forEach(SimulatedTask::put);
      replay();
      assertThat(listings()).as("after a replay").isEqualTo(edited);

      if (!patches) {
        settings.put("version.or.equal", "true");
        replay();
        ids.stream()
            .filter(this::hasWinnerInTopic)
            .forEach(id -> edited.computeIfPresent(id, (_, _) -> fold.get(id)));
        assertThat(listings()).as("after a backfill").isEqualTo(edited);
      }
    }
  }

  /** It knows of no partition, offset or timestamp. */
  private Map<String, Map<String, String>> fold() {
    Map<String, Map<String, String>> listings = new TreeMap<>();
    if (patches) {
      ids.forEach(id -> listings.put(id, new TreeMap<>()));
    }
    for (Sent each : sent.stream().sorted(comparingInt(Sent::version)).toList()) {
      if (each.fields == null) {
        listings.remove(each.id);
      } else if (!patches) {
        listings.put(each.id, new TreeMap<>(each.fields));
      } else if (listings.containsKey(each.id)) {
        listings.get(each.id).putAll(each.fields);
      }
    }
    listings.values().forEach(fields -> fields.values().removeIf(Objects::isNull));
    return listings;
  }

  private boolean hasWinnerInTopic(String id) {
    return sent.stream()
        .filter(each -> each.id.equals(id))
        .reduce((best, next) -> next.version < best.version ? best : next)
        .filter(best -> kafka.logs.stream().anyMatch(log -> log.containsValue(best.record)))
        .isPresent();
  }

  private void step() {
    switch (random.nextInt(17)) {
      case 0 -> rebalance();
      case 1 -> {
        SimulatedTask task = anyOf(tasks);
        task.poll(() -> random.nextInt(20));
        task.evict();
        zombies.add(task);
        rebalance();
      }
      case 2 -> zombies.stream().filter(_ -> random.nextBoolean()).forEach(SimulatedTask::put);
      case 3 -> compact();
      case 4 -> changeTopic();
      case 5 -> {
        kafka.committed.replaceAll(
            (_, at) ->
                random.nextBoolean()
                    ? at
                    : new OffsetAndMetadata(random.nextLong(at.offset() + 1)));
        rebalance();
      }
      case 6, 7, 8, 9 -> random.ints(random.nextInt(12), 0, KEYS).forEach(this::send);
      case 10 ->
          kafka.unstable.compute(
              random.nextInt(kafka.logs.size()),
              (each, open) -> open == null ? kafka.end(each) : null);
      default -> {
        SimulatedTask task = anyOf(tasks);
        task.poll(() -> random.nextInt(20));
        if (random.nextInt(4) == 0) {
          kafka.offline.add(new TopicPartition(TOPIC, random.nextInt(kafka.logs.size())));
        }
        task.put();
        kafka.offline.clear();
        if (random.nextBoolean()) {
          task.commitAll();
        }
      }
    }
  }

  private void send(int key) {
    Long timestamp = ANY_TIMESTAMPS[random.nextInt(ANY_TIMESTAMPS.length)];
    if (key < roamingKeys) {
      if (random.nextBoolean()) {
        partitionOfKey[key] = random.nextInt(kafka.logs.size());
        clockMillis++;
      }
      timestamp = clockMillis;
    }
    Map<String, String> fields = random.nextInt(patches ? 20 : 4) == 0 ? null : anyFields();
    int version = hasVersions ? sent.size() / 40 + random.nextInt(2) : 0;
    int partition = partitionOfKey[key];
    long offset = kafka.end(partition);
    var record =
        new SinkRecord(
            TOPIC,
            partition,
            null,
            ids.get(key),
            null,
            fields,
            offset,
            timestamp,
            TimestampType.CREATE_TIME);
    record.headers().addInt("rev", version);
    sent.add(new Sent(ids.get(key), version, fields, record));
    kafka.logs.get(partition).put(offset, record);
  }

  /** There are few, so that records repeat each other. */
  private Map<String, String> anyFields() {
    Map<String, String> fields = new TreeMap<>();
    do {
      fields.put(anyOf(FIELDS), random.nextInt(5) == 0 ? null : "v" + random.nextInt(2));
    } while (random.nextInt(3) == 0);
    return fields;
  }

  private void changeTopic() {
    if (changesOfTopic == Checkpoint.MAX_MOVES / 2) {
      return;
    }
    changesOfTopic++;
    if (random.nextBoolean()) {
      kafka.addPartition();
      return;
    }
    catchUp();
    if (random.nextInt(3) == 0) {
      kafka.replaceTopic(random);
    } else {
      kafka.addPartition();
    }
    clockMillis++;
    roamingKeys += KEYS / 4;
    for (int key = 0; key < KEYS; key++) {
      partitionOfKey[key] = random.nextInt(kafka.logs.size());
    }
    random.ints(KEYS / 2, 0, KEYS).forEach(this::send);
    rebalance();
  }

  /** An unread record goes only where the later one of its key makes up for it. */
  private void compact() {
    for (int partition = 0; partition < kafka.logs.size(); partition++) {
      OffsetAndMetadata committed = kafka.committed.get(new TopicPartition(TOPIC, partition));
      long read = committed == null ? 0 : committed.offset();
      long upTo = patches || hasVersions ? read : kafka.end(partition);
      Set<Object> keys = new HashSet<>();
      kafka
          .logs
          .get(partition)
          .headMap(upTo, false)
          .descendingMap()
          .values()
          .removeIf(each -> !keys.add(each.key()));
    }
  }

  /** The tasks end with no last commit, as if they were killed. */
  private void rebalance() {
    tasks.clear();
    kafka.layout().partitionsOf(TOPIC).stream()
        .collect(groupingBy(_ -> random.nextInt(3), toSet()))
        .values()
        .forEach(own -> tasks.add(new SimulatedTask(kafka, new SinkConfig(settings), index, own)));
    tasks.stream().filter(_ -> random.nextInt(4) > 0).forEach(SimulatedTask::put);
  }

  private void replay() {
    compact();
    kafka.committed.clear();
    catchUp();
  }

  private void catchUp() {
    kafka.unstable.clear();
    rebalance();
    while (tasks.stream().anyMatch(SimulatedTask::isBehind)) {
      SimulatedTask task = anyOf(tasks.stream().filter(SimulatedTask::isBehind).toList());
      task.poll(() -> random.nextInt(40));
      task.put();
    }
    tasks.forEach(SimulatedTask::put);
    tasks.forEach(SimulatedTask::commitAll);
  }

  private void putWhatIsPatched(List<String> some) {
    if (patches && !some.isEmpty()) {
      client.write(some.stream().map(id -> Operation.put(Map.of("id", id)).version(0)).toList());
    }
  }

  private Operation anyWriteWithNoVersion(String id) {
    return switch (random.nextInt(3)) {
      case 0 -> Operation.delete(id);
      case 1 -> Operation.put(Map.of("id", id, "x", "relisted"));
      default -> Operation.patch(id, Map.of("x", "sold", "y", "sold", "z", "sold"));
    };
  }

  private Map<String, Map<String, String>> listings() {
    Map<String, Map<String, String>> listings = new TreeMap<>();
    for (var listing : client.session().getAll(ids, Query.all().fresh())) {
      Map<String, String> fields = new TreeMap<>();
      FIELDS.forEach(name -> listing.string(name).ifPresent(value -> fields.put(name, value)));
      listings.put(listing.id(), fields);
    }
    return listings;
  }

  private <T> T anyOf(List<T> all) {
    return all.get(random.nextInt(all.size()));
  }
}
