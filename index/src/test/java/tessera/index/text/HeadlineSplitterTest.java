package tessera.index.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.junit.jupiter.api.Test;

class HeadlineSplitterTest {
  private static final Analysis NEWEST = new Analysis(Analysis.VERSION, List.of());

  /** An entry never changes once it is released. Other tokens need a new version. */
  private static final Map<Integer, Long> CHECKSUM_BY_VERSION = Map.of(1, 1_138_454_238L);

  private static final List<String> PIECES =
      List.of(
          ("a|Z|x|s|G|rc| - | & |Oak|cabinets|in|5|1|12|000|1/2|3/4|2.5|#8|½|²|é|ß|東京|ข้าว|👍|\u0301|\u00a0|’|×"
                  + "| | | | | | |,|.|'|\"|-|- |/|+|& |&|&amp;|&lt;b&gt;|<br>|<b>|<sup>|"
                  + "long".repeat(7)
                  + "|"
                  + "long".repeat(10))
              .split("\\|"));

  private final Random random = new Random(1);

  @Test
  void aValueHasTheTokensThatTheRulesGiveItsWholeText() {
    for (int round = 0; round < 100_000; round++) {
      Analysis analysis = new Analysis(1 + round % Analysis.VERSION, List.of());
      String title = title();

      assertThat(described(split(analysis, title)))
          .as(title)
          .isEqualTo(marked("title:", Tokens.of(analysis.shown(title))));
    }
  }

  @Test
  void eachValueSaysWhereItStartsAndWhetherItIsATitle() {
    BytesRefBuilder tokens = new BytesRefBuilder();
    HeadlineSplitter splitter = new HeadlineSplitter(NEWEST, tokens);

    splitter.add(new BytesRef("Men's Oak 1-1/2 shelf"), true);
    splitter.add(new BytesRef(" - "), true);
    splitter.add(new BytesRef("H&M Home"), false);

    assertThat(described(tokens))
        .containsExactly(
            "|title:mens", "title:oak", "title:1-1/2", "title:shelf", "|h", "m", "home");
  }

  @Test
  void theValuesShareTenThousandCharacters() {
    BytesRefBuilder tokens = new BytesRefBuilder();
    HeadlineSplitter splitter = new HeadlineSplitter(NEWEST, tokens);

    splitter.add(new BytesRef("a" + " ".repeat(4_999)), false);
    splitter.add(new BytesRef("é" + " ".repeat(4_996)), false);
    splitter.add(new BytesRef("table"), false);
    splitter.add(new BytesRef("chair"), false);

    assertThat(described(tokens)).containsExactly("|a", "|e", "|tab");
  }

  @Test
  void textsGiveTheBytesThatTheyDidWhenThisVersionWasReleased() {
    CRC32 checksum = new CRC32();
    for (int c = 0; c <= Character.MAX_CODE_POINT; c += c < 0x3400 ? 1 : 61) {
      String text = "_ a_b 1_2 東_京 ".replace("_", Character.toString(c)) + title();
      BytesRefBuilder tokens = split(NEWEST, text);
      checksum.update(tokens.bytes(), 0, tokens.length());
    }

    assertThat(checksum.getValue()).isEqualTo(CHECKSUM_BY_VERSION.get(HeadlineTokens.VERSION));
  }

  /** The value lies between digits, which must not be taken for its own. */
  private static BytesRefBuilder split(Analysis analysis, String title) {
    BytesRef within = new BytesRef("7" + title + "7");
    BytesRefBuilder tokens = new BytesRefBuilder();
    new HeadlineSplitter(analysis, tokens)
        .add(new BytesRef(within.bytes, 1, within.length - 2), true);
    return tokens;
  }

  private static List<String> described(BytesRefBuilder headline) {
    List<String> all = new ArrayList<>();
    HeadlineTokens token = new HeadlineTokens();
    for (token.reset(headline); token.next(); ) {
      all.add(
          (token.opensValue() ? "|" : "")
              + (token.titleBit() == 1 ? "title:" : "")
              + new String(token.bytes(), token.offset(), token.length(), UTF_8));
    }
    return all;
  }

  private static List<String> marked(String mark, List<String> tokens) {
    List<String> all = new ArrayList<>();
    tokens.forEach(token -> all.add((all.isEmpty() ? "|" : "") + mark + token));
    return all;
  }

  private String title() {
    return Stream.generate(this::piece).limit(random.nextInt(1, 14)).collect(joining());
  }

  private String piece() {
    return random.nextInt(8) == 0
        ? Character.toString(random.nextInt(128))
        : PIECES.get(random.nextInt(PIECES.size()));
  }
}
