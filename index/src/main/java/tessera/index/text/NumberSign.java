package tessera.index.text;

import com.ibm.icu.text.UnicodeSet;
import java.text.Normalizer;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What stands before a number. The index has no signs, so only a text can tell -2.50 from +2.50.
 * Folding has made a hyphen of every dash.
 */
enum NumberSign {
  NONE("", 0),
  MINUS("-", -1),
  PLUS("+", 1),
  BOTH("±", 0),
  /** It is as likely a minus as a hyphen: "SPH-2.50", "X-1234". */
  HYPHEN("--", -1),
  /** It may be a minus, but is more often a dash or a range: "Socks - 2", "10-20". */
  DASH("- ", -1),
  /** The same of a plus: "3+1". */
  AND("+ ", 1);

  /**
   * The end of the gap before a number. Any mark may open a sign, but for those that may end the
   * start of a range: 10°-20°. A currency may stand on either side of its sign.
   */
  private static final Pattern MARK =
      Pattern.compile(
          "(?<opening>(?:[^-+±∓.°%‰\"'\\p{Pe}\\p{Sc}]|\\.\\.)[\"'“„«]?\\p{Sc}?)?"
              + "(?<mark>\\+/?-|-/?\\+|[-+±∓])\\p{Sc}?(?<space>\\s+)?\\z");

  /** More than {@link #MARK} needs of a gap. */
  private static final int MAX_GAP_CHARS = 16;

  /** All that stands between the two numbers of a range. */
  private static final Pattern RANGE = Pattern.compile("[°%‰\"'\\p{Sc}]*-\\p{Sc}?");

  private static final Pattern RAISED =
      Pattern.compile(
          "(?<![\\p{L}\\p{N}])(?:([˗⁻]|%s)|[˖⁺]|%s)(?=[.,]?\\d)"
              .formatted(RaisedMarks.raised('-'), RaisedMarks.raised('+')));

  /** Whatever {@link #lowered} changes has one of these. */
  private static final UnicodeSet LOWERED = new UnicodeSet("[˗⁻˖⁺－＋¼-¾⅐-⅞]").freeze();

  private static final Pattern SIGNED_FRACTION =
      Pattern.compile("(?<=[\\p{Pd}+±−])(?<![\\p{L}\\p{N}].)[¼-¾⅐-⅞]");

  /** What gives a number this sign at the start of a text. */
  final String mark;

  private final int direction;

  NumberSign(String mark, int direction) {
    this.mark = mark;
    this.direction = direction;
  }

  /**
   * Keeps a raised sign from being dropped as a footnote or an accent, and that of -½ from being
   * parted from it by the space that folding adds.
   */
  static String lowered(String text) {
    if (Folding.isAscii(text) || LOWERED.containsNone(text)) {
      return text;
    }
    String lowered = RAISED.matcher(text).replaceAll(sign -> sign.group(1) == null ? "+" : "-");
    return SIGNED_FRACTION
        .matcher(lowered)
        .replaceAll(
            fraction ->
                Normalizer.normalize(fraction.group(), Normalizer.Form.NFKC).replace('⁄', '/'));
  }

  /** Nothing if it may be a hyphen, a dash or an "and". */
  String sureMark() {
    return this == MINUS || this == PLUS || this == BOTH ? mark : "";
  }

  /** That of one of a folded text's pieces. */
  static NumberSign of(String folded, List<TextPiece> pieces, int index) {
    TextPiece piece = pieces.get(index);
    if (!piece.startsWithDigit() || folded.startsWith("+", piece.start())) {
      return NONE;
    }
    if (index == 0) {
      return after(" " + folded.substring(0, piece.start()));
    }
    TextPiece before = pieces.get(index - 1);
    return switch (before.kind()) {
      case WORD ->
          before.startsWithDigit() && RANGE.matcher(before.gap()).matches()
              ? DASH
              : after(before.gap());
      case UNSPACED, MARKED -> after(" " + before.gap());
      case EMOJI -> after(" " + before.text().replace('➖', '-').replace('➕', '+') + before.gap());
    };
  }

  private static NumberSign after(String gap) {
    if (gap.isBlank()) {
      return NONE;
    }
    Matcher found = MARK.matcher(gap);
    if (!found.find(Math.max(0, gap.length() - MAX_GAP_CHARS))) {
      return NONE;
    }
    boolean touches = found.group("space") == null;
    boolean isSure = touches && found.group("opening") != null;
    return switch (found.group("mark")) {
      case "-" -> isSure ? MINUS : touches ? HYPHEN : DASH;
      case "+" -> isSure ? PLUS : AND;
      default -> BOTH;
    };
  }

  /** Whether a number that is wanted with this sign is the one that a text has with its own. */
  Presence in(NumberSign own) {
    if (this == own) {
      return Presence.CERTAIN;
    }
    if (direction * own.direction < 0) {
      return Presence.GUESSED;
    }
    return switch (this) {
      case NONE ->
          own == MINUS || own == HYPHEN || own == BOTH ? Presence.LIKELY : Presence.CERTAIN;
      case HYPHEN -> own == NONE || own == BOTH ? Presence.LIKELY : Presence.CERTAIN;
      case DASH, AND -> own == BOTH ? Presence.LIKELY : Presence.CERTAIN;
      case MINUS -> own == DASH || own == HYPHEN ? Presence.LIKELY : Presence.GUESSED;
      case PLUS -> own == BOTH ? Presence.GUESSED : Presence.LIKELY;
      case BOTH -> Presence.GUESSED;
    };
  }
}
