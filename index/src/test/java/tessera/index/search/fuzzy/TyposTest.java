package tessera.index.search.fuzzy;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;
import tessera.index.terms.Term;
import tessera.index.text.Analysis;
import tessera.index.text.Plurals;
import tessera.index.text.QueryWord;

class TyposTest {
  private static final int LESSON_WORDS = 10_000;
  private static final long AMPLE_BYTES = 64 << 20;

  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @ValueSource(strings = {"esiyxv", "chesfiv", "abcdefghijklmnopqrstuvwxyz", "жзиѡ", "ტეს"})
  void bothFiltersFindJustTheWordsWithinReach(String letters) {
    List<String> words = new ArrayList<>(words(letters, 3_000));
    words.addAll(List.of("bookshelves", "grandchildren", "penknives", "women", "mouse", "geese"));
    Set<String> forms = words.stream().map(Plurals::fold).collect(Collectors.toSet());
    List<String> spellings = forms.stream().flatMap(f -> Plurals.spellings(f).stream()).toList();
    LiveSegment live = Titles.loaded(words);
    KnownWords known = learnt(new Vocabulary(AMPLE_BYTES), live);

    int foundCount = 0;
    for (int i = 0; i < 400; i++) {
      String meant = i < 60 ? words.get(words.size() - 1 - i % 6) : pick(spellings);
      QueryWord typed = wordsOf(slip(slip(meant))).getFirst();
      if (typed.maxTypos() > 0) {
        Set<Term> expected =
            spellings.stream()
                .filter(other -> distance(typed.typed(), other) <= typed.maxTypos())
                .map(other -> Term.word(new BytesRef(Plurals.fold(other))))
                .collect(Collectors.toSet());
        assertThat(typos(typed, known)).as(typed.typed()).isEqualTo(expected);
        assertThat(typos(typed, new DictionaryFilter(live))).as(typed.typed()).isEqualTo(expected);
        foundCount += expected.size();
      }
    }
    assertThat(foundCount).isGreaterThan(100);
  }

  @ParameterizedTest
  @ValueSource(strings = {"esiyxv", "chesfiv", "abcdefghijklmnopqrstuvwxyz", "жзиѡ"})
  void keptTyposFollowTheWordsThatAreLearntLater(String letters) {
    KnownWords known = new KnownWords(1 << 14, Arena.ofAuto());
    List<String> typed = words(letters, 20).stream().filter(word -> word.length() > 3).toList();
    for (int round = 0; round < 300; round++) {
      add(Plurals.fold(slip(slip(pick(typed)))), known);
      for (String text : typed) {
        QueryWord word = wordsOf(text).getFirst();
        Set<Term> anew = new HashSet<>();
        Typos.find(word, known, anew);
        assertThat(keptTypos(word, known)).as(text).isEqualTo(anew);
      }
    }
  }

  @Test
  void keptTyposAllowForMoreNewWordsThanAreRemembered() {
    KnownWords known = new KnownWords(1 << 14, Arena.ofAuto());
    QueryWord typed = wordsOf("kettle").getFirst();
    assertThat(keptTypos(typed, known)).isEmpty();

    add("settle", known);
    words("abcdfgh", NewSpellings.KEPT).forEach(word -> add(word, known));

    assertThat(keptTypos(typed, known)).containsExactly(Term.word(new BytesRef("settle")));
  }

  @Test
  void aThreadFindsTheWordThatItHasLearntWhateverOthersHaveKept() {
    KnownWords known = new KnownWords(1 << 16, Arena.ofAuto());
    for (String text : words("abdghk", 1_500).stream().filter(word -> word.length() > 4).toList()) {
      QueryWord typed = wordsOf(text).getFirst();
      "mnpqrtwz"
          .chars()
          .parallel()
          .mapToObj(letter -> (char) letter + text)
          .forEach(
              near -> {
                add(near, known);
                assertThat(keptTypos(typed, known)).contains(Term.word(new BytesRef(near)));
              });
    }
  }

  private static void add(String word, KnownWords known) {
    WordBatch batch = new WordBatch(1);
    byte[] key = Term.word(new BytesRef(word)).key();
    batch.addUnlessDigit(Arrays.copyOf(key, key.length + Long.BYTES), key.length);
    assertThat(known.contains(batch, 0) || known.add(batch, 0)).isTrue();
  }

  private static Set<Term> keptTypos(QueryWord word, KnownWords known) {
    Set<Term> found = new HashSet<>();
    known.findTypos(word, found);
    return found;
  }

  @Test
  void wordsWithOneHashAreToldApart() {
    List<String> words =
        List.of("kettle", "settle", "kettled", "kettledrum", "kettledrummer", "kettledrumming");
    WordBatch batch = new WordBatch(words.size());
    for (String word : words) {
      byte[] key = Term.word(new BytesRef(word)).key();
      batch.addUnlessDigit(Arrays.copyOf(key, key.length + Long.BYTES), key.length);
    }
    Arrays.fill(batch.hashes, 7);
    KnownWords known = new KnownWords(16, Arena.ofAuto());

    for (int i = 0; i < words.size(); i++) {
      assertThat(batch.word(i)).isEqualTo(words.get(i));
      assertThat(known.contains(batch, i)).as(words.get(i)).isFalse();
      assertThat(known.add(batch, i)).isTrue();
      assertThat(known.contains(batch, i)).as(words.get(i)).isTrue();
    }
  }

