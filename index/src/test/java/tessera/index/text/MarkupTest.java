package tessera.index.text;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.lucene.analysis.charfilter.HTMLStripCharFilter;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.Timeout.ThreadMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MarkupTest {
  @ParameterizedTest
  @Timeout(value = 60, threadMode = ThreadMode.SEPARATE_THREAD)
  @ValueSource(strings = {"<?", "<a <!--#-->", "b=\"<<p -\"b= "})
  void aMegabyteOfTagsThatNeverCloseIsReadInLinearTime(String unit) {
    String html = "<p>kettle</p>" + unit.repeat((1 << 20) / unit.length());

    assertThat(strip(html)).contains("kettle");
    assertThat(shown(html)).contains("kettle");
  }

  @ParameterizedTest
  @Timeout(value = 60, threadMode = ThreadMode.SEPARATE_THREAD)
  @ValueSource(strings = {"<div>a", "<b><p>a", "<table>a<b>", "<a>a<div>", "<b><div>a</b>"})
  void treesOfAnyDepthKeepAllTheirText(String unit) {
    String text = shown("<p>kettle</p>" + unit.repeat(20_000));

    assertThat(text.replace(" ", "")).isEqualTo("kettle" + "a".repeat(20_000));
  }

  @Test
  @Timeout(value = 60, threadMode = ThreadMode.SEPARATE_THREAD)
  void theAttributesOfATagThatIsOpenedAgainInEachBlockAreReadOnce() {
    String many = IntStream.range(0, 500).mapToObj(n -> " a" + n + "=1").collect(joining());
    String open = "<p><b style=\"" + "a;".repeat(200_000) + "\">" + ("<i" + many + ">").repeat(3);

    assertThat(shown(open + "<p>x".repeat(125_000)).replace(" ", "")).hasSize(125_000);
    assertThat(shown("a<p><b style='display:none'>b<p>c<p>d</b>e").replace(" ", ""))
        .isEqualTo("ae");
  }

  @Test
  @Timeout(value = 60, threadMode = ThreadMode.SEPARATE_THREAD)
  void soAreThoseOfATagThatIsClosedInsideManyBlocks() {
    String open = "<b style='" + "; ".repeat(10_000_000) + "'>";

    assertThat(shown(open + "<div>".repeat(480) + "</b>".repeat(60) + "oak")).contains("oak");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<font size=4><span><ul><li>Oak desk</font> walnut",
        "<a name=top><span><p>Oak desk <a href=/s>walnut</a>",
        "<form><p><b>Oak desk</form> walnut",
        "<b><span><p>wal</b>nut"
      })
  void misnestedTagsLoseNoText(String html) {
    String more = "<div><i>x</i></div>".repeat(3_000);

    assertThat(shown(html)).contains("walnut");
    assertThat(shown(more + html + more + "teak").replace(" ", ""))
        .endsWith("walnut" + "x".repeat(3_000) + "teak");
  }

  @Test
  void aCommentHidesOnlyItselfHoweverManyTagsComeFirst() {
    String html = "<br>".repeat(999) + "<!-- <script src=old.js> note --><p>Walnut</p>";

    assertThat(shown(html).strip()).isEqualTo("Walnut");
  }

  @Test
  void noTextIsLostOrPartedHoweverManyTagsThereAre() {
    assertThat(strip("a<b>b</b>c<i></i><u>".repeat(2_000) + "d"))
        .isEqualTo("abc".repeat(2_000) + "d");
  }

  @ParameterizedTest
  @ValueSource(strings = {"<", "<?", "x<a b=\"", "<!--#", "&", "<br></"})
  void aPairAtTheEndOfTheFiltersBufferIsTakenAndNoOtherTextChanges(String start)
      throws IOException {
    for (int buffer : new int[] {1 << 14, 1 << 15}) {
      for (int length = buffer - 12; length < buffer + 4; length++) {
        for (String filler : List.of("a".repeat(length), "😀".repeat(length / 2))) {
          String html = start + filler + "😀 kettle<br>";
          String stripped = strip(html);
          try (Reader plain = new HTMLStripCharFilter(new StringReader(html))) {
            assertThat(stripped).isEqualTo(plain.readAllAsString().replace('\n', ' '));
          } catch (IndexOutOfBoundsException halfAPair) {
            assertThat(stripped).contains("😀 kettle");
          }
        }
      }
    }
  }

  @Test
  void aTextOnWhichAnalysisFailsKeepsItsOtherWords() {
    Set<String> words = new HashSet<>();
    new Analysis(Analysis.VERSION, List.of())
        .indexWordsDespiteFaults(
            new BytesRef("red poison kettle"),
            null,
            word -> {
              if (word.utf8ToString().equals("poison")) {
                throw new StackOverflowError();
              }
              words.add(word.utf8ToString());
            });

    assertThat(words).containsExactlyInAnyOrder("red", Plurals.fold("kettle"));
  }

  private static String shown(String html) {
    return Html.strip(new BytesRef(html), false).utf8ToString();
  }

  private static String strip(String html) {
    return Markup.strip(new BytesRef(html)).utf8ToString();
  }
}
