package tessera.index.text;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.lang.UProperty;
import com.ibm.icu.lang.UScript;
import java.util.ArrayList;
import java.util.List;

/**
 * What 0.4.0 has for {@link Tokens}, by which a cluster answers until every node is upgraded.
 *
 * <p>A token is a run of letters, a run of digits, or one character of an unspaced script. Case,
 * accents and apostrophes are folded, and plurals are not.
 */
public final class PreviousTokens {
  private enum Kind {
    BREAK,
    LETTER,
    DIGIT,
    UNSPACED
  }

  private PreviousTokens() {}

  public static List<String> of(String text) {
    String folded = Folding.fold(text).replace("'", "");
    List<String> tokens = new ArrayList<>();
    Kind open = Kind.BREAK;
    int start = 0;
    for (int at = 0; at <= folded.length(); ) {
      int c = at < folded.length() ? folded.codePointAt(at) : ' ';
      Kind kind = kindOf(c);
      if (kind != open || kind == Kind.UNSPACED) {
        if (open != Kind.BREAK) {
          tokens.add(folded.substring(start, at));
        }
        open = kind;
        start = at;
      }
      at += Character.charCount(c);
    }
    return tokens;
  }

  private static Kind kindOf(int c) {
    if (c < 0x80) {
      return Ascii.isLetter(c) ? Kind.LETTER : Ascii.isDigit(c) ? Kind.DIGIT : Kind.BREAK;
    }
    if (!UCharacter.hasBinaryProperty(c, UProperty.ALPHABETIC)) {
      return UCharacter.isDigit(c) ? Kind.DIGIT : Kind.BREAK;
    }
    int script = UScript.getScript(c);
    return UScript.breaksBetweenLetters(script) || script == UScript.HANGUL
        ? Kind.UNSPACED
        : Kind.LETTER;
  }
}
