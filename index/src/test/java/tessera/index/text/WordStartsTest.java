package tessera.index.text;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WordStartsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "10,000 mAh",
        "1.250.000 km",
        "De'Longhi",
        "Men's Batteries",
        "H&M Kids",
        "Galaxy S24+",
        "C++ & C#",
        "1-1/2\" x 3/16\"",
        "Wi-Fi 6E (802.11ax)",
        "<none>",
        "P&amp;G",
        "Größe 2.50 µF",
        "無印良品 カメラ",
        "เครื่องปรับอากาศ"
      })
  void eachStartOfAValueFindsIt(String value) {
    for (int length = 1; length <= value.length(); length++) {
      String start = value.substring(0, length);
      assertThat(WordStarts.of(start).areIn(value)).as(start).isTrue();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          L'Oréal          | oreal      | true
          De'Longhi        | de longhi  | true
          De'Longhi        | delon      | true
          Manteaux d'hiver | hiv man    | true
          Wi-Fi            | wif        | true
          Kopfhörer        | kopfhoer   | true
          De'Longhi        | onghi      | false
          Vitamin C        | c++        | false
          10,000 mAh       | 10,5       | false
          """)
  void aWordIsFoundAsASearchFindsIt(String value, String typed, boolean isFound) {
    assertThat(WordStarts.of(typed).areIn(value)).isEqualTo(isFound);
  }
}
