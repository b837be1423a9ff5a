package tessera.index.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Stored words must be the ones that a query gives. ICU, Lucene's folding and Lucene's tokenizer
 * each have their own tables of characters, and any of them may change in an upgrade.
 */
class AnalysisVersionTest {
  /** An entry never changes. Other words need a new version, and listings indexed again. */
  private static final Map<Integer, Long> CHECKSUM_BY_VERSION =
      Map.of(
          1,
          621_676_549_074_940L,
          2,
          1_059_803_285_879_151L,
          3,
          1_666_412_415_652_923L,
          4,
          1_666_344_228_793_386L,
          5,
          1_666_344_228_793_386L,
          6,
          1_665_912_209_790_226L);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void everyCharacterGivesTheWordsThatItDidWhenThisVersionWasReleased(int version) {
    Analysis analysis = new Analysis(version, List.of());
    long checksum =
        IntStream.rangeClosed(0, Character.MAX_CODE_POINT)
            .parallel()
            .mapToLong(codePoint -> checksumOf(codePoint, analysis))
            .sum();

    assertThat(checksum).isEqualTo(CHECKSUM_BY_VERSION.get(version));
  }

  @Test
  void aNodeTakesTheLibrariesOfThisBuild() {
    Analysis.requireItsUnicode();
  }

  /** The character alone, doubled, and among letters, digits, ideographs and emoji. */
  private static long checksumOf(int codePoint, Analysis analysis) {
    String text = "_ __ a_b 1_2 東_京 👍_".replace("_", Character.toString(codePoint));
    CRC32 checksum = new CRC32();
    Consumer<BytesRef> add =
        word -> {
          checksum.update(word.bytes, word.offset, word.length);
          checksum.update(0);
        };
    analysis.indexWords(text, null, add);
    analysis.parse(text, false).forms().stream().distinct().map(BytesRef::new).forEach(add);
    if (Character.isBmpCodePoint(codePoint)) {
      checksum.update(Alphabets.of(Character.toString(codePoint)).getBytes(UTF_8));
    }
    return checksum.getValue();
  }
}
