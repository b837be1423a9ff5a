package tessera.index.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RaisedMarksTest {
  private static final Analysis NEWEST = new Analysis(Analysis.VERSION, List.of());
  private static final List<String> WORDS =
      List.of(
          "waterproof Boxes IP68 Wi-Fi 6 5.3 17. 1,299 16 GB UV m 30x40cm S24+ Kopfhörer café 防水 стол men's 27\" (new) case,"
              .split(" ", -1));
  private static final List<String> MARKS =
      List.of(
          "¹",
          "²",
          "³",
          "¹²",
          "¹,²",
          "⁽⁴⁾",
          "ᵀᴹ",
          "ᵃ",
          "™",
          "®",
          "®¹",
          "Ⓡ",
          "①",
          "❶",
          "<sup>1, 2</sup>",
          "🅪",
          "<sup>2</sup>",
          "<sup>TM</sup>",
          "<SUP>1,2</SUP>",
          "<sup><a href=#n>[3]</a></sup>",
          "&sup1;",
          "<sup>注1</sup>",
          "<span style='vertical-align: super'>7</span>");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          A waterproof¹ case | waterproof;waterproof² |
          ¹Tested in a lab | tested |
          Bluetooth 5.3² speaker | bluetooth 5.3;bluetooth5.3 | 5.32;2
          Wi-Fi 6⁴ router | 6;wifi6 | 64;4
          Needs iOS 17.² | 17 | 17.2
          16² GB | 16gb | 162;2gb
          <p>Rated IP68<sup>2</sup></p> | ip68 | ip682;682
          <p>Gore<sup>TM</sup>-Tex</p> | gore;goretex |
          Gore®-Tex | goretex |
          Sale<sup>NEW</sup> | sale new |
          <p>Oak<sup>table with four long legs | oak table legs |
          防水¹ケース | 防水ケース |
          Rug 12 m² | 12 m2;12 m² | m³
          Rug 12 m2 | 12 m² |
          Rope 12 m | 12 m | 12 m²
          <p>80 g/m<sup>2</sup></p> | m2;g/m² |
          CO² and H²O by I²C | co2 h2o i2c |
          1<sup>st</sup> edition, Nº5 | 1st;no5 |
          M<sup>c</sup>Coy | mccoy |
          S24⁺ | s24+ |
          Pipe 1<sup>1</sup>/<sub>2</sub>" | 1 1/2 | 11;2
          $19<sup>.99</sup> | 19.99 | 1999
          $19.<sup>99</sup> | 19.99;19 | 1999
          $1,299⁹⁹ | 1299.99;1299 | 129999
          19⁹⁹€ | 19,99;19 | 1999
          19,<sup>99</sup> € | 19,99 | 1999
          $19.99¹² | 19.99 | 12;19.9912
          Pipe 3<sup>1/2</sup> in | 3 1/2 | 31
          Pipe 3<sup>½</sup> in | 3 1/2 | 31
          16<sup>1, 2</sup> GB | 16gb | 2gb
          Wi-Fi 6<span style="vertical-align: top">4</span> | 6;wifi6 | 64
          Wi-Fi 6<small style="vertical-align:text-top"><a href=#n>4</a></small> | wifi6 | 64
          IP68<i style="vertical-align: .5em">1,2</i> | ip68 | ip681
          Gore<span style="position:relative; top:-4px">TM</span> | gore |
          1<span style="vertical-align:0em">6</span> 3<span style="margin-top:-1px">2</span> | 16 32 |
          <span style="vertical-align:top">Wi-Fi 6<sup>4</sup></span> | wifi6 | 64
          <table><td>RAM<td style="vertical-align:top">16<td>GB</table> | 16gb |
          Bottle <sup>1,5 l</sup> | 1,5 l;1.5l | 5l
          Bottle<sup>1,5l</sup> | bottle 1,5 l | 5l
          Bottle<sup>0.75 l</sup> | bottle 0.75l |
          Pack of 6<sup>1,5 l</sup> | 6;1,5 l | 61,5;6l
          <p>From <sup>1,299</sup> | 1299 |
          <p><sup>An oak table that was left open, IP68<sup>2</sup> | oak ip68 | ip682
          Waterproof❶ case㉑ | waterproof case |
          """)
  void aListingIsFoundByItsWordsAndByNoNewNumber(String text, String finding, String missing) {
    Set<String> words = wordsOf(text);
    for (String query : finding.split(";", -1)) {
      assertThat(words).as(query).containsAll(NEWEST.parse(query, false).forms());
    }
    for (String query : missing == null ? new String[0] : missing.split(";", -1)) {
      assertThat(words.containsAll(NEWEST.parse(query, false).forms())).as(query).isFalse();
    }
  }

  @Test
  void marksTakeNoWordAwayAndLengthenNoNumber() {
    Random random = new Random(1);
    for (int i = 0; i < 30_000; i++) {
      StringBuilder plain = new StringBuilder();
      StringBuilder marked = new StringBuilder();
      for (int words = 1 + random.nextInt(6); words > 0; words--) {
        String word = WORDS.get(random.nextInt(WORDS.size()));
        String mark = random.nextInt(3) == 0 ? MARKS.get(random.nextInt(MARKS.size())) : "";
        plain.append(word).append(' ');
        marked.append(word).append(mark).append(' ');
      }
      Set<String> due = wordsOf(plain.toString());
      Set<String> given = wordsOf(marked.toString());
      assertThat(given).as(marked.toString()).containsAll(due);
      given.removeAll(due);
      assertThat(given).as(marked.toString()).noneMatch(word -> word.matches("(?!12$)[\\d.]{2,}"));
    }
  }

  private static Set<String> wordsOf(String text) {
    Set<String> words = new HashSet<>();
    NEWEST.indexWords(text, Language.GERMAN, word -> words.add(word.utf8ToString()));
    return words;
  }
}