  @Test
  void aSegmentStaysCoveredWhileTheVocabularyIsOutgrown() {
    Vocabulary vocabulary = new Vocabulary(AMPLE_BYTES);
    LiveSegment small = Titles.loaded(List.of("kettle"));
    LiveSegment large = Titles.loaded(words("abcdefgh", 20_000));
    KnownWords first = learnt(vocabulary, small);

    for (int i = 0; i < 1_000 && Vocabulary.covering(large.segment()) == null; i++) {
      vocabulary.learn(List.of(large, small), LESSON_WORDS);
      assertThat(typos(wordsOf("ketle").getFirst(), covering(small))).hasSize(1);
    }

    assertThat(covering(small)).isSameAs(covering(large)).isNotSameAs(first);
  }

  @Test
  void aMergeIsCoveredOnlyByASetThatCoversEveryInput() {
    Vocabulary vocabulary = new Vocabulary(AMPLE_BYTES);
    LiveSegment kettle = Titles.loaded(List.of("kettle"));
    LiveSegment teapot = Titles.loaded(List.of("teapot"));
    KnownWords words = learnt(vocabulary, kettle);
    assertThat(coveringOfMerge(kettle, teapot)).isNull();

    learnt(new Vocabulary(AMPLE_BYTES), teapot);
    assertThat(coveringOfMerge(kettle, teapot)).isNull();

    vocabulary.learn(List.of(teapot), LESSON_WORDS);
    assertThat(coveringOfMerge(kettle, teapot)).isSameAs(words);
  }

  private static @Nullable KnownWords coveringOfMerge(LiveSegment one, LiveSegment other) {
    Segment output = Titles.loaded(List.of("kettle", "teapot")).segment();
    output.cache().inherit(List.of(one.segment().cache(), other.segment().cache()));
    return Vocabulary.covering(output);
  }

  @Test
  void aSegmentWhoseWordsDoNotFitIsNeverTakenAsCovered() {
    Vocabulary vocabulary = new Vocabulary(0);
    LiveSegment large = Titles.loaded(words("abcdefgh", 5_000));

    for (int i = 0; i < 3_000; i++) {
      vocabulary.learn(List.of(large), LESSON_WORDS);
    }

    assertThat(Vocabulary.covering(large.segment())).isNull();
  }

  @Test
  void threadsThatLearnAtOnceMissNoWord() {
    Vocabulary vocabulary = new Vocabulary(AMPLE_BYTES);
    List<String> words = words("abdghkpt", 30_000);
    LiveSegment live = Titles.loaded(words);

    IntStream.range(0, 8).parallel().forEach(_ -> learnt(vocabulary, live));

    for (String word : words.stream().filter(w -> w.length() >= 5 && w.length() < 8).toList()) {
      assertThat(typos(wordsOf("z" + word).getFirst(), covering(live)))
          .contains(Term.word(new BytesRef(word)));
    }
  }

  @Test
  void learnsNothingFromBytesThatAreNotVerified() {
    LiveSegment live = Titles.inPlace(List.of("kettle"));

    new Vocabulary(AMPLE_BYTES).learn(List.of(live), LESSON_WORDS);

    assertThat(Vocabulary.covering(live.segment())).isNull();
  }

  private static KnownWords learnt(Vocabulary vocabulary, LiveSegment live) {
    for (int i = 0; i < 1_000_000 && Vocabulary.covering(live.segment()) == null; i++) {
      vocabulary.learn(List.of(live), LESSON_WORDS);
    }
    return covering(live);
  }

  private static KnownWords covering(LiveSegment live) {
    return Objects.requireNonNull(Vocabulary.covering(live.segment()), "it was not learnt");
  }

  private static List<QueryWord> wordsOf(String query) {
    return Analysis.OLDEST.parse(query, false).words();
  }

  private static Set<Term> typos(QueryWord word, WordFilter filter) {
    Set<Term> found = new HashSet<>();
    Typos.find(word, filter, found);
    // The word itself may be among them or not.
    filter.sift(List.of(Term.word(new BytesRef(word.word()))), found);
    return found;
  }

  private List<String> words(String letters, int count) {
    return Stream.generate(
            () ->
                random
                    .ints(3 + random.nextInt(9), 0, letters.length())
                    .mapToObj(at -> letters.substring(at, at + 1))
                    .collect(Collectors.joining()))
        .limit(count)
        .toList();
  }

  /** Makes one edit or none, with the word's own letters. */
  private String slip(String word) {
    StringBuilder text = new StringBuilder(word);
    int at = random.nextInt(word.length());
    char letter = word.charAt(random.nextInt(word.length()));
    switch (random.nextInt(5)) {
      case 0 -> text.insert(random.nextInt(word.length() + 1), letter);
      case 1 -> text.deleteCharAt(at);
      case 2 -> text.setCharAt(at, letter);
      case 3 -> text.deleteCharAt(at).insert(Math.max(0, at - 1), word.charAt(at));
      default -> {}
    }
    return text.toString();
  }

  private String pick(List<String> pool) {
    return pool.get(random.nextInt(pool.size()));
  }

  private static int distance(String a, String b) {
    if (Math.abs(a.length() - b.length()) > 2) {
      return Integer.MAX_VALUE;
    }
    int[][] d = new int[a.length() + 1][b.length() + 1];
    for (int i = 0; i <= a.length(); i++) {
      for (int j = 0; j <= b.length(); j++) {
        if (i == 0 || j == 0) {
          d[i][j] = i + j;
          continue;
        }
        int changed = d[i - 1][j - 1] + (a.charAt(i - 1) == b.charAt(j - 1) ? 0 : 1);
        d[i][j] = Math.min(changed, Math.min(d[i - 1][j], d[i][j - 1]) + 1);
        if (i > 1
            && j > 1
            && a.charAt(i - 1) == b.charAt(j - 2)
            && a.charAt(i - 2) == b.charAt(j - 1)) {
          d[i][j] = Math.min(d[i][j], d[i - 2][j - 2] + 1);
        }
      }
    }
    return d[a.length()][b.length()];
  }
}
