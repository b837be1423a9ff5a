import com.fasterxml.jackson.databind.*;
import com.fasterxml.jackson.databind.node.*;
import java.io.*;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.*;
import org.apache.kafka.common.serialization.*;

/** Kafka's own clients, driven by one JSON command on each line. */
public class KafkaTool {
  static final ObjectMapper JSON = new ObjectMapper();
  static Map<String, Object> base;
  static Admin admin;
  static KafkaProducer<byte[], byte[]> producer;

  public static void main(String[] args) throws Exception {
    base = Map.of("bootstrap.servers", args[0], "max.request.size", 20_000_000, "linger.ms", 5, "metadata.max.age.ms", 500,
        "max.in.flight.requests.per.connection", 1);
    admin = Admin.create(base);
    producer = new KafkaProducer<>(base, new ByteArraySerializer(), new ByteArraySerializer());
    var in = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    var out = new PrintStream(System.out, true, StandardCharsets.UTF_8);
    for (String line; (line = in.readLine()) != null; ) {
      try {
        out.println(JSON.writeValueAsString(Collections.singletonMap("ok", run(JSON.readTree(line)))));
      } catch (Exception e) {
        out.println(JSON.writeValueAsString(Map.of("error", e.toString())));
      }
    }
    System.exit(0);
  }

  static byte[] bytes(JsonNode n) {
    return n == null || n.isNull() ? null : n.asText().getBytes(StandardCharsets.UTF_8);
  }

  static String text(byte[] b) {
    return b == null ? null : new String(b, StandardCharsets.UTF_8);
  }

  static long offsetAt(Map<TopicPartition, OffsetSpec> place, IsolationLevel isolation) throws Exception {
    return admin.listOffsets(place, new ListOffsetsOptions(isolation)).all().get().values().iterator().next().offset();
  }

  static Object run(JsonNode c) throws Exception {
    String topic = c.path("topic").asText();
    switch (c.get("do").asText()) {
      case "create" -> {
        Map<String, String> config = new HashMap<>();
        c.path("config").properties().forEach(e -> config.put(e.getKey(), e.getValue().asText()));
        admin.createTopics(List.of(new NewTopic(topic, c.get("partitions").asInt(), (short) 1).configs(config))).all().get();
      }
      case "delete" -> {
        producer.close();
        admin.deleteTopics(List.of(topic)).all().get();
        producer = new KafkaProducer<>(base, new ByteArraySerializer(), new ByteArraySerializer());
      }
      case "set" -> admin.incrementalAlterConfigs(Map.of(new org.apache.kafka.common.config.ConfigResource(org.apache.kafka.common.config.ConfigResource.Type.TOPIC, topic),
          List.of(new AlterConfigOp(new ConfigEntry(c.get("name").asText(), c.get("value").asText()), AlterConfigOp.OpType.SET)))).all().get();
      case "offsets" -> {
        Map<String, Object> all = new TreeMap<>();
        admin.listConsumerGroupOffsets(c.get("group").asText()).partitionsToOffsetAndMetadata().get().forEach((p, o) -> all.put(p.toString(), List.of(o.offset(), o.metadata())));
        return all;
      }
      case "grow" -> admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(c.get("partitions").asInt()))).all().get();
      case "send" -> {
        List<Future<RecordMetadata>> sent = new ArrayList<>();
        for (JsonNode r : c.get("records")) {
          var record = new ProducerRecord<>(topic, (Integer) null, c.has("skew") ? (Long) (System.currentTimeMillis() + c.get("skew").asLong()) : null, bytes(r.get(0)), bytes(r.get(1)));
          r.path(2).properties().forEach(h -> record.headers().add(h.getKey(), bytes(h.getValue())));
          sent.add(producer.send(record));
        }
        List<long[]> at = new ArrayList<>();
        for (var each : sent) at.add(new long[] {each.get().partition(), each.get().offset()});
        return at;
      }
      case "transact" -> {
        Map<String, Object> settings = new HashMap<>(base);
        settings.put("transactional.id", "tool");
        try (var once = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
          once.initTransactions();
          once.beginTransaction();
          for (JsonNode r : c.get("records")) once.send(new ProducerRecord<>(topic, bytes(r.get(0)), bytes(r.get(1))));
          once.commitTransaction();
          // The marker is written after the answer. If it came last, the sink's lag would stay at 1.
          for (var p : once.partitionsFor(topic)) {
            var end = Map.of(new TopicPartition(topic, p.partition()), OffsetSpec.latest());
            while (offsetAt(end, IsolationLevel.READ_COMMITTED) < offsetAt(end, IsolationLevel.READ_UNCOMMITTED)) Thread.sleep(20);
          }
        }
      }
      case "lag" -> {
        var committed = admin.listConsumerGroupOffsets(c.get("group").asText()).partitionsToOffsetAndMetadata().get();
        Map<TopicPartition, OffsetSpec> ask = new HashMap<>();
        admin.describeTopics(List.of(topic)).allTopicNames().get().get(topic).partitions()
            .forEach(p -> ask.put(new TopicPartition(topic, p.partition()), OffsetSpec.latest()));
        long lag = 0;
        for (var end : admin.listOffsets(ask).all().get().entrySet()) {
          var at = committed.get(end.getKey());
          lag += Math.abs(end.getValue().offset() - (at == null ? 0 : at.offset()));
        }
        return lag;
      }
      case "read" -> {
        List<Object> all = new ArrayList<>();
        try (var consumer = new KafkaConsumer<>(base, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
          var parts = consumer.partitionsFor(topic).stream().map(p -> new TopicPartition(topic, p.partition())).toList();
          consumer.assign(parts);
          consumer.seekToBeginning(parts);
          var ends = consumer.endOffsets(parts);
          while (parts.stream().anyMatch(p -> consumer.position(p) < ends.get(p))) {
            for (var r : consumer.poll(Duration.ofMillis(300))) {
              var why = r.headers().lastHeader("__connect.errors.exception.message");
              all.add(Arrays.asList(text(r.key()), text(r.value()), why == null ? null : text(why.value()), r.partition(), r.offset()));
            }
          }
        }
        return all;
      }
      default -> throw new IllegalArgumentException("unknown command");
    }
    return null;
  }
}
