package tessera.index.search.fuzzy;

import static tessera.index.search.fuzzy.WordFilter.AND_MORE;
import static tessera.index.search.fuzzy.WordFilter.ANY_LETTER;
import static tessera.index.search.fuzzy.WordFilter.BLANK;
import static tessera.index.search.fuzzy.WordFilter.EMPTY_HASH;
import static tessera.index.search.fuzzy.WordFilter.extend;

import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.terms.Term;
import tessera.index.text.Alphabets;
import tessera.index.text.Plurals;
import tessera.index.text.QueryWord;

/**
 * Finds the words that a typed word may be a slip for. An edit adds, drops or changes a letter, or
 * swaps two neighbours, and no letter is edited twice.
 *
 * <p>The last edit takes four questions to a {@link WordFilter} at each place, whatever the
 * alphabet. Of two edits the first is tried letter by letter, but only as far as some word starts
 * so. That makes about 30 questions for one edit, and a few thousand at most for two.
 */
final class Typos {
  private static final int PLACES_PER_BATCH = 16;
  private static final int GUESSES_PER_BATCH = 256;

  /** Most starts that a first edit makes lead nowhere before they are this long. */
  private static final int USUAL_DEAD_END = 4;

  // The questions that are asked at a place.
  private static final int ADDED = 0;
  private static final int CHANGED = 1;
  private static final int DROPPED = 2;
  private static final int SWAPPED = 3;
  private static final int QUESTIONS = 4;

  /**
   * Where the last edit may be made.
   *
   * @param start what comes before it, in the first {@code length} letters
   * @param rest the index of the typed word's letter that comes next
   * @param next the letters that may follow the start
   */
  private record Place(char[] start, int length, int rest, long next) {}

  private final WordFilter words;
  private final Set<Term> found;
  private final char[] typed;
  private final String alphabet;
  private final long wholeAlphabet;

  // By index in the typed word: the hash of the rest, and what that rest multiplies a hash by.
  private final long[] restHashes;
  private final long[] restFactors;

  private final Place[] places = new Place[PLACES_PER_BATCH];
  private final long[] questions = new long[QUESTIONS * PLACES_PER_BATCH];
  private int placeCount;

  private final char[] guess;
  private final BytesRefBuilder utf8 = new BytesRefBuilder();
  private final List<Term> guesses = new ArrayList<>();

  /** Adds the terms of all such words that a filter covers, and perhaps of a few others. */
  static void find(QueryWord word, WordFilter words, Set<Term> found) {
    Typos typos = new Typos(word.typed(), words, found);
    if (word.maxTypos() < 2) {
      typos.editOnce();
    } else {
      typos.editTwice();
    }
    typos.makeLastEdits();
    typos.sift();
  }

  private Typos(String word, WordFilter words, Set<Term> found) {
    this.words = words;
    this.found = found;
    typed = word.toCharArray();
    alphabet = Alphabets.of(word);
    guess = new char[typed.length + 2];
    long all = 0;
    for (int i = 0; i < alphabet.length(); i++) {
      all |= 1L << alphabet.charAt(i);
    }
    wholeAlphabet = all;
    restHashes = new long[typed.length + 1];
    restFactors = new long[typed.length + 1];
    restFactors[typed.length] = 1;
    for (int at = typed.length - 1; at >= 0; at--) {
      restHashes[at] = typed[at] * restFactors[at + 1] + restHashes[at + 1];
      restFactors[at] = restFactors[at + 1] * WordFilter.HASH_BASE;
    }
  }

  private void editOnce() {
    long hash = EMPTY_HASH;
    for (int at = 0; at <= typed.length; at++) {
      add(new Place(typed, at, at, ANY_LETTER), hash);
      hash = extend(hash, typedAt(at));
    }
  }

  private void editTwice() {
    editOnce();
    long[] soon = new long[2 * USUAL_DEAD_END * alphabet.length()];
    long hash = EMPTY_HASH;
    for (int at = 0; at <= typed.length; at++) {
      long next = nextLetters(typed, at, hash, typed.length - at - 2);
      prefetchStarts(at, hash, next, soon);
      editFirstAt(at, hash, next);
      if (!has(next, typedAt(at))) {
        return;
      }
      hash = extend(hash, typedAt(at));
    }
  }

  private void prefetchStarts(int at, long hash, long next, long[] soon) {
    int count = 0;
    for (int i = 0; i < alphabet.length(); i++) {
      if (has(next, alphabet.charAt(i))) {
        long added = extend(hash, alphabet.charAt(i));
        long changed = added;
        soon[count++] = extend(added, AND_MORE);
        for (int more = 0; more < Math.max(1, USUAL_DEAD_END - 1 - at); more++) {
          added = extend(added, typedAt(at + more));
          changed = extend(changed, typedAt(at + more + 1));
          soon[count++] = extend(added, AND_MORE);
          soon[count++] = extend(changed, AND_MORE);
        }
      }
    }
    words.prefetch(soon, count);
  }

