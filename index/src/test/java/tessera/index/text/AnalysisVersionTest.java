package tessera.index.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;

/**
 * Stored words must be the ones that a query gives. ICU, Lucene's folding and Lucene's tokenizer
 * each have their own tables of characters, and any of them may change in an upgrade.
 */
class AnalysisVersionTest {
  /** An entry never changes. Other words need a new version, and listings indexed again. */
  private static final Map<Integer, Long> CHECKSUM_BY_VERSION = Map.of(1, 621_676_549_074_940L);

  @Test
  void everyCharacterGivesTheWordsThatItDidWhenThisVersionWasReleased() {
    long checksum =
        IntStream.rangeClosed(0, Character.MAX_CODE_POINT)
            .parallel()
            .mapToLong(AnalysisVersionTest::checksumOf)
            .sum();

    assertThat(checksum).isEqualTo(CHECKSUM_BY_VERSION.get(Analysis.VERSION));
  }

  @Test
  void aNodeTakesTheLibrariesOfThisBuild() {
    Analysis.requireItsUnicode();
  }

  /** The character alone, doubled, and among letters, digits, ideographs and emoji. */
  private static long checksumOf(int codePoint) {
    String text = "_ __ a_b 1_2 東_京 👍_".replace("_", Character.toString(codePoint));
    CRC32 checksum = new CRC32();
    Consumer<BytesRef> add =
        word -> {
          checksum.update(word.bytes, word.offset, word.length);
          checksum.update(0);
        };
    Analysis.indexWords(text, add);
    Analysis.queryWords(text).forEach(add);
    if (Character.isBmpCodePoint(codePoint)) {
      checksum.update(Alphabets.of(Character.toString(codePoint)).getBytes(UTF_8));
    }
    return checksum.getValue();
  }
}
