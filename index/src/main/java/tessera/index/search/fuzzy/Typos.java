package tessera.index.search.fuzzy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.segment.Lexicon;
import tessera.index.segment.Segment;
import tessera.index.terms.Term;
import tessera.index.text.Alphabets;
import tessera.index.text.Plurals;
import tessera.index.text.QueryWord;

/**
 * Finds the other words that a typed word may be a slip for. An edit adds, drops or changes a
 * letter, or swaps two neighbours. One search uses it.
 *
 * <p>It makes every possible last edit and looks the result up by its hash, where a miss costs a
 * hundredth of a seek in the sorted words. One edit gives a few hundred results. Two would give a
 * hundred thousand, so there it goes on only from starts that the segment has.
 *
 * <p>That is done once for all the segments that {@link KnownWords} covers, and once for each
 * other.
 */
final class Typos {

  /** What is true of a segment's words is true for every search, so the process has one. */
  private static final KnownWords KNOWN = new KnownWords();

  /**
   * What is left of the typed word.
   *
   * @param swapped whether its first letter has just been swapped, and so is not to be edited
   */
  private record Rest(String text, int edits, boolean swapped) {}

  private final String exact;
  private final String alphabet;
  private final boolean twoEdits;
  private final Start root = new Start("");
  private final TermSieve filter = new TermSieve();

  private final KnownWords.View known = KNOWN.view();
  private @Nullable List<Term> knownGuesses;

  Typos(QueryWord word) {
    exact = word.word();
    alphabet = Alphabets.of(word.typed());
    twoEdits = word.maxTypos() == 2;
    root.add(new Rest(word.typed(), twoEdits ? 2 : 1, false));
  }

  /** The terms of all such words that the segment has, and of a few that it lacks. */
  List<Term> likelyIn(Segment segment) {
    if (known.covers(segment)) {
      if (knownGuesses == null) {
        knownGuesses = known.sift(guesses(known::mayHaveStart)).stream().distinct().toList();
      }
      return filter.sift(segment, knownGuesses);
    }
    List<Term> guesses = guesses(twoEdits ? new Lexicon(segment)::skipToStart : _ -> true);
    // Learning a word costs about as much as sifting a guess.
    KNOWN.learn(segment, guesses.size());
    return filter.sift(segment, guesses).stream().distinct().toList();
  }

  /** The test is asked in order of the starts' UTF-8, and may pass starts that no word has. */
  private List<Term> guesses(Predicate<BytesRef> isStart) {
    List<Term> guesses = new ArrayList<>();
    root.visit(isStart, 0, guesses);
    return guesses;
  }

  /** A node in the trie of what the intended word may start with. It grows as it is visited. */
  private final class Start {
    private final String text;
    private final BytesRef utf8;
    private final List<Rest> rests = new ArrayList<>(2);

    /** How much of this start a word must have. Near its end, a word may differ from its plural. */
    private int settledLength;

    private @Nullable List<Start> longer;
    private List<Term> lastEdits = List.of();

    Start(String text) {
      this.text = text;
      utf8 = new BytesRef(text);
      settledLength = text.length();
    }

    void add(Rest rest) {
      rests.add(rest);
      int leastToCome = Math.max(0, rest.text().length() - rest.edits());
      settledLength = Math.min(settledLength, Plurals.settledLength(text, leastToCome));
      if (rest.edits() == 2 && !rest.text().isEmpty()) {
        rests.add(new Rest(rest.text().substring(1), 1, false));
      }
    }

    /** Some word has {@code found} letters of the start before this one. */
    void visit(Predicate<BytesRef> isStart, int found, List<Term> guesses) {
      boolean exists = found >= text.length() - 1 && isStart.test(utf8);
      if (!exists && found < settledLength) {
        return;
      }
      if (longer == null) {
        longer = grow();
        lastEdits = guess();
      }
      guesses.addAll(lastEdits);
      for (Start start : longer) {
        start.visit(isStart, exists ? text.length() : found, guesses);
      }
    }

    private List<Start> grow() {
      Map<Character, Start> byLetter = new TreeMap<>();
      for (Rest rest : rests) {
        Consumer<Rest> step =
            next ->
                byLetter
                    .computeIfAbsent(next.text().charAt(0), letter -> new Start(text + letter))
                    .add(new Rest(next.text().substring(1), next.edits(), next.swapped()));
        String left = rest.text();
        if (!left.isEmpty()) {
          step.accept(new Rest(left, rest.edits(), false));
        }
        if (rest.edits() == 2) {
          addOrChangeFirst(left, edited -> step.accept(new Rest(edited, 1, false)));
          if (left.length() > 1) {
            step.accept(new Rest(swapFirst(left), 1, true));
          }
        }
      }
      return List.copyOf(byLetter.values());
    }

    private List<Term> guess() {
      List<Term> made = new ArrayList<>();
      Consumer<String> finish =
          ending -> {
            String word = Plurals.fold(text.concat(ending));
            if (!word.equals(exact)) {
              made.add(Term.word(new BytesRef(word)));
            }
          };
      for (Rest rest : rests) {
        if (rest.edits() == 1 && !rest.swapped()) {
          String left = rest.text();
          finish.accept(left);
          addOrChangeFirst(left, finish);
          if (!left.isEmpty()) {
            finish.accept(left.substring(1));
          }
          if (left.length() > 1) {
            finish.accept(swapFirst(left));
          }
        }
      }
      return made;
    }
  }

  private void addOrChangeFirst(String text, Consumer<String> edited) {
    String tail = text.isEmpty() ? null : text.substring(1);
    for (int i = 0; i < alphabet.length(); i++) {
      edited.accept(alphabet.charAt(i) + text);
      if (tail != null && alphabet.charAt(i) != text.charAt(0)) {
        edited.accept(alphabet.charAt(i) + tail);
      }
    }
  }

  private static String swapFirst(String text) {
    return "" + text.charAt(1) + text.charAt(0) + text.substring(2);
  }
}
