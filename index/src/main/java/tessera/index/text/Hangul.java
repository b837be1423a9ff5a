package tessera.index.text;

import java.util.ArrayList;
import java.util.List;

/**
 * What the last character on the screen may become while Korean is typed. A syllable grows letter
 * by letter, and its last consonant moves on to the next syllable as soon as a vowel follows.
 */
final class Hangul {
  private static final int FIRST_SYLLABLE = '가';
  private static final int LAST_SYLLABLE = '힣';

  /** Folding turns a consonant that stands alone into the initial of this block. */
  private static final int FIRST_INITIAL = 0x1100;

  // The letters of each place in a syllable, in Unicode's order, spelt by the keys that type them.
  private static final String INITIALS = "ㄱㄲㄴㄷㄸㄹㅁㅂㅃㅅㅆㅇㅈㅉㅊㅋㅌㅍㅎ";
  private static final List<String> VOWELS =
      List.of("ㅏ ㅐ ㅑ ㅒ ㅓ ㅔ ㅕ ㅖ ㅗ ㅗㅏ ㅗㅐ ㅗㅣ ㅛ ㅜ ㅜㅓ ㅜㅔ ㅜㅣ ㅠ ㅡ ㅡㅣ ㅣ".split(" ", -1));
  private static final List<String> FINALS =
      List.of(" ㄱ ㄲ ㄱㅅ ㄴ ㄴㅈ ㄴㅎ ㄷ ㄹ ㄹㄱ ㄹㅁ ㄹㅂ ㄹㅅ ㄹㅌ ㄹㅍ ㄹㅎ ㅁ ㅂ ㅂㅅ ㅅ ㅆ ㅇ ㅈ ㅊ ㅋ ㅌ ㅍ ㅎ".split(" ", -1));
  private static final int PER_INITIAL = VOWELS.size() * FINALS.size();

  private Hangul() {}

  static boolean isSyllable(int character) {
    return character >= FIRST_SYLLABLE && character <= LAST_SYLLABLE;
  }

  /** Each is one syllable or two. There are none for a character of another script. */
  static List<String> continuations(int character) {
    List<String> found = new ArrayList<>();
    if (character >= FIRST_INITIAL && character < FIRST_INITIAL + INITIALS.length()) {
      addSyllables("", character - FIRST_INITIAL, "", found);
    } else if (isSyllable(character)) {
      int number = character - FIRST_SYLLABLE;
      int last = number % FINALS.size();
      if (last == 0) {
        String vowel = VOWELS.get(number % PER_INITIAL / FINALS.size());
        addSyllables("", number / PER_INITIAL, vowel, found);
      } else {
        addClosed(character - last, FINALS.get(last), found);
      }
    }
    return found;
  }

  /** The final consonant may grow into a pair, or give its last key to the next syllable. */
  private static void addClosed(int open, String keys, List<String> found) {
    for (int last = 0; last < FINALS.size(); last++) {
      if (FINALS.get(last).startsWith(keys)) {
        found.add(Character.toString(open + last));
      }
    }
    String left = Character.toString(open + FINALS.indexOf(keys.substring(0, keys.length() - 1)));
    addSyllables(left, INITIALS.indexOf(keys.charAt(keys.length() - 1)), "", found);
  }

  private static void addSyllables(String before, int initial, String vowel, List<String> found) {
    for (int rest = 0; rest < PER_INITIAL; rest++) {
      if (VOWELS.get(rest / FINALS.size()).startsWith(vowel)) {
        found.add(before + Character.toString(FIRST_SYLLABLE + initial * PER_INITIAL + rest));
      }
    }
  }
}
