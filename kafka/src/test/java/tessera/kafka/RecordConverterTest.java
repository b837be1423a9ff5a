package tessera.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.time.Instant;
import java.util.Date;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.connect.data.Decimal;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.data.Timestamp;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RecordConverterTest {
  @Test
  void jsonKeepsItsDigitsAndNullDeletes() {
    byte[] json = "{\"price\":19.90,\"n\":0.1234567890123456789012}".getBytes(UTF_8);
    assertThat(line(record(12L, json), Map.of()))
        .isEqualTo("{'put':{'price':19.90,'n':0.1234567890123456789012,'id':'12'},'version':7}");
    assertThat(line(record("a", null), Map.of())).isEqualTo("{'delete':{'id':'a'},'version':7}");
  }

  @Test
  void aStructKeepsItsDecimalsAndTimesAndItsUnsetFieldsEraseNothing() {
    Schema schema =
        SchemaBuilder.struct()
            .field("price", Decimal.schema(2))
            .field("created", Timestamp.SCHEMA)
            .field("stock", SchemaBuilder.int32().optional().defaultValue(5).build())
            .build();
    Struct value =
        new Struct(schema)
            .put("price", new BigDecimal("19.90"))
            .put("created", Date.from(Instant.parse("2026-01-02T03:04:05.678Z")));
    assertThat(line(record("a", value), Map.of("operation", "patch", "version.or.equal", "true")))
        .isEqualTo(
            "{'patch':{'id':'a','price':19.90,'created':'2026-01-02T03:04:05.678Z'},'version':7,'or_equal':true}");
    assertThat(line(record("a", value), Map.of())).contains("'stock':null");
    assertThat(line(record("a", "{\"stock\":null}"), Map.of("operation", "patch")))
        .contains("'stock':null");
  }

  @Test
  void aNamedVersionComesFromTheValueOrAHeaderAndADeleteNeedsOne() {
    Map<String, String> named = Map.of("version.field", "rev");
    assertThat(line(record("a", Map.of("rev", 3)), named)).endsWith("'version':3}");
    SinkRecord delete = record("a", null);
    assertThatThrownBy(() -> line(delete, named)).isInstanceOf(DataException.class);
    delete.headers().addString("rev", "4");
    assertThat(line(delete, named)).isEqualTo("{'delete':{'id':'a'},'version':4}");
    assertThat(line(delete, Map.of("version.field", "rev", "version.base", "100")))
        .endsWith("'version':104}");
  }

  static Stream<SinkRecord> badRecords() {
    return Stream.of(
        record(null, "{\"id\":\"a\"}"),
        record(1.5, "{}"),
        record(new byte[] {(byte) 0xFF}, null),
        record("a", "{\"id\":\"b\"}"),
        record("a", "{\"id\":[]}"),
        record("a", "{\"x\":1,\"x\":2}"),
        record("a", "{\"x\":1e99999999999}"),
        record("a", "{} {}"),
        record("a", "null"),
        record("a", ""),
        record("a", List.of()));
  }

  @ParameterizedTest
  @MethodSource("badRecords")
  void aBadRecordBecomesNoOperation(SinkRecord record) {
    assertThatThrownBy(() -> line(record, Map.of())).isInstanceOf(DataException.class);
  }

  private static SinkRecord record(Object key, Object value) {
    return new SinkRecord("listings", 0, null, key, null, value, 7);
  }

  /** Without its origin. */
  private static String line(SinkRecord record, Map<String, String> settings) {
    Map<String, String> all = new HashMap<>(settings);
    all.put("tessera.addresses", "127.0.0.1:7400");
    var layout = new Checkpoint.Layout(Uuid.ZERO_UUID.toString(), 1);
    var first = new Checkpoint.Position(0, 0, 0, "token");
    var checkpoint = new Checkpoint(layout, List.of(), 0, first);
    return new RecordConverter(new SinkConfig(all))
        .convert(new Reading(record, checkpoint, 0))
        .toString()
        .replaceFirst(",\"origin\":\\{.*?}", "")
        .replace('"', '\'');
  }
}
