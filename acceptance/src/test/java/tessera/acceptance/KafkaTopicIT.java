package tessera.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;
import static tessera.acceptance.Sink.DEAD_LETTERS;
import static tessera.acceptance.Sink.FIRST_PARTITION;
import static tessera.acceptance.Sink.TOPIC;

import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.client.Operation;
import tessera.client.Tessera;
import tessera.verify.oracle.Json;

/** The manual's sink, while its topics change under it. */
@Timeout(600)
class KafkaTopicIT {

  @TempDir(cleanup = ON_SUCCESS)
  Path directory;

  private Testbed bed;
  private Sink sink;

  @BeforeEach
  void startServers() throws Exception {
    bed = new Testbed(directory.resolve("tessera"), 1, Testbed.limits(15, 300, 0));
    sink = new Sink(directory, List.of(bed.addresses()));
    sink.createTopic(1, Map.of("retention.ms", "-1"));
  }

  @AfterEach
  void stopServers() throws Exception {
    IOUtils.close(() -> bed.close(), () -> sink.close());
  }

  @Test
  void noChangeIsLostWhenKeysMoveInAnIndexThatWasFedByOffsets() throws Exception {
    for (int round = 0; round < 5; round++) {
      sink.send(0, 100, "first");
    }
    // What 0.4.0 left: offsets as versions, and commits with no metadata.
    try (Tessera client = sink.connect()) {
      client.write(
          IntStream.range(0, 100)
              .mapToObj(
                  i -> Operation.put(Map.of("id", "a" + i, "title", "first")).version(400 + i))
              .toList());
    }
    var old = Map.of(FIRST_PARTITION, new OffsetAndMetadata(450));
    sink.admin.alterConsumerGroupOffsets("connect-tessera", old).all().get();
    sink.send(0, 20, "with an early timestamp", _ -> 0L);
    sink.start();
    sink.awaitRightIndex();

    try (Tessera client = sink.connect()) {
      client.delete("a30");
    }
    sink.titles.remove("a30");
    sink.followManual("Starting over");
    sink.awaitRightIndex();

    sink.growTopic(2);
    sink.send(0, 50, null, _ -> 1000L);
    sink.send(50, 100, "moved");
    sink.awaitRightIndex();

    sink.kafka.killWorker();
    sink.send(0, 100, "unread");
    sink.growTopic(3);
    sink.send(0, 50, "moved again");
    sink.send(50, 100, null);
    sink.kafka.startWorker();
    sink.awaitRightIndex();

    sink.stop();
    sink.moveFirstPartitionTo(0);
    sink.ask("PUT", "resume", "");
    sink.awaitRightIndex();

    sink.followManual("Starting over");
    sink.awaitRightIndex();
  }

  @Test
  void aFastClockDropsNoMovedKeyAndRevivesNothingInAReplay() throws Exception {
    long dueMillis = System.currentTimeMillis() + 15_000;
    sink.send(0, 1, "ahead", _ -> dueMillis + 300_000);
    sink.send(1, 2, "to be deleted");
    sink.start();
    sink.awaitRightIndex();
    try (Tessera client = sink.connect()) {
      client.delete("a1");
    }
    sink.titles.remove("a1");
    Sink.await(() -> assertThat(System.currentTimeMillis()).isGreaterThan(dueMillis));
    sink.followManual("Starting over");
    sink.awaitRightIndex();

    sink.stop();
    sink.send(50, 51, "further ahead", _ -> dueMillis + 400_000);
    sink.send(2, 50, "unread");
    sink.growTopic(2);
    sink.send(2, 25, null);
    sink.send(25, 50, "moved");
    sink.ask("PUT", "resume", "");
    sink.awaitRightIndex();

    // This producer learns of the new partition only after the sink has.
    sink.send(
        List.of(
            new ProducerRecord<>(TOPIC, 0, dueMillis + 600_000, "absent", (String) null),
            new ProducerRecord<>(TOPIC, 0, "late", "{}")));
    sink.titles.put("late", "");
    sink.awaitRightIndex();
    sink.send(List.of(new ProducerRecord<>(TOPIC, 1, "late", null)));
    sink.titles.remove("late");
    sink.awaitRightIndex();
    assertThat(sink.read(DEAD_LETTERS)).isEmpty();
  }

