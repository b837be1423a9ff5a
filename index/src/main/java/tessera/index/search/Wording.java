package tessera.index.search;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import tessera.index.segment.LiveSegment;

/**
 * The sought words in one segment: who has each, and how near a listing comes to having them all.
 * Each word is looked up when first needed.
 *
 * <p>A listing's <i>grade</i> puts near matches in order, least first: by words missing, then by
 * whether a word needs a typo, then by words outside the headline, then by letters missing. Long
 * words tend to be rare ones, and their length depends on no other listing.
 */
final class Wording {
  /**
   * What a listing must have, besides what the filters ask.
   *
   * @param sieves further tests
   */
  record Demand(List<Holders> words, List<Sieve> sieves) {}

  // A grade's parts. Each is more than all that a query can add up to in the parts before it.
  private static final int OUTSIDE_HEADLINE = 1 << 13;
  private static final int TYPO = 1 << 20;
  private static final int MISSING_WORD = 1 << 21;

  // A score counts letters, words in the headline and exact words.
  private static final int HEADLINE_SHIFT = 16;
  private static final int EXACT_SHIFT = 24;

  final LiveSegment live;
  private final List<Sought> words;
  private final Batch batch;
  private final @Nullable Holders[] exact;
  private final @Nullable Holders[] loose;

  Wording(LiveSegment live, List<Sought> words, Batch batch) {
    this.live = live;
    this.words = words;
    this.batch = batch;
    exact = new Holders[words.size()];
    loose = new Holders[words.size()];
  }

  /** Every word, with no typo; null if a word is not here. An unfinished word comes last. */
  @Nullable Demand allExactly() {
    List<Holders> all = new ArrayList<>(words.size());
    for (int word = 0; word < words.size(); word++) {
      if (exact(word).isEmpty()) {
        return null;
      }
      all.add(exact(word));
    }
    return new Demand(all, List.of());
  }

  /**
   * Gives disjoint demands, each with the least grade that meets it, for the listings that lack
   * just so many words. With none lacking, those that {@link #allExactly} finds are left out.
   */
  void near(int missing, BiConsumer<Demand, Integer> demands) {
    List<Integer> present = new ArrayList<>(words.size());
    for (int word = 0; word < words.size(); word++) {
      if (!loose(word).isEmpty()) {
        present.add(word);
      } else if (word + 1 - present.size() > missing) {
        return;
      }
    }
    present.sort(Comparator.comparingInt(word -> loose(word).size()));
    if (missing > 0) {
      lacking(missing, present, demands);
    } else if (!Arrays.equals(exact, loose)) {
      Demand exactly = allExactly();
      List<Sieve> inexact = exactly == null ? List.of() : List.of(notAll(exactly.words()));
      demands.accept(new Demand(holders(present), inexact), TYPO | headlineGrade(present));
    }
  }

  /** Leaves in the aside's scores the grades of the batch, which all lack this many words. */
  void grade(int missing) {
    Aside aside = batch.aside();
    Arrays.fill(aside.scores, 0, batch.count, 0);
    for (int word = 0; word < words.size(); word++) {
      aside.score(loose(word)::keepHeadline, batch.positions, batch.count, 1 << HEADLINE_SHIFT);
      if (missing > 0) {
        boolean alike = exact(word).equals(loose(word));
        int points = words.get(word).letters() + (alike ? 1 << EXACT_SHIFT : 0);
        aside.score(loose(word), batch.positions, batch.count, points);
        if (!alike) {
          aside.score(exact(word), batch.positions, batch.count, 1 << EXACT_SHIFT);
        }
      }
    }
    int held = words.size() - missing;
    int letters = missing > 0 ? allLetters() : 0;
    for (int i = 0; i < batch.count; i++) {
      int score = aside.scores[i];
      aside.scores[i] =
          missing * MISSING_WORD
              + (score >>> EXACT_SHIFT < held ? TYPO : 0)
              + (held - ((score >>> HEADLINE_SHIFT) & 0xFF)) * OUTSIDE_HEADLINE
              + (letters - (score & 0xFFFF));
    }
  }

  /** One demand for each word that may be a listing's rarest, so that each is led by one word. */
  private void lacking(int missing, List<Integer> present, BiConsumer<Demand, Integer> demands) {
    int held = words.size() - missing;
    for (int lead = 0; lead + held <= present.size(); lead++) {
      List<Integer> later = present.subList(lead + 1, present.size());
      boolean needsAll = later.size() == held - 1;
      List<Integer> required = present.subList(lead, needsAll ? present.size() : lead + 1);
      List<Sieve> sieves = new ArrayList<>(2);
      if (!needsAll) {
        sieves.add(new Quorum(holders(later), held - 1, batch.aside()));
      }
      if (lead > 0) {
        sieves.add(new Quorum(holders(present.subList(0, lead)), 0, batch.aside()));
      }
      int letters = words.get(present.get(lead)).letters() + mostLetters(later, held - 1);
      int grade = missing * MISSING_WORD + headlineGrade(required) + allLetters() - letters;
      boolean needsTypo = required.stream().anyMatch(word -> exact(word).isEmpty());
      demands.accept(new Demand(holders(required), sieves), grade + (needsTypo ? TYPO : 0));
    }
  }

  private Sieve notAll(List<Holders> all) {
    Sieve hasAll = (positions, count) -> Sieve.keepAll(all, positions, count);
    return (positions, count) -> batch.keepRejected(hasAll, positions, count);
  }

  private int headlineGrade(List<Integer> required) {
    return (int) required.stream().filter(word -> !loose(word).mayHaveHeadline()).count()
        * OUTSIDE_HEADLINE;
  }

  private int mostLetters(List<Integer> among, int count) {
    int[] letters = among.stream().mapToInt(word -> words.get(word).letters()).sorted().toArray();
    return Arrays.stream(letters, letters.length - count, letters.length).sum();
  }

  private int allLetters() {
    return words.stream().mapToInt(Sought::letters).sum();
  }

  private List<Holders> holders(List<Integer> chosen) {
    return chosen.stream().map(this::loose).toList();
  }

  private Holders exact(int word) {
    Holders holders = exact[word];
    if (holders == null) {
      holders = words.get(word).exactlyIn(live.segment(), batch);
      exact[word] = holders;
    }
    return holders;
  }

  private Holders loose(int word) {
    Holders holders = loose[word];
    if (holders == null) {
      holders = words.get(word).looselyIn(live, exact(word));
      loose[word] = holders;
    }
    return holders;
  }
}
