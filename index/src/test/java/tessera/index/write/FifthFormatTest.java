package tessera.index.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.index.listing.Operation;
import tessera.index.listing.OperationReader;
import tessera.index.schema.Schema;

/** Nodes of 0.5.0 read what a newer primary writes, until the cluster's formats have risen. */
class FifthFormatTest {
  private static final Schema SCHEMA =
      Schema.parse(
          """
          {"fields": {
             "title": {"type": "text", "headline": true},
             "brand": {"type": "keyword", "headline": true},
             "price": {"type": "decimal", "places": 2},
             "popularity": {"type": "number"}},
           "rank": "popularity",
           "analysis": 5}
          """);

  private final Random random = new Random(1);

  /** The checksums are from this test, run on the jars of 0.5.0. */
  @ParameterizedTest
  @CsvSource({"1, 1968765230", "300, 2829738392", "40000, 3603395387"})
  void itsBytesAreThoseThatTheReleaseWrote(int size, long expected) {
    List<Document> documents =
        IntStream.range(0, size)
            .mapToObj(id -> OperationReader.parse(put(id).getBytes(UTF_8), SCHEMA).getFirst())
            .map(put -> Document.of(((Operation.Put) put).listing(), SCHEMA))
            .toList();
    CRC32 checksum = new CRC32();

    checksum.update(SegmentBuilder.build(documents, SCHEMA, 5));

    assertThat(checksum.getValue()).isEqualTo(expected);
  }

  private String put(int id) {
    return "{\"put\":{\"id\":%d,\"title\":\"Men's %s %s café\",\"brand\":\"%s\",\"price\":%d,\"popularity\":%d}}"
        .formatted(id, word(), word(), word(), random.nextInt(500), random.nextInt(1_000));
  }

  private String word() {
    return Integer.toString(random.nextInt(1 << random.nextInt(20)), 36);
  }
}
