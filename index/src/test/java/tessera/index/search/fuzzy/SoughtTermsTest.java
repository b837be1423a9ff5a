package tessera.index.search.fuzzy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.index.postings.Postings;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;

class SoughtTermsTest {
  private static final int WORDS = 150;

  private final SoughtTerms terms =
      new SoughtTerms(
          new IndexView(Titles.SCHEMA, List.of(everyNth(2), everyNth(3))),
          Titles.SCHEMA.searched());

  @Test
  void findsEachWordInEachSegmentWheneverItIsNamed() {
    List<SoughtTerms.Sought> named = new ArrayList<>();
    for (int n = 0; n < WORDS; n++) {
      named.add(terms.word(word(n)));
      if (n < 10 && n % 3 == 0) {
        assertThat(docsOf(named.getLast(), 1)).containsExactly(n / 3);
      }
    }
    for (int n = WORDS - 1; n >= 0; n--) {
      assertThat(docsOf(named.get(n), 1)).isEqualTo(n % 3 == 0 ? List.of(n / 3) : List.of());
      assertThat(docsOf(named.get(n), 0)).isEqualTo(n % 2 == 0 ? List.of(n / 2) : List.of());
    }
  }

  @Test
  void opensAListOnceHoweverOftenItIsNamed() {
    Postings first = terms.word(word(0)).in(0);
    var _ = terms.word(word(2));

    assertThat(first).isNotNull().isSameAs(terms.word(word(0)).in(0));
  }

  @Test
  void tellsAStartFromTheSameWord() {
    assertThat(terms.start(word(0)).term()).isNotEqualTo(terms.word(word(0)).term());
  }

  private static List<Integer> docsOf(SoughtTerms.Sought term, int segment) {
    Postings list = term.in(segment);
    int[] docs = new int[WORDS];
    int count = list == null ? 0 : list.decode(0, WORDS, docs, docs.length);
    return Arrays.stream(docs, 0, count).boxed().toList();
  }

  private static LiveSegment everyNth(int step) {
    return Titles.loaded(IntStream.range(0, WORDS / step).mapToObj(n -> word(step * n)).toList());
  }

  private static String word(int number) {
    return "w" + (char) ('a' + number / 15) + (char) ('a' + number % 15) + "k";
  }
}
