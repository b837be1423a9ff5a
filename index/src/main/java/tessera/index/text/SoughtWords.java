package tessera.index.text;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The words and starts that one page's highlights may mark. One thread uses it.
 *
 * <p>Codes and measures take most of the rules' time, and seldom hold such a word. The rules join,
 * cut and respell them, but leave each word's <i>anchor</i> alone: its first three letters or
 * digits, without zeros, and ending with its first number. A text that has no anchor is spared.
 */
public final class SoughtWords {
  private static final int ANCHOR_CHARS = 3;
  private static final int CODE_BITS = 6;

  /** The rules put letters for these, as in 12" and 3*4. */
  private static final String SPELT_OUT = "\"'`+*";

  private final Set<String> words = new HashSet<>();
  private final List<String> starts = new ArrayList<>(0);

  /** A bit for a hash of each anchor. */
  private final long[] anchors = new long[Long.SIZE];

  /** By the first letter of an English stem, a bit for each second letter of its words. */
  private final int[] englishOpenings = new int[Integer.SIZE];

  private boolean hasStems;
  private boolean hasWordWithoutAnchor;

  public void add(String word) {
    if (words.add(word)) {
      addAnchors(word);
    }
  }

  public void addStart(String start) {
    starts.add(start);
    addAnchors(start);
  }

  boolean has(String word) {
    boolean isSought = words.contains(word);
    for (int i = 0; !isSought && i < starts.size(); i++) {
      isSought = word.startsWith(starts.get(i));
    }
    return isSought;
  }

  boolean hasStems() {
    return hasStems;
  }

  /** False if the run of ASCII letters in a range surely has none of the stems. */
  boolean mayHaveStem(String text, int from, int to, Language language) {
    return language != Language.ENGLISH
        || to - from < 2
        || (englishOpenings[text.charAt(from) % Integer.SIZE] >>> text.charAt(from + 1) & 1) != 0;
  }

  /** False if, stems aside, the rules surely give a range of a text none of them. */
  boolean mayBeIn(String text, int from, int to) {
    for (int at = from, last = 0; at < to; at++) {
      char c = text.charAt(at);
      if (c >= 0x80 || SPELT_OUT.indexOf(c) >= 0) {
        return true;
      }
      if (codeOf(c) != 0) {
        last = (last << CODE_BITS) | codeOf(c);
        for (int length = 1; length <= ANCHOR_CHARS; length++) {
          int bit = bitOf(last & ((1 << (length * CODE_BITS)) - 1));
          if ((anchors[bit / Long.SIZE] >>> bit & 1) != 0) {
            return true;
          }
        }
      }
    }
    return hasWordWithoutAnchor;
  }

  private void addAnchors(String word) {
    if (Language.isStem(word)) {
      hasStems = true;
      addEnglishOpening(word);
    } else if (word.isEmpty() || word.charAt(0) < 0x80) {
      addAnchor(word);
      Plurals.otherOpenings(word, this::addAnchor);
    }
  }

  /** Porter's stemmer keeps a word's first letter, and its second unless that ends the stem. */
  private void addEnglishOpening(String stem) {
    int first = Language.ENGLISH.stemMark().length();
    if (stem.length() <= first) {
      Arrays.fill(englishOpenings, -1);
    } else {
      englishOpenings[stem.charAt(first) % Integer.SIZE] |=
          stem.length() > first + 2 ? 1 << stem.charAt(first + 1) : -1;
    }
  }

  private void addAnchor(String word) {
    int anchor = 0;
    boolean inNumber = false;
    for (int at = 0, length = 0; at < word.length() && length < ANCHOR_CHARS; at++) {
      char c = word.charAt(at);
      if (!Ascii.isDigit(c) && (inNumber || !Ascii.isLetter(c))) {
        break;
      }
      inNumber = Ascii.isDigit(c);
      if (codeOf(c) != 0) {
        anchor = (anchor << CODE_BITS) | codeOf(c);
        length++;
      }
    }
    hasWordWithoutAnchor |= anchor == 0;
    anchors[bitOf(anchor) / Long.SIZE] |= 1L << bitOf(anchor);
  }

  /** 0 for what is no part of an anchor. */
  private static int codeOf(char ascii) {
    int small = ascii | 0x20;
    return Ascii.isDigit(ascii) ? ascii - '0' : Ascii.isLetter(small) ? small - 'a' + 10 : 0;
  }

  private static int bitOf(int anchor) {
    return (anchor * 0x9E37_79B9) >>> (Integer.SIZE - 2 * CODE_BITS);
  }
}