  @Test
  void aReplacedTopicIsReadFromItsStart() throws Exception {
    sink.send(0, 100, "first");
    sink.start();
    sink.awaitRightIndex();

    sink.ask("PUT", "pause", "");
    sink.awaitTasks("PAUSED");
    sink.replaceTopic(1);
    sink.send(0, 150, "while paused");
    sink.ask("PUT", "resume", "");
    sink.awaitRightIndex();

    sink.replaceTopic(2);
    sink.send(50, 150, "while running");
    sink.awaitRightIndex();

    sink.kafka.killWorker();
    sink.replaceTopic(1);
    sink.send(140, 150, null);
    sink.kafka.startWorker();
    sink.awaitRightIndex();
  }

  @Test
  void aRefusedDeadLetterStopsTheTaskUntilThereIsRoomForIt() throws Exception {
    sink.send(0, 1, "first");
    sink.start();
    sink.awaitRightIndex();

    String bad = "{\"price\":\"free\",\"description\":\"" + "word ".repeat(209_600) + "\"}";
    sink.send(List.of(new ProducerRecord<>(TOPIC, "a0", bad)));
    sink.awaitFailure("max.request.size");
    assertThat(sink.committed().get(FIRST_PARTITION).offset()).isEqualTo(1);

    sink.setForTopic(DEAD_LETTERS.topic(), "max.message.bytes", "4000000");
    sink.set("producer.override.max.request.size", "4000000");
    sink.awaitRightIndex();
    assertThat(sink.read(DEAD_LETTERS)).map(ConsumerRecord::key).contains("a0");
  }

  @Test
  void recordsThatExpireUnreadStopTheTaskAndABackfillNeedsNoneOfThem() throws Exception {
    long nowMillis = System.currentTimeMillis();
    sink.send(0, 10, "first", i -> nowMillis - i);
    sink.start();
    sink.awaitRightIndex();

    // The later records' versions were raised to follow that of the first.
    sink.expireBefore(1);
    try (Tessera client = sink.connect()) {
      client.patch("a5", Map.of("title", "to be filled again"));
    }
    sink.set("version.or.equal", "true");
    sink.followManual("Starting over");
    sink.awaitRightIndex();

    sink.kafka.killWorker();
    sink.send(List.of(new ProducerRecord<>(TOPIC, "expires", "{}")));
    sink.expireBefore(11);
    sink.kafka.startWorker();
    sink.awaitFailure("retention has removed records");
    // Offsets that expire are gone just as these are.
    sink.followManual("Starting over");
    sink.awaitFailure("retention has removed records");
    sink.set("accept.gaps.until", "2200-01-01T00:00:00Z");
    sink.send(0, 10, "last");
    sink.awaitRightIndex();
  }

  @Test
  void recordsThatExpireUnreadInAnAddedPartitionOrANewTopicStopTheTask() throws Exception {
    sink.send(0, 10, "first");
    sink.start();
    sink.awaitRightIndex();

    sink.stop();
    sink.growTopic(2);
    sink.send(List.of(new ProducerRecord<>(TOPIC, 1, "expires", "{}")));
    var added = new TopicPartition(TOPIC, 1);
    sink.admin.deleteRecords(Map.of(added, RecordsToDelete.beforeOffset(1))).all().get();
    sink.ask("PUT", "resume", "");
    sink.awaitFailure(added + " from offset 0, where retention");

    sink.ask("PUT", "stop", "");
    sink.replaceTopic(1);
    sink.send(0, 10, "last");
    sink.expireBefore(5);
    sink.ask("PUT", "resume", "");
    sink.awaitFailure(FIRST_PARTITION + " from offset 0, where retention");
  }

  @Test
  void aTailThatKafkaLostAndWroteAgainStopsTheTask() throws Exception {
    sink.send(0, 10, "first");
    long syncedBytes = Files.size(sink.kafka.logOf(FIRST_PARTITION));
    sink.send(0, 5, "lost");
    sink.start();
    sink.awaitRightIndex();
    sink.stop();

    sink.kafka.killBroker();
    try (var log = FileChannel.open(sink.kafka.logOf(FIRST_PARTITION), StandardOpenOption.WRITE)) {
      log.truncate(syncedBytes);
    }
    sink.kafka.startBroker();
    sink.send(0, 10, "last");
    sink.ask("PUT", "resume", "");

    sink.awaitFailure("the index has records that Kafka has lost");
  }

