package tessera.index.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TracesTest {
  private static final List<String> FRAGMENTS =
      List.of(
          """
          a x X s m c z e usb Boxes men mice ice fe et knive hoodie mm cm in ft plus Plus inch
          1 0 2 3 8 00 000 250 12345 . , - / ' ’ " '' _ : × * ½ ™ ´ ü Ä ß İ
          \u0301 \u0308 \u0345 \u200D \uFE0F \u20E3 \u3099 \u00AD \u00A0
          カ ﾞ 漢 の ᄒ ᅡ ᆫ й и см ς ² ٣ １ ㎝ ℃ ⓐ Ⅻ ﬁ 😀
          & # + ; &amp; &#49; &#x41 &eacute &nbsp; &frac12; &times; <b> </b> <td> <br> <h1> < >
          iPhone13 WW90T554 Tastatur Kinderfahrrad d' ies ões\
          """
              .split("[ \n]", -1));

  @Test
  void noWordThatARangeGivesIsRuledOut() {
    Random random = new Random(1);
    List<Language> languages = List.of(Language.values());
    for (int i = 0; i < 50_000; i++) {
      Analysis analysis = new Analysis(1 + random.nextInt(Analysis.VERSION), List.of());
      Language language = languages.get(random.nextInt(languages.size()));
      String before = text(random);
      String range = text(random);
      Traces traces = new Traces(before + range + " " + text(random), analysis);
      analysis.indexWords(
          range,
          language,
          word ->
              assertThat(
                      traces.mayGive(
                          before.length(), before.length() + range.length(), word.utf8ToString()))
                  .as("%s of '%s' under %s", word.utf8ToString(), range, analysis)
                  .isTrue());
    }
  }

  @Test
  void aWordIsRuledOutWhereItsCharactersAreMissingOrOutOfOrder() {
    Traces traces = new Traces("Wi-Fi 21 × 34 см", new Analysis(Analysis.VERSION, List.of()));
    assertThat(List.of("wifi", "21x34см", "~en0wifi")).allMatch(w -> traces.mayGive(0, 16, w));
    assertThat(List.of("wifi", "12", "21x34км", "~en0wifi", "kettle"))
        .noneMatch(word -> traces.mayGive(3, 16, word));
  }

  private static String text(Random random) {
    StringBuilder text = new StringBuilder();
    for (int left = 1 + random.nextInt(9); left > 0; left--) {
      switch (random.nextInt(20)) {
        case 0, 1, 2, 3 -> text.append(' ');
        case 4 -> text.appendCodePoint(random.nextInt(0x3400));
        case 5, 6 -> text.appendCodePoint('a' + random.nextInt(26));
        default -> text.append(FRAGMENTS.get(random.nextInt(FRAGMENTS.size())));
      }
    }
    return text.toString();
  }
}
