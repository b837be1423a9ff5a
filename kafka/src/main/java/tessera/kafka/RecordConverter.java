package tessera.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32C;
import org.apache.kafka.connect.data.Field;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.header.Header;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;
import tessera.client.Operation;
import tessera.kafka.Checkpoint.Layout;
import tessera.kafka.Checkpoint.Move;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.node.ObjectNode;

/** Turns records into operations, each with a version and an origin. It keeps no state. */
final class RecordConverter {
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .addModule(new SimpleModule().addSerializer(Struct.class, new StructSerializer()))
          .build();

  /** A later timestamp is in another unit, and counts as none. */
  static final long LATEST_MILLIS = Instant.parse("2200-01-01T00:00:00Z").toEpochMilli();

  private final SinkConfig config;

  RecordConverter(SinkConfig config) {
    this.config = config;
  }

  /** Throws a {@link DataException} that says what is wrong with a bad record. */
  Operation convert(Reading reading) {
    SinkRecord record = reading.record();
    try {
      String id = text(record.key(), "the key");
      ObjectNode listing = record.value() == null ? null : listing(id, record.value());
      String field = config.versionField();
      long own = field == null ? defaultVersion(record) : version(field, record, listing);
      long version = Math.addExact(config.versionBase(), own);
      Operation plain = operation(id, listing);
      Operation versioned =
          config.orEqual() ? plain.versionOrEqual(version) : plain.version(version);
      ObjectNode origin = origin(reading, plain);
      if (reading.isInherited()) {
        origin.put("formerly", field == null ? formerDefault(record) : version);
      }
      return versioned.withOrigin(origin);
    } catch (JacksonException | IllegalArgumentException | ArithmeticException bad) {
      throw new DataException(bad.getMessage(), bad);
    }
  }

  /** It is no lower than the offset, which 0.4.0 wrote. */
  private static long defaultVersion(SinkRecord record) {
    return Math.max(record.originalKafkaOffset(), TimeUnit.MILLISECONDS.toNanos(millisOf(record)));
  }

  /** The base may have been raised since, so only a backfill, which must be equal, adds it. */
  private long formerDefault(SinkRecord record) {
    return record.originalKafkaOffset() + (config.orEqual() ? config.versionBase() : 0);
  }

  private static long millisOf(SinkRecord record) {
    return timeOf(record.timestamp());
  }

  /** What an origin has of a record's timestamp. */
  static long timeOf(@Nullable Long timestamp) {
    return timestamp == null || timestamp < 0 || timestamp > LATEST_MILLIS ? 0 : timestamp;
  }

  private ObjectNode origin(Reading reading, Operation plain) {
    SinkRecord record = reading.record();
    Layout layout = reading.checkpoint().layout();
    ObjectNode origin =
        JSON.createObjectNode()
            .put("log", layout.logOf(record.originalKafkaPartition()))
            .put("offset", record.originalKafkaOffset())
            .put("time", millisOf(record))
            .put("epoch", layout.epoch())
            .put("read", reading.atMillis());
    if (reading.hasFastClock()) {
      origin.put("ahead", true);
    }
    for (Move move : reading.checkpoint().moves()) {
      if (record.originalKafkaOffset() >= move.offset()) {
        origin
            .withArrayProperty("after")
            .addArray()
            .add(move.from().epoch())
            .add(move.readByMillis());
      }
    }
    if (config.versionField() == null) {
      return origin.put("overrides", true);
    }
    var checksum = new CRC32C();
    checksum.update(plain.toString().getBytes(UTF_8));
    return origin.put("checksum", checksum.getValue());
  }

  private Operation operation(String id, @Nullable ObjectNode listing) {
    if (listing == null) {
      return Operation.delete(id);
    }
    return config.patches() ? Operation.patch(id, listing) : Operation.put(listing);
  }

  private ObjectNode listing(String id, Object value) {
    JsonNode json =
        value instanceof String || value instanceof byte[]
            ? JSON.readTree(text(value, "the value"))
            : JSON.valueToTree(value);
    if (!(json instanceof ObjectNode listing)) {
      throw new DataException("the value must be a JSON object, a map or a struct");
    }
    if (listing.hasNonNull("id") && !listing.get("id").asString("").equals(id)) {
      throw new DataException("the value's id must agree with the key");
    }
    if (config.patches() && value instanceof Struct) {
      // A struct cannot leave a field out, so its null does not ask for a removal.
      listing.removeNulls();
    }
    return listing.put("id", id);
  }

  /** A delete without one would, when delivered again, remove a listing that was put since. */
  private static long version(String name, SinkRecord record, @Nullable ObjectNode listing) {
    Header header = record.headers().lastWithName(name);
    String digits = "";
    if (listing != null && listing.hasNonNull(name)) {
      digits = listing.get(name).asString("");
    } else if (header != null) {
      digits = text(header.value(), "the header " + name);
    }
    if (digits.isEmpty() || !digits.chars().allMatch(c -> c >= '0' && c <= '9')) {
      throw new DataException(
          "the field or header " + name + " must have the version, an integer from 0 up");
    }
    return Long.parseLong(digits);
  }

  private static String text(@Nullable Object value, String what) {
    if (value instanceof byte[] bytes) {
      try {
        return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
      } catch (CharacterCodingException malformed) {
        throw new DataException(what + " is not valid UTF-8", malformed);
      }
    }
    if (value instanceof String
        || value instanceof Long
        || value instanceof Integer
        || value instanceof Short
        || value instanceof Byte) {
      return value.toString();
    }
    throw new DataException(what + " must be a string or an integer");
  }

  private static final class StructSerializer extends ValueSerializer<Struct> {
    @Override
    public void serialize(Struct struct, JsonGenerator out, SerializationContext context) {
      out.writeStartObject();
      for (Field field : struct.schema().fields()) {
        // A column that was set to null must not read as its default.
        context.defaultSerializeProperty(field.name(), struct.getWithoutDefault(field.name()), out);
      }
      out.writeEndObject();
    }
  }
}
