package tessera.acceptance;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;
import static tessera.acceptance.Testbed.PATIENCE;

import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.bench.cluster.Await;
import tessera.client.ExportStream;
import tessera.client.Listing;
import tessera.client.Query;
import tessera.client.Tessera;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;

/** The manual's sink, on a real broker and worker. */
@Timeout(600)
class KafkaIT {
  private static final String TOPIC = "listings";
  private static final int IDS = 20_000;
  private static final int RECORDS_EACH_PHASE = Integer.getInteger("records", 40_000);

  private final Random random = new Random(1);
  private final Map<String, String> expected = new HashMap<>();
  private final Set<String> badValues = new HashSet<>();
  private final Map<TopicPartition, Long> lastOffsets = new ConcurrentHashMap<>();
  private long produced;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void theIndexEndsEqualToTheTopicThoughTheWorkerAndThePrimaryAreKilled(
      int partitions, @TempDir(cleanup = ON_SUCCESS) Path directory) throws Exception {
    try (Kafka kafka = new Kafka(directory.resolve("kafka"));
        Testbed bed =
            new Testbed(directory.resolve("tessera"), partitions, 2, Testbed.limits(15, 300, 0));
        Admin admin = Admin.create(kafka.client());
        Tessera tessera = Tessera.connect(bed.addresses())) {
      startSink(kafka, admin, bed, directory);

      // The worker dies with records that no primary has acknowledged.
      String primary = bed.primary();
      Await.until("a first batch", PATIENCE, () -> tessera.snapshot() > 0);
      bed.pause(primary);
      produce(kafka);
      kafka.killWorker();
      bed.kill(primary);
      kafka.startWorker();
      bed.cluster.node(primary).start();
      Await.until(
          "all standbys",
          PATIENCE,
          () -> bed.driver.nodesWithRole("standby").size() == (partitions == 1 ? 2 : 8));
      Await.until("the sink to catch up", PATIENCE, () -> isAllCommitted(admin));

      // This worker outlives its primary.
      primary = bed.primary();
      bed.pause(primary);
      produce(kafka);
      bed.kill(primary);
      Await.until("the sink to catch up", PATIENCE, () -> isAllCommitted(admin));

      assertEqualToTheTopic(tessera, kafka);
    }
  }

  /** A measurement: {@code -Drecords=3000000 -Dit.test='KafkaIT#aBacklog*'}. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  @EnabledIfSystemProperty(named = "records", matches = ".+")
  void aBacklogIsWorkedOff(int partitions, @TempDir(cleanup = ON_SUCCESS) Path directory)
      throws Exception {
    try (Kafka kafka = new Kafka(directory.resolve("kafka"));
        Testbed bed =
            new Testbed(directory.resolve("tessera"), partitions, 1, Testbed.limits(15, 300, 0));
        Admin admin = Admin.create(kafka.client());
        Tessera tessera = Tessera.connect(bed.addresses())) {
      startSink(kafka, admin, bed, directory);
      long startNanos = System.nanoTime();
      Await.until("the sink to catch up", Duration.ofMinutes(5), () -> isAllCommitted(admin));
      System.out.printf(
          "%d partitions: %.0f records/s%n",
          partitions, RECORDS_EACH_PHASE * 1e9 / (System.nanoTime() - startNanos));
      assertEqualToTheTopic(tessera, kafka);
    }
  }

  private void startSink(Kafka kafka, Admin admin, Testbed bed, Path directory) throws Exception {
    admin.createTopics(List.of(new NewTopic(TOPIC, 4, (short) 1))).all().get();
    produce(kafka);
    produceAndAbort(kafka);
    kafka.awaitWorker();
    Manual.run(
        "kafka.md",
        "Starting a sink",
        directory,
        Map.of("CONNECT", kafka.connect(), "NODES", String.join(",", bed.addresses())));
  }

  private void assertEqualToTheTopic(Tessera tessera, Kafka kafka) {
    try (ExportStream export = tessera.export(Query.all().fresh())) {
      Map<String, JsonNode> found =
          export.stream().collect(toMap(Listing::id, each -> Json.parse(each.toString())));
      assertThat(found.keySet()).isEqualTo(expected.keySet());
      found.forEach(
          (id, listing) ->
              assertThat(listing).isEqualTo(Json.parse(expected.get(id)).asObject().put("id", id)));
    }
    assertThat(deadLetters(kafka)).isNotEmpty().isEqualTo(badValues);
  }

  private void produce(Kafka kafka) {
    try (var producer =
        new KafkaProducer<>(kafka.client(), new StringSerializer(), new StringSerializer())) {
      for (int i = 0; i < RECORDS_EACH_PHASE; i++) {
        String id = "k" + (int) (IDS * Math.pow(random.nextDouble(), 3));
        var _ =
            producer.send(
                new ProducerRecord<>(TOPIC, id, nextValue(id)),
                (at, _) -> lastOffsets.put(new TopicPartition(TOPIC, at.partition()), at.offset()));
      }
    }
  }

  private String nextValue(String id) {
    int kind = random.nextInt(1000);
    if (kind < 100) {
      expected.remove(id);
      return null;
    }
    String price = kind == 100 ? "\"free\"" : kind == 101 ? "no JSON" : kind + ".50";
    String value = "{\"title\": \"Théière %d\",\n\"price\": %s}".formatted(produced++, price);
    if (kind <= 101) {
      badValues.add(value);
    } else {
      expected.put(id, value);
    }
    return value;
  }

  private static void produceAndAbort(Kafka kafka) throws Exception {
    Map<String, Object> settings = new HashMap<>(kafka.client());
    settings.put("transactional.id", "aborts");
    try (var producer =
        new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>(TOPIC, "aborted", "{}")).get();
      producer.abortTransaction();
    }
  }

  private boolean isAllCommitted(Admin admin) {
    Map<TopicPartition, OffsetAndMetadata> committed =
        admin
            .listConsumerGroupOffsets("connect-tessera")
            .partitionsToOffsetAndMetadata()
            .toCompletionStage()
            .toCompletableFuture()
            .join();
    return lastOffsets.entrySet().stream()
        .allMatch(
            last ->
                committed.get(last.getKey()) != null
                    && committed.get(last.getKey()).offset() > last.getValue());
  }

  private static Set<String> deadLetters(Kafka kafka) {
    var partition = new TopicPartition("listings-rejected", 0);
    try (var consumer =
        new KafkaConsumer<>(kafka.client(), new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(List.of(partition));
      consumer.seekToBeginning(List.of(partition));
      long end = consumer.endOffsets(List.of(partition)).get(partition);
      Set<String> values = new HashSet<>();
      while (consumer.position(partition) < end) {
        consumer.poll(Duration.ofSeconds(1)).forEach(record -> values.add(record.value()));
      }
      return values;
    }
  }
}
