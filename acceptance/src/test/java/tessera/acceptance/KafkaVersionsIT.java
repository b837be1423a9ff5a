package tessera.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;
import static tessera.acceptance.Launcher.tessera;
import static tessera.acceptance.Sink.DEAD_LETTERS;
import static tessera.acceptance.Sink.FIRST_PARTITION;
import static tessera.acceptance.Sink.TOPIC;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.client.Operation;
import tessera.client.Tessera;

/** The manual's sink, with versions that the producers give. */
@Timeout(600)
class KafkaVersionsIT {
  @TempDir(cleanup = ON_SUCCESS)
  Path directory;

  private Testbed bed;
  private Sink sink;

  @AfterEach
  void stopServers() throws Exception {
    IOUtils.close(() -> bed.close(), () -> sink.close());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void theLastOfEqualVersionsWins(int partitions) throws Exception {
    startStopped(partitions, Map.of());
    sink.ask("PUT", "resume", "");
    sendFirstOfEachPair("");
    sendSecondOfEachPair("");
    sendFirstOfEachPair(" across a restart");
    sink.awaitRightIndex();

    sink.kafka.killWorker();
    sendSecondOfEachPair(" across a restart");
    sink.kafka.startWorker();
    sink.awaitRightIndex();
    assertThat(sink.read(DEAD_LETTERS)).isEmpty();

    sink.send(
        List.of(record("replaced", 4, "late"), record("replaced across a restart", 6, "next")));
    sink.titles.put("replaced across a restart", "next");
    sink.awaitRightIndex();
  }

  @Test
  void recordsThatComeAgainUndoNoWriteWithoutAVersion() throws Exception {
    startStopped(1, Map.of());
    var records = List.of(record("a", 1, "old"), record("b", 1, "old"), record("c", 2, "old"));
    sink.send(records);
    sink.titles.putAll(Map.of("a", "old", "b", "old", "c", "old"));
    sink.ask("PUT", "resume", "");
    sink.awaitRightIndex();
    sink.stop();
    try (Tessera client = sink.connect()) {
      client.write(List.of(Operation.delete("a"), Operation.patch("b", Map.of("title", "sold"))));
    }
    sink.titles.remove("a");
    sink.titles.put("b", "sold");

    sink.send(records);
    sink.ask("PUT", "resume", "");

    sink.awaitRightIndex();
    assertThat(sink.read(DEAD_LETTERS)).isEmpty();
  }

  @Test
  void aTombstoneWinsATieWithAPutThatNoCheckpointKnows() throws Exception {
    startStopped(1, Map.of());
    try (Tessera client = sink.connect()) {
      client.write(List.of(Operation.put(Map.of("id", "a", "title", "old")).version(7)));
      client.write(List.of(Operation.delete("b").version(7), Operation.delete("c").version(7)));
    }
    sink.send(
        List.of(
            record("a", 7, null),
            record("b", 7, "tied"),
            record("c", 6, "late"),
            record("c", 7, null)));
    sink.ask("PUT", "resume", "");

    sink.awaitRightIndex();
    assertThat(sink.read(DEAD_LETTERS)).map(ConsumerRecord::key).containsOnly("b");
  }

  @Test
  void aTombstoneLosesATieWithALaterPutInAnotherPartition() throws Exception {
    startStopped(2, Map.of());
    List<String> ids = IntStream.range(0, 20).mapToObj(i -> "a" + i).toList();
    sink.send(ids.stream().map(id -> record(id, 7, null)).toList());
    sink.send(List.of(record("gone", 7, null)));
    Thread.sleep(1100);
    sink.growTopic(2);
    sink.send(ids.stream().map(id -> record(id, 7, "new")).toList());
    ids.forEach(id -> sink.titles.put(id, "new"));
    // As if the new partition's task had come first.
    try (Tessera client = sink.connect()) {
      for (var moved : sink.read(new TopicPartition(TOPIC, 1))) {
        client.write(List.of(Operation.put(Map.of("id", moved.key(), "title", "new")).version(7)));
      }
      client.write(List.of(Operation.put(Map.of("id", "gone")).version(7)));
    }
    sink.ask("PUT", "resume", "");

    sink.awaitRightIndex();
  }

  @Test
  void aPatchThatFindsNoListingGetsADeadLetter() throws Exception {
    startStopped(1, Map.of("operation", "patch"));
    try (Tessera client = sink.connect()) {
      client.put(Map.of("id", "a"));
      sink.send(
          List.of(
              record("a", 1, "found"),
              record("a", 2, null),
              record("a", 3, "gone"),
              record("b", 2, "tied"),
              record("b", 2, "early")));
      sink.ask("PUT", "resume", "");
      sink.awaitRightIndex();
      assertThat(sink.read(DEAD_LETTERS))
          .map(ConsumerRecord::value)
          .containsOnly(value("gone"), value("tied"), value("early"));

      client.write(List.of(Operation.put(Map.of("id", "b")).version(1)));
      assertThat(sink.indexedTitles()).isEqualTo(Map.of("b", "early"));

      client.write(List.of(Operation.patch("b", Map.of("title", "first")).version(3)));
      String halfTied = "{\"title\":\"second\",\"rev\":3}";
      sink.send(List.of(new ProducerRecord<>(TOPIC, "b", halfTied)));
      sink.titles.put("b", "second");
      sink.awaitRightIndex();
    }
  }

  @Test
  void aPatchThatDoesNotFitItsListingGetsADeadLetter() throws Exception {
    startStopped(1, Map.of("operation", "patch"));
    try (Tessera client = sink.connect()) {
      client.put(Map.of("id", "misfit", "specs", "steel"));
      client.put(Map.of("id", "a"));
    }
    Release.THIS.run("schema", "add", "specs", "--type", "attributes", "--to", bed.addresses()[0]);
    String attribute = "{\"specs.colour\":\"red\",\"rev\":1}";
    sink.send(List.of(new ProducerRecord<>(TOPIC, "misfit", attribute), record("a", 1, "next")));
    sink.ask("PUT", "resume", "");

    Sink.await(() -> assertThat(sink.indexedTitles()).containsEntry("a", "next"));
    Sink.await(
        () -> assertThat(sink.read(DEAD_LETTERS)).map(ConsumerRecord::key).containsOnly("misfit"));
  }

  @Test
  void aVersionThatIsCompactedUnreadPastTheTopicsLagStopsTheTask() throws Exception {
    startStopped(1, Map.of());
    sink.ask("PUT", "resume", "");
    sink.send(List.of(record("a", 1, "first")));
    sink.titles.put("a", "first");
    sink.awaitRightIndex();

    sink.stop();
    sink.setForTopic(TOPIC, "cleanup.policy", "compact");
    sink.setForTopic(TOPIC, "min.compaction.lag.ms", "1000");
    sink.setForTopic(TOPIC, "segment.ms", "100");
    sink.setForTopic(TOPIC, "min.cleanable.dirty.ratio", "0");
    sink.send(List.of(record("a", 5, "highest")));
    Sink.await(
        () -> {
          sink.send(List.of(record("a", 3, "late")));
          assertThat(sink.read(Sink.FIRST_PARTITION)).noneMatch(it -> it.value().contains("high"));
        });
    sink.ask("PUT", "resume", "");
    sink.awaitFailure("min.compaction.lag.ms");
  }

  @Test
  void recordsBelowTheFloorAreCommittedAsTheyAreWorkedOff() throws Exception {
    int count = 300_000;
    startStopped(
        1,
        Map.of(
            "consumer.override.max.poll.records",
            "" + count,
            "consumer.override.max.partition.fetch.bytes",
            "40000000"));
    tessera(0, "set", "--to", bed.addresses()[0], "--version-floor=10", "--force");
    sink.send(
        IntStream.range(0, count).mapToObj(i -> record("a" + i, i == 3 ? 10 : 1, "t")).toList());
    sink.ask("PUT", "resume", "");

    Sink.await(
        () ->
            assertThat(sink.committed().get(FIRST_PARTITION))
                .isNotNull()
                .matches(it -> it.offset() > 3));
    long committed = sink.committed().get(FIRST_PARTITION).offset();
    assertThat(committed).isLessThan(count);
    assertThat(sink.indexedTitles()).containsOnlyKeys("a3");
    assertThat(sink.read(DEAD_LETTERS).stream().map(ConsumerRecord::key).distinct().count())
        .isGreaterThanOrEqualTo(committed - 1);
  }

  private void sendFirstOfEachPair(String suffix) throws Exception {
    sink.send(
        List.of(
            record("changed" + suffix, 5, "old"),
            record("deleted" + suffix, 5, "old"),
            record("replaced" + suffix, 5, null),
            record("late" + suffix, 6, null)));
    sink.titles.putAll(Map.of("changed" + suffix, "old", "deleted" + suffix, "old"));
  }

  private void sendSecondOfEachPair(String suffix) throws Exception {
    sink.send(
        List.of(
            record("changed" + suffix, 5, "new"),
            record("deleted" + suffix, 5, null),
            record("replaced" + suffix, 5, "new"),
            record("replaced" + suffix, 5, "new"),
            record("late" + suffix, 5, "new")));
    sink.titles.putAll(Map.of("changed" + suffix, "new", "replaced" + suffix, "new"));
    sink.titles.remove("deleted" + suffix);
  }

  private void startStopped(int partitions, Map<String, String> settings) throws Exception {
    bed = new Testbed(directory.resolve("tessera"), partitions, 1, Testbed.limits(15, 300, 0));
    sink = new Sink(directory, List.of(bed.addresses()));
    sink.createTopic(1, Map.of());
    sink.start();
    sink.stop();
    sink.set("version.field", "rev");
    for (Map.Entry<String, String> setting : settings.entrySet()) {
      sink.set(setting.getKey(), setting.getValue());
    }
  }

  private static ProducerRecord<String, String> record(String id, long version, String title) {
    var record = new ProducerRecord<>(TOPIC, id, title == null ? null : value(title));
    record.headers().add("rev", Long.toString(version).getBytes(UTF_8));
    return record;
  }

  private static String value(String title) {
    return "{\"title\":\"" + title + "\"}";
  }
}