  private void editFirstAt(int at, long hash, long next) {
    for (int i = 0; i < alphabet.length(); i++) {
      char letter = alphabet.charAt(i);
      if (has(next, letter)) {
        follow(edited(at, at, letter), at + 1, at, extend(hash, letter));
        if (at < typed.length && letter != typed[at]) {
          follow(edited(at, at + 1, letter), at + 1, at + 1, extend(hash, letter));
        }
      }
    }
    if (at < typed.length) {
      follow(edited(at, at + 1), at, at + 1, hash);
    }
    if (at + 1 < typed.length && has(next, typed[at + 1])) {
      long swapped = extend(extend(hash, typed[at + 1]), typed[at]);
      follow(edited(at, at + 2, typed[at + 1], typed[at]), at + 2, at + 2, swapped);
    }
  }

  /** The typed word, with other letters in place of a range. */
  private char[] edited(int from, int to, char... letters) {
    char[] text = new char[from + letters.length + typed.length - to];
    System.arraycopy(typed, 0, text, 0, from);
    System.arraycopy(letters, 0, text, from, letters.length);
    System.arraycopy(typed, to, text, from + letters.length, typed.length - to);
    return text;
  }

  /** Goes on through a once-edited word from just after its edit, while some word starts so. */
  private void follow(char[] text, int firstLength, int firstRest, long firstHash) {
    long hash = firstHash;
    for (int length = firstLength, rest = firstRest; rest <= typed.length; length++, rest++) {
      long next = nextLetters(text, length, hash, typed.length - rest - 1);
      add(new Place(text, length, rest, next), hash);
      if (!has(next, typedAt(rest))) {
        return;
      }
      hash = extend(hash, typedAt(rest));
    }
  }

  private long nextLetters(char[] start, int length, long hash, int more) {
    return words.nextLetters(start, length, extend(hash, AND_MORE), Math.max(1, more));
  }

  /** Queues a place, whose start has this hash. */
  private void add(Place place, long hash) {
    int first = QUESTIONS * placeCount;
    int rest = place.rest;
    long swapped = extend(extend(hash, typedAt(rest + 1)), typedAt(rest));
    questions[first + ADDED] = withRest(extend(hash, BLANK), rest);
    questions[first + CHANGED] = withRest(extend(hash, BLANK), rest + 1);
    // Where the next letter rules an edit out, asking twice about another saves a cache miss.
    questions[first + DROPPED] =
        mayDrop(place) ? withRest(hash, rest + 1) : questions[first + ADDED];
    questions[first + SWAPPED] =
        maySwap(place) ? withRest(swapped, rest + 2) : questions[first + ADDED];
    places[placeCount++] = place;
    if (placeCount == places.length) {
      makeLastEdits();
    }
  }

  private boolean mayDrop(Place place) {
    return place.rest + 1 == typed.length || maySwap(place);
  }

  private boolean maySwap(Place place) {
    return place.rest + 1 < typed.length && has(place.next, typed[place.rest + 1]);
  }

  private void makeLastEdits() {
    words.prefetch(questions, QUESTIONS * placeCount);
    for (int i = 0; i < placeCount; i++) {
      Place place = places[i];
      int first = QUESTIONS * i;
      int rest = place.rest;
      fill(place, words.fillers(questions[first + ADDED]), rest);
      if (rest < typed.length) {
        fill(place, words.fillers(questions[first + CHANGED]), rest + 1);
      }
      if (mayDrop(place) && words.mayHaveSpelling(questions[first + DROPPED])) {
        offer(place, 0, rest + 1);
      }
      if (maySwap(place) && words.mayHaveSpelling(questions[first + SWAPPED])) {
        guess[place.length] = typed[rest + 1];
        guess[place.length + 1] = typed[rest];
        offer(place, 2, rest + 2);
      }
    }
    placeCount = 0;
    if (guesses.size() >= GUESSES_PER_BATCH) {
      sift();
    }
  }

  private void sift() {
    words.sift(guesses, found);
    guesses.clear();
  }

  private void fill(Place place, long fillers, int rest) {
    long letters = fillers & place.next & wholeAlphabet;
    for (int i = 0; letters != 0 && i < alphabet.length(); i++) {
      char letter = alphabet.charAt(i);
      if (has(letters, letter) && (rest == place.rest || letter != typed[place.rest])) {
        guess[place.length] = letter;
        offer(place, 1, rest);
      }
    }
  }

  /** Tries a place's start, then so many letters that are in the guess already, then a rest. */
  private void offer(Place place, int between, int rest) {
    System.arraycopy(place.start, 0, guess, 0, place.length);
    System.arraycopy(typed, rest, guess, place.length + between, typed.length - rest);
    int letters = place.length + between + typed.length - rest;
    CharSequence form =
        Plurals.mayFold(guess, letters)
            ? Plurals.fold(new String(guess, 0, letters))
            : CharBuffer.wrap(guess, 0, letters);
    utf8.copyChars(form);
    guesses.add(Term.word(utf8.get()));
  }

  private long withRest(long hash, int rest) {
    return rest > typed.length ? hash : hash * restFactors[rest] + restHashes[rest];
  }

  private char typedAt(int index) {
    return index < typed.length ? typed[index] : BLANK;
  }

  private static boolean has(long letters, char letter) {
    return ((letters >>> letter) & 1) != 0;
  }
}
