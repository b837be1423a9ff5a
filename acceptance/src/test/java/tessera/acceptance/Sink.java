package tessera.acceptance;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import tessera.client.ExportStream;
import tessera.client.Listing;
import tessera.client.Query;
import tessera.client.Tessera;
import tessera.client.TesseraException;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;

/** The manual's sink and its topic, with the title that each listing must end with. */
final class Sink implements AutoCloseable {
  static final String TOPIC = "listings";
  static final TopicPartition FIRST_PARTITION = new TopicPartition(TOPIC, 0);
  static final TopicPartition DEAD_LETTERS = new TopicPartition("listings-rejected", 0);

  private static final Duration PATIENCE = Testbed.PATIENCE.multipliedBy(2);

  final Kafka kafka;
  final Admin admin;
  final Map<String, String> titles = new HashMap<>();
  private final Map<TopicPartition, Long> lastOffsets = new HashMap<>();
  private final HttpClient http = HttpClient.newHttpClient();
  private final Path directory;
  private final List<String> nodes;

  Sink(Path directory, List<String> nodes) throws IOException, InterruptedException {
    this.directory = directory;
    this.nodes = nodes;
    kafka =
        new Kafka(
            directory.resolve("kafka"),
            "auto.create.topics.enable=false\nlog.cleaner.backoff.ms=500",
            "consumer.metadata.max.age.ms=1000");
    admin = Admin.create(kafka.client());
  }

  void start() throws Exception {
    kafka.awaitWorker();
    followManual("Starting a sink");
  }

  void stop() throws Exception {
    awaitTasks("RUNNING");
    ask("PUT", "stop", "");
    await(() -> assertThat(tasks().findValuesAsString("state")).doesNotContain("RUNNING"));
  }

  /** Commits an offset with no metadata, as an operator does, and as 0.4.0's sink did. */
  void moveFirstPartitionTo(long offset) throws Exception {
    ask(
        "PATCH",
        "offsets",
        """
        {"offsets": [{"partition": {"kafka_topic": "%s", "kafka_partition": 0},
                      "offset": {"kafka_offset": %d}}]}"""
            .formatted(TOPIC, offset));
  }

  void followManual(String heading) throws Exception {
    Manual.run(
        "kafka.md",
        heading,
        directory,
        Map.of("CONNECT", kafka.connect(), "NODES", String.join(",", nodes)));
  }

  void createTopic(int partitions, Map<String, String> settings) throws Exception {
    var topic = new NewTopic(TOPIC, partitions, (short) 1).configs(settings);
    var id = admin.createTopics(List.of(topic)).topicId(TOPIC).get();
    await(
        () ->
            assertThat(
                    admin.describeTopics(Set.of(TOPIC)).allTopicNames().get().get(TOPIC).topicId())
                .isEqualTo(id));
  }

  void replaceTopic(int partitions) throws Exception {
    admin.deleteTopics(Set.of(TOPIC)).all().get();
    lastOffsets.clear();
    createTopic(partitions, Map.of());
  }

  void setForTopic(String topic, String setting, String value) throws Exception {
    var change = new AlterConfigOp(new ConfigEntry(setting, value), AlterConfigOp.OpType.SET);
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    admin.incrementalAlterConfigs(Map.of(resource, List.of(change))).all().get();
  }

  void expireBefore(long offset) throws Exception {
    admin.deleteRecords(Map.of(FIRST_PARTITION, RecordsToDelete.beforeOffset(offset))).all().get();
  }

  void growTopic(int partitions) throws Exception {
    admin.createPartitions(Map.of(TOPIC, NewPartitions.increaseTo(partitions))).all().get();
    await(
        () ->
            assertThat(
                    admin
                        .describeTopics(Set.of(TOPIC))
                        .allTopicNames()
                        .get()
                        .get(TOPIC)
                        .partitions())
                .hasSize(partitions));
  }

  /** Gives the listings in a range this title, or deletes them if it is null. */
  void send(int from, int to, String title) throws Exception {
    send(from, to, title, _ -> null);
  }

  void send(int from, int to, String title, IntFunction<Long> timestamps) throws Exception {
    List<ProducerRecord<String, String>> records = new ArrayList<>();
    for (int i = from; i < to; i++) {
      titles.compute("a" + i, (_, _) -> title);
      String value = title == null ? null : Json.object().put("title", title).toString();
      records.add(new ProducerRecord<>(TOPIC, null, timestamps.apply(i), "a" + i, value));
    }
    send(records);
  }

