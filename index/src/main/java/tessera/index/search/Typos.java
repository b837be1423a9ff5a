package tessera.index.search;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.UnicodeUtil;
import tessera.index.segment.Lexicon;
import tessera.index.segment.Postings;
import tessera.index.segment.Segment;
import tessera.index.segment.Term;
import tessera.index.text.Analysis;
import tessera.index.text.Plurals;
import tessera.index.text.QueryWord;

/**
 * Finds the other words that a typed word may be a slip for. One search uses it.
 *
 * <p>It walks a segment's sorted words beside an automaton, and from each word that cannot be one
 * skips to the next text that could. A segment has "battery" where the slip was in "batteries", so
 * the walk lets y stand for i and f for v, and the words that it reaches are then tried in each of
 * their {@linkplain Plurals#spellings spellings}.
 */
final class Typos {
  private static final int ONE_EDIT_FROM = 5;
  private static final int TWO_EDITS_FROM = 9;
  private static final int NO_LETTER = Character.MAX_CODE_POINT + 1;

  private final String exact;
  private final Edits edits;
  private final List<Term> irregular = new ArrayList<>(0);

  /** Segments mostly have the same words. */
  private final Map<BytesRef, Boolean> verdicts = new HashMap<>();

  // The text being tried, and the state before each of its letters.
  private final int[] letters = new int[Analysis.MAX_WORD_BYTES + 1];
  private final Edits.State[] states = new Edits.State[letters.length + 1];

  Typos(QueryWord word) {
    exact = word.word();
    edits = new Edits(word.typed(), lengthOf(word) < TWO_EDITS_FROM ? 1 : 2);
    states[0] = edits.start();
    Plurals.irregular()
        .forEach(
            (form, spellings) -> {
              if (!form.equals(exact) && acceptsAny(spellings)) {
                irregular.add(Term.word(new BytesRef(form)));
              }
            });
  }

  static boolean areAllowedIn(QueryWord word) {
    return word.spelt()
        && lengthOf(word) >= ONE_EDIT_FROM
        && lengthOf(word) <= Edits.MAX_LETTERS
        && word.typed().chars().noneMatch(Typos::isDigit);
  }

  /** Gives the list of each such word that the segment has. */
  void forEachIn(Segment segment, Consumer<Postings> found) {
    for (Term term : irregular) {
      Postings postings = segment.postings(term);
      if (postings != null) {
        found.accept(postings);
      }
    }
    Lexicon words = new Lexicon(segment);
    for (boolean more = words.next(); more; ) {
      int length = decode(words.word());
      int alive = run(length);
      if (alive == length && mayEnd(states[length]) && isSlipFor(words.word())) {
        found.accept(words.postings());
      }
      int next = nextText(alive, length);
      more = next > 0 && words.skipTo(new BytesRef(new String(letters, 0, next)));
    }
  }

  private int decode(BytesRef word) {
    return UnicodeUtil.UTF8toUTF32(word, letters);
  }

  /** How many of the letters the automaton survives. */
  private int run(int length) {
    int alive = 0;
    while (alive < length && !isDigit(letters[alive]) && !step(alive).isDead()) {
      alive++;
    }
    return alive;
  }

  private Edits.State step(int at) {
    long places = edits.placesOf(letters[at]);
    places |= letters[at] == 'y' ? edits.placesOf('i') : 0;
    places |= letters[at] == 'f' ? edits.placesOf('v') : 0;
    states[at + 1] = edits.step(states[at], places);
    return states[at + 1];
  }

  /** Turns the letters into the least later text that a word may start with; 0 if there is none. */
  private int nextText(int alive, int length) {
    for (int at = alive; at >= 0; at--) {
      letters[at] = letterAfter(at < length ? letters[at] : '9', states[at]);
      if (letters[at] != NO_LETTER) {
        // While no word can end here, one must go on with at least the least possible letter.
        int end = at + 1;
        for (; !step(end - 1).hasEditLeft() && !mayEnd(states[end]); end++) {
          letters[end] = letterAfter('9', states[end]);
        }
        return end;
      }
    }
    return 0;
  }

  /** The least later letter that keeps a state alive. No letter sorts before the digits. */
  private int letterAfter(int letter, Edits.State state) {
    if (state.hasEditLeft()) {
      return letter == Character.MIN_SURROGATE - 1
          ? Character.MAX_SURROGATE + 1
          : Math.max(letter + 1, 'a');
    }
    int least = NO_LETTER;
    for (long places = edits.expected(state); places != 0; places &= places - 1) {
      int expected = edits.letterAt(Long.numberOfTrailingZeros(places));
      int standIn = expected == 'i' ? 'y' : expected == 'v' ? 'f' : expected;
      least = Math.min(least, expected > letter ? expected : NO_LETTER);
      least = Math.min(least, standIn > letter ? standIn : NO_LETTER);
    }
    return least;
  }

  /** Whether a word could end here, by itself or with the ending of a plural. */
  private boolean mayEnd(Edits.State state) {
    Edits.State withE = edits.step(state, edits.placesOf('e'));
    long s = edits.placesOf('s');
    return edits.accepts(state)
        || edits.accepts(withE)
        || edits.accepts(edits.step(state, s))
        || edits.accepts(edits.step(withE, s));
  }

  private boolean isSlipFor(BytesRef word) {
    Boolean verdict = verdicts.get(word);
    if (verdict == null) {
      String form = word.utf8ToString();
      verdict =
          !form.equals(exact)
              && (edits.accepts(edits.start(), form) || acceptsAny(Plurals.spellings(form)));
      verdicts.put(BytesRef.deepCopyOf(word), verdict);
    }
    return verdict;
  }

  private boolean acceptsAny(List<String> spellings) {
    for (String spelling : spellings) {
      if (edits.accepts(edits.start(), spelling)) {
        return true;
      }
    }
    return false;
  }

  private static int lengthOf(QueryWord word) {
    return word.typed().codePointCount(0, word.typed().length());
  }

  private static boolean isDigit(int letter) {
    return letter >= '0' && letter <= '9';
  }
}
