package tessera.index.text;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TokensTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          Men’s Shorts, CAFÉ    | mens shorts cafe
          iPhone13 X-1234 5.5mm | iphone 13 x 1234 5.5 mm
          防水カメラ2個 ＵＳＢ    | 防 水 カ メ ラ 2 个 usb
          Чайник (синий)        | чаиник синии
          ?! 👍                 | 👍
          1/2" C++ d’olive      | 1/2 c d olive
          ソニーWH ข้าว            | ソ ニ ー wh ข้ า ว
          """)
  void cutsTextAsTheIndexDoesAndBetweenLettersAndDigits(String text, String tokens) {
    assertThat(String.join(" ", Tokens.of(text))).isEqualTo(tokens);
  }
}
