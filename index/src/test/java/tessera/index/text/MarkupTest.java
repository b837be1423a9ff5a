package tessera.index.text;

import static org.assertj.core.api.Assertions.assertThat;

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
  }

  @Test
  void noTextIsLostOrPartedHoweverManyTagsThereAre() {
    assertThat(strip("a<b>b</b>c<i></i><u>".repeat(2_000) + "d"))
        .isEqualTo("abc".repeat(2_000) + "d");
  }

  private static String strip(String html) {
    return Markup.strip(new BytesRef(html)).utf8ToString();
  }
}
