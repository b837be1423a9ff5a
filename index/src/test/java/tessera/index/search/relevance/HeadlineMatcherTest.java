package tessera.index.search.relevance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.index.schema.Schema;
import tessera.index.search.request.Signal;
import tessera.index.text.HeadlineSplitter;

class HeadlineMatcherTest {
  /** A semicolon parts a title's values, and a query that ends in a star is unfinished. */
  @ParameterizedTest
  @CsvSource({
    "oak bed,          Oak Bed,            ,     1000, 1000, 1000, 1000",
    "oak bed,          Oak Beds for two,   ,     1000,  500, 1000,  500",
    "oak bed,          oak and bed,        ,     1000, 1000,    0,  666",
    "oak bed,          oak;bed,            ,     1000, 1000,    0, 1000",
    "oak bed,          oak,                bed,  1000, 1000,    0, 1000",
    "oak bed,          lamp,               oak bed, 1000, 1000, 0,    0",
    "oak be*,          oak bed,            ,      600,  600, 1000, 1000",
    "bedroom,          bed,                ,        0,    0,    0,    0",
    "bed,              bedroom,            ,        0,    0,    0,    0",
    // These agree in their first eight bytes.
    "waterpro,         waterproof,         ,        0,    0,    0,    0",
    "waterproof,       waterpro,           ,        0,    0,    0,    0",
    "waterproof,       waterprood,         ,        0,    0,    0,    0",
    "waterproof waterprood, waterprood,    ,      500,  500,    0, 1000",
    "waterproo*,       waterproof waterprint waterprox, , 0, 0,  0,  333",
    "кресло-качалка,   Кресло качалка,     ,     1000, 1000, 1000, 1000",
    "достопримечательность bed, достопримечательность bed, , 1000, 1000, 1000, 1000",
    "достопримечательность, достопримечательности, , 0,   0,    0,    0"
  })
  void aHeadlineGetsTheSharesOfItsOwnTokens(
      String query, String title, String brand, int words, int forms, int pairs, int share) {
    BytesRefBuilder tokens = new BytesRefBuilder();
    HeadlineSplitter splitter = new HeadlineSplitter(Schema.listings().analysis(), tokens);
    for (String value : title.split(";", -1)) {
      splitter.add(new BytesRef(value), true);
    }
    splitter.add(new BytesRef(brand == null ? "" : brand), false);
    Scores scores = new Scores(new long[1], Scores.COSINES, 0);

    new HeadlineMatcher(query.replace("*", ""), query.endsWith("*"), Schema.listings().analysis())
        .score(tokens, scores, 0);

    assertThat(List.of(Signal.WHOLE_WORD, Signal.EXACT_FORM, Signal.ADJACENT, Signal.TITLE_SHARE))
        .extracting(signal -> scores.shares(signal)[0])
        .containsExactly(words, forms, pairs, share);
  }
}
