package tessera.index.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.zip.CRC32;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.index.schema.Schema;
import tessera.index.write.Document;
import tessera.index.write.SegmentBuilder;

/**
 * While a cluster has nodes of release 0.1.0, they get the very bytes that it would have written.
 */
class ReleasedFormatTest {
  private static final Schema SCHEMA =
      Schema.parse(RandomListings.SCHEMA.toJson().replace("\"analysis\":4", "\"analysis\":1"));

  /** The checksums are of what that release wrote for the same listings. */
  @ParameterizedTest
  @CsvSource({
    "1, 1, 2674427520",
    "2, 300, 358856797",
    "3, 9000, 816660267",
    "4, 40000, 4184272355"
  })
  void formatFourIsWrittenAsItWas(int seed, int count, long checksum) {
    List<Document> documents =
        RandomListings.complete(new Random(seed)).next(count).stream()
            .map(listing -> Document.of(listing, SCHEMA))
            .toList();
    CRC32 crc = new CRC32();

    crc.update(SegmentBuilder.build(documents, SCHEMA, 4));

    assertThat(crc.getValue()).isEqualTo(checksum);
  }
}