  @Test
  void aReplayHidesNoTailThatKafkaLostAndWroteAgain() throws Exception {
    sink.send(0, 10, "first");
    long syncedBytes = Files.size(sink.kafka.logOf(FIRST_PARTITION));
    sink.send(0, 5, "lost");
    sink.start();
    sink.awaitRightIndex();
    sink.stop();
    Sink.await(() -> assertThat(sink.copiedOffset()).isEqualTo(15));

    sink.kafka.killBroker();
    try (var log = FileChannel.open(sink.kafka.logOf(FIRST_PARTITION), StandardOpenOption.WRITE)) {
      log.truncate(syncedBytes);
    }
    sink.kafka.startBroker();
    sink.send(10, 20, "other listings");
    sink.followManual("Starting over");

    sink.awaitFailure("went back from offset 15 to 10");
  }

  @Test
  void aLostTailStopsTheTaskThoughItsOffsetsWereNeverCommitted() throws Exception {
    sink.send(0, 10, "first");
    long syncedBytes = Files.size(sink.kafka.logOf(FIRST_PARTITION));
    sink.start();
    sink.awaitRightIndex();
    sink.stop();

    // A refused dead letter stops the task between its write and its commit.
    sink.setForTopic(DEAD_LETTERS.topic(), "max.message.bytes", "100");
    sink.send(List.of(new ProducerRecord<>(TOPIC, "a0", "{\"price\":\"free\"}")));
    sink.send(0, 5, "lost");
    sink.ask("PUT", "resume", "");
    sink.awaitFailure("max.request.size");
    assertThat(sink.indexedTitles()).isEqualTo(sink.titles);
    assertThat(sink.committed().get(FIRST_PARTITION).offset()).isEqualTo(10);
    sink.ask("PUT", "stop", "");

    sink.kafka.killBroker();
    try (var log = FileChannel.open(sink.kafka.logOf(FIRST_PARTITION), StandardOpenOption.WRITE)) {
      log.truncate(syncedBytes);
    }
    sink.kafka.startBroker();
    sink.send(10, 20, "other listings");
    sink.ask("PUT", "resume", "");

    sink.awaitFailure("went back from offset 16 to 10");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10})
  void soDoesOneThatIsLostWithEveryCommitThatNamesIt(int others) throws Exception {
    sink.send(0, 10, "first");
    sink.start();
    sink.awaitRightIndex();
    sink.stop();
    Map<Path, Long> syncedBytes = new HashMap<>();
    for (String topic :
        List.of(TOPIC, "__consumer_offsets", "connect-tessera-tessera-checkpoints")) {
      Path log = sink.kafka.logOf(new TopicPartition(topic, 0));
      syncedBytes.put(log, Files.size(log));
    }
    sink.send(0, 5, "lost");
    sink.ask("PUT", "resume", "");
    sink.awaitRightIndex();

    sink.kafka.killWorker();
    sink.kafka.killBroker();
    for (Map.Entry<Path, Long> synced : syncedBytes.entrySet()) {
      try (var log = FileChannel.open(synced.getKey(), StandardOpenOption.WRITE)) {
        log.truncate(synced.getValue());
      }
    }
    sink.kafka.startBroker();
    sink.send(10, 10 + others, "other listings");
    sink.kafka.startWorker();
    sink.kafka.awaitWorker();

    sink.awaitFailure("went back from offset 15 to 10");
  }

  @Test
  void neitherAFilteredPatchNorATransactionIsTakenForACompactedPatch() throws Exception {
    sink.send(0, 1, "first");
    sink.start();
    sink.awaitRightIndex();

    sink.stop();
    sink.setForTopic(TOPIC, "cleanup.policy", "compact");
    sink.ask(
        "PATCH",
        "config",
        """
        {"operation": "patch",
         "transforms": "f", "transforms.f.predicate": "p", "predicates": "p",
         "transforms.f.type": "org.apache.kafka.connect.transforms.Filter",
         "predicates.p.type": "org.apache.kafka.connect.transforms.predicates.RecordIsTombstone"}""");
    for (String title : List.of("patched", "patched again")) {
      sink.send(1, 3, null);
      sink.send(0, 1, title);
    }
    sink.ask("PUT", "resume", "");
    sink.awaitRightIndex();

    sink.transact("a0", "committed", true);
    Sink.await(() -> assertThat(sink.copiedOffset()).as("past the marker").isEqualTo(9));
    sink.transact("a0", "aborted", false);
    Sink.await(() -> assertThat(sink.copiedOffset()).as("past the marker").isEqualTo(11));
    sink.awaitRightIndex();
  }

  @Test
  void aFastClockIsToldFromAnOffsetThatWasUsedAgain() throws Exception {
    long nowMillis = System.currentTimeMillis();
    sink.send(0, 3, "left out", _ -> nowMillis);
    sink.send(0, 3, "last", _ -> nowMillis - 60_000);
    // The index as an earlier reading left it. Kafka now has another record at a2's offset.
    var id = sink.admin.describeTopics(List.of(TOPIC)).allTopicNames().get().get(TOPIC).topicId();
    long log = (id.getMostSignificantBits() ^ id.getLeastSignificantBits()) >>> 16;
    try (Tessera client = sink.connect()) {
      for (int i = 0; i < 3; i++) {
        long time = nowMillis - (i < 2 ? 60_000 : 60_001);
        var origin =
            Json.object()
                .put("log", log)
                .put("offset", 3 + i)
                .put("time", time)
                .put("read", time)
                .put("overrides", true);
        client.write(
            List.of(
                Operation.put(Map.of("id", "a" + i, "title", "last"))
                    .version(time * 1_000_000)
                    .withOrigin(origin)));
      }
    }
    sink.start();

    sink.awaitFailure("later offset 5,");
    assertThat(sink.indexedTitles()).isEqualTo(sink.titles);
  }

  @Test
  void aPatchThatIsCompactedUnreadStopsTheTask() throws Exception {
    sink.send(0, 1, "first");
    sink.start();
    sink.awaitRightIndex();

    sink.stop();
    sink.set("operation", "patch");
    sink.setForTopic(TOPIC, "cleanup.policy", "compact");
    sink.setForTopic(TOPIC, "segment.ms", "100");
    sink.setForTopic(TOPIC, "min.cleanable.dirty.ratio", "0");
    sink.send(0, 1, "patched");
    Sink.await(
        () -> {
          sink.send(List.of(new ProducerRecord<>(TOPIC, "a0", "{\"stock\":1}")));
          assertThat(sink.read(FIRST_PARTITION)).noneMatch(it -> it.value().contains("patched"));
        });
    sink.ask("PUT", "resume", "");
    sink.awaitFailure("min.compaction.lag.ms");
  }

  @Test
  void nothingIsLostWhenTheCheckpointIsOverwritten() throws Exception {
    long nowMillis = System.currentTimeMillis();
    sink.send(0, 1, "first", _ -> nowMillis);
    sink.start();
    sink.awaitRightIndex();

    sink.stop();
    sink.send(0, 1, "stale for an old worker");
    sink.moveFirstPartitionTo(2);
    sink.ask("PUT", "resume", "");
    sink.awaitRightIndex();

    sink.stop();
    Sink.await(() -> assertThat(sink.copiedOffset()).isEqualTo(2));
    sink.expireBefore(2);
    sink.send(0, 1, "with an older timestamp", _ -> nowMillis - 3_600_000);
    sink.followManual("Starting over");
    sink.awaitRightIndex();
  }

  @Test
  void aTopicOfOlderTimestampsReplacesOneWhileTheWorkerIsDown() throws Exception {
    long nowMillis = System.currentTimeMillis();
    sink.send(0, 1, "first", _ -> nowMillis);
    sink.start();
    sink.awaitRightIndex();

    sink.kafka.killWorker();
    sink.replaceTopic(1);
    Sink.await(() -> assertThat(sink.committed()).isEmpty());
    sink.send(0, 2, "last", _ -> nowMillis - 3_600_000);
    sink.kafka.startWorker();
    sink.awaitRightIndex();
  }

  @Test
  void aPatternMayMatchTheCheckpointsAndALaterVersionFieldNeedsABase() throws Exception {
    sink.start();
    sink.stop();
    sink.ask("PATCH", "config", "{\"topics\": null, \"topics.regex\": \"listings|.*checkpoints\"}");
    sink.ask("PUT", "resume", "");
    for (String title : List.of("first", "second")) {
      sink.send(0, 1, title);
      sink.awaitRightIndex();
    }
    sink.stop();
    assertThat(sink.read(DEAD_LETTERS)).isEmpty();

    sink.set("version.field", "rev");
    sink.send(List.of(new ProducerRecord<>(TOPIC, "a0", "{\"title\":\"last\",\"rev\":1}")));
    sink.titles.put("a0", "last");
    sink.ask("PUT", "resume", "");
    sink.awaitFailure("Set version.base to 4000000000000000000");
    sink.set("version.base", "4000000000000000000");
    sink.awaitRightIndex();
  }
}
