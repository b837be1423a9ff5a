package tessera.index.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;
import tessera.index.search.fuzzy.KnownWords;
import tessera.index.terms.Term;

class KnownWordsTest {
  private static final int LESSON = 100;

  private final Arena arena = Arena.ofAuto();
  private final KnownWords known = new KnownWords();

  @Test
  void outgrowsItsFirstFilterAndThenLetsThroughEveryWordAndFewOthers() {
    List<String> words = words("ж", 20_000);
    Segment segment = inPlace(words).load(arena);

    learnWhole(segment);

    KnownWords.View view = known.view();
    assertThat(view.sift(terms(words))).hasSameSizeAs(words);
    assertThat(words).allMatch(word -> view.mayHaveStart(new BytesRef(word.substring(0, 3))));
    assertThat(view.sift(terms(words("q", 20_000)))).hasSizeLessThan(400);
  }

  @Test
  void aViewDoesNotSpeakForASegmentThatWasLearntLater() {
    Segment first = inPlace(words("a", 200)).load(arena);
    Segment second = inPlace(words("b", 200)).load(arena);
    learnWhole(first);
    known.learn(second, LESSON);
    KnownWords.View early = known.view();

    learnWhole(second);

    assertThat(early.covers(first)).isTrue();
    assertThat(early.covers(second)).isFalse();
  }

  @Test
  void learnsNothingFromBytesThatAreNotVerified() {
    Segment segment = inPlace(words("a", 10));

    known.learn(segment, LESSON);

    assertThat(known.view().covers(segment)).isFalse();
  }

  private void learnWhole(Segment segment) {
    for (int i = 0; i < 1_000 && !known.view().covers(segment); i++) {
      known.learn(segment, LESSON);
    }
    assertThat(known.view().covers(segment)).isTrue();
  }

  private Segment inPlace(List<String> words) {
    byte[] bytes =
        RandomListings.build(
            words.stream()
                .map(
                    word ->
                        RandomListings.parse("{\"id\":\"%s\",\"title\":\"%1$s\"}".formatted(word)))
                .toList());
    MemorySegment memory = arena.allocate(bytes.length).copyFrom(MemorySegment.ofArray(bytes));
    return Segment.open("test", memory, RandomListings.SCHEMA);
  }

  /** Each is a start, then a number written in letters, then an ending that no folding changes. */
  private static List<String> words(String start, int count) {
    return IntStream.range(0, count)
        .mapToObj(n -> Integer.toString(n).chars().map(digit -> digit - '0' + 'a').toArray())
        .map(letters -> start + new String(letters, 0, letters.length) + "q")
        .toList();
  }

  private static List<Term> terms(List<String> words) {
    return words.stream().map(BytesRef::new).map(Term::word).toList();
  }
}