  void send(List<ProducerRecord<String, String>> records) throws Exception {
    Map<String, Object> settings = new HashMap<>(kafka.client());
    // A new partition may refuse the first batch and take the second.
    settings.put("max.in.flight.requests.per.connection", 1);
    try (var producer =
        new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      for (Future<RecordMetadata> sent : records.stream().map(producer::send).toList()) {
        lastOffsets.put(new TopicPartition(TOPIC, sent.get().partition()), sent.get().offset());
      }
    }
  }

  /** Gives a listing a title in a transaction, which is committed or aborted. */
  void transact(String id, String title, boolean commits) throws Exception {
    Map<String, Object> settings = new HashMap<>(kafka.client());
    settings.put("transactional.id", "seller");
    try (var producer =
        new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      producer.initTransactions();
      producer.beginTransaction();
      String value = Json.object().put("title", title).toString();
      producer.send(new ProducerRecord<>(TOPIC, id, value)).get();
      if (commits) {
        producer.commitTransaction();
        titles.put(id, title);
      } else {
        producer.abortTransaction();
      }
    }
  }

  List<ConsumerRecord<String, String>> read(TopicPartition partition) {
    try (var consumer =
        new KafkaConsumer<>(kafka.client(), new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(List.of(partition));
      consumer.seekToBeginning(List.of(partition));
      long end = consumer.endOffsets(List.of(partition)).get(partition);
      List<ConsumerRecord<String, String>> records = new ArrayList<>();
      while (consumer.position(partition) < end) {
        consumer.poll(Duration.ofSeconds(1)).forEach(records::add);
      }
      return records;
    }
  }

  void set(String setting, String value) throws Exception {
    ask("PATCH", "config", Json.object().put(setting, value).toString());
  }

  /** A request to Connect about the connector, which is repeated while the workers rebalance. */
  String ask(String method, String path, String body) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(kafka.connect() + "/connectors/tessera/" + path))
            .header("Content-Type", "application/json")
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .build();
    List<String> answers = new ArrayList<>();
    await(
        () -> {
          HttpResponse<String> answer = http.send(request, HttpResponse.BodyHandlers.ofString());
          assertThat(answer.statusCode()).as(answer.body()).isLessThan(300);
          answers.add(answer.body());
        });
    return answers.getFirst();
  }

  Map<TopicPartition, OffsetAndMetadata> committed() throws Exception {
    return admin.listConsumerGroupOffsets("connect-tessera").partitionsToOffsetAndMetadata().get();
  }

  /** Where the newest copy of a checkpoint stands. */
  long copiedOffset() {
    String copy =
        read(new TopicPartition("connect-tessera-tessera-checkpoints", 0)).getLast().value();
    JsonNode checkpoint = Json.parse(copy.substring(copy.indexOf('[')));
    JsonNode positions = checkpoint.get(checkpoint.size() - 1);
    return positions.get(positions.size() - 1).get(0).asLong();
  }

  void awaitTasks(String state) throws Exception {
    await(() -> assertThat(tasks().findValuesAsString("state")).containsOnly(state));
  }

  void awaitFailure(String words) throws Exception {
    await(() -> assertThat(tasks().findValuesAsString("trace")).anyMatch(it -> it.contains(words)));
  }

  /** Waits until all is committed, no task has failed, and the index is equal to the topic. */
  void awaitRightIndex() throws Exception {
    await(
        () -> {
          Map<TopicPartition, OffsetAndMetadata> committed = committed();
          lastOffsets.forEach(
              (partition, last) ->
                  assertThat(committed.get(partition))
                      .isNotNull()
                      .matches(it -> it.offset() > last));
          assertThat(indexedTitles()).isEqualTo(titles);
          assertThat(tasks().findValuesAsString("state")).containsOnly("RUNNING");
        });
  }

  Map<String, String> indexedTitles() {
    try (Tessera client = connect();
        ExportStream export = client.export(Query.all().fresh())) {
      return export.stream().collect(toMap(Listing::id, each -> each.string("title").orElse("")));
    }
  }

  Tessera connect() {
    return Tessera.connect(nodes.toArray(String[]::new));
  }

  @Override
  public void close() {
    http.close();
    admin.close(Duration.ZERO);
    kafka.close();
  }

  static void await(Eventually.Assertions assertions) throws Exception {
    Eventually.holds(
        PATIENCE,
        () -> {
          try {
            assertions.check();
          } catch (TesseraException | ExecutionException | IOException notYet) {
            throw new AssertionError(notYet);
          }
        });
  }

  private JsonNode tasks() throws Exception {
    return Json.parse(ask("GET", "status", "")).path("tasks");
  }
}
