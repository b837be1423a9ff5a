package tessera.cli.feed;

import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tessera.index.schema.Field;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.StringNode;

/**
 * How text and lists are written in a table, and read back. A list is a JSON array. Text that a
 * spreadsheet would take for a formula, a number or a date gets an apostrophe in front, as does
 * text that an import would take for JSON or for no value.
 */
final class Cells {
  /** What databases write for no value. */
  static final Set<String> NULLS = Set.of("\\N", "NULL");

  /** What programs and people write for no value, and what may also be a name or a code. */
  static final Set<String> DOUBTFUL_NULLS =
      Set.of(
          "null",
          "Null",
          "(null)",
          "(NULL)",
          "<null>",
          "<NULL>",
          "(blank)",
          "\\\\N",
          "[NULL]",
          "nil",
          "<nil>",
          "None",
          "undefined",
          "NA",
          "<NA>",
          "N/A",
          "n/a",
          "NaN",
          "nan",
          "NaT");

  /** Such as {@code #N/A} and {@code #REF!}, in any language. */
  private static final Pattern ERROR = Pattern.compile("#(N/?[ADV]|[¡¿]?[\\p{Lu}/0]{3,10}[!?])");

  private static final String GUARD = "'";

  /** Comes before the JSON of a value that does not fit its field. */
  private static final String MISFIT = MetadataMembers.PREFIX + "misfit ";

  private static final String LIST = "\\[\\s*[\"\\]]";
  private static final String FORMULA = "[=+\\-@＝＋－＠]";
  private static final String NUMBER_OR_DATE = "[(\\p{Sc}.]*\\d[\\d\\p{Sc} .,:/%)eE+-]*$";
  private static final String MONTH =
      "jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(t|tember)?"
          + "|oct(ober)?|nov(ember)?|dec(ember)?";
  private static final String WORDED_DATE =
      "(?=.{0,10}\\d)(?i:[\\d .,:/-]*+(" + MONTH + ")?[\\d .,:/-]*+([ap]m?)?)$";
  private static final String WORD = "(?i:true|false|#n/a|(grand |sub)?total:?)$";
  private static final Pattern STARTS_JSON = Pattern.compile("[\\[{\\d-]|true$|false$");
  private static final Pattern STARTS_LIST = Pattern.compile(LIST);
  private static final Pattern LOOSE_LIST = Pattern.compile("\\[\\s*([\"'\\]]|\\d+\\s*,)");
  private static final Pattern NEEDS_GUARD =
      Pattern.compile(
          "'*+("
              + String.join("|", "$", FORMULA, LIST, NUMBER_OR_DATE, WORDED_DATE, WORD, MISFIT)
              + ")");

  /** A formula that only keeps a spreadsheet from converting its text. */
  private static final Pattern TEXT_FORMULA =
      Pattern.compile("=(?:T\\((?=.*\\)$))?\"([^\"]*+(?:\"\"[^\"]*+)*+)\"\\)?");

  /** As Excel writes them in English, German, French and Spanish. */
  private static final String SHORT_MONTH =
      "Jan|Feb|Mar|Apr|May|Jun|Jul|Aug|Sep|Oct|Nov|Dec|Mrz|Mär|Mai|Okt|Dez"
          + "|janv|févr|mars|avr|mai|juin|juil|août|sept|oct|nov|déc"
          + "|ene|feb|mar|abr|may|jun|jul|ago|sep|dic";

  /** What a spreadsheet makes of a code: a rounded, float or grouped number, a date, a formula. */
  private static final Pattern DAMAGED_CODE =
      Pattern.compile(
          ("\\d([.,]\\d+)?[Ee]\\+\\d+|\\d[.,]\\d+[Ee]\\d\\d|\\d{6,}[.,]00?|\\d{1,3}(,\\d{3}){3,9}"
                  + "|\\d\\d?-(_)|\\d\\d\\. (_)|(_)-\\d\\d|=[A-Z]*[(\"].*")
              .replace("_", SHORT_MONTH));

  static final String DAMAGED = "looks like a code that a spreadsheet has rounded or reformatted";

  private Cells() {}

  /** The text of {@code ="007"}. Any other cell is left as it is. */
  static String withoutTextFormula(String cell) {
    if (!cell.stripLeading().startsWith("=")) {
      return cell;
    }
    Matcher formula = TEXT_FORMULA.matcher(cell.strip());
    return formula.matches() ? formula.group(1).replace("\"\"", "\"") : cell;
  }

  static boolean isDamagedCode(String text) {
    return DAMAGED_CODE.matcher(text).matches();
  }

  static BadRow damagedCode(String name, String text) {
    return BadRow.value(name, text, DAMAGED + ": save that column as text, or give --trust-codes");
  }

  static String write(JsonNode value) {
    if (!value.isString()) {
      return JsonValues.text(value);
    }
    return needsGuard(value.asString()) ? GUARD + value.asString() : value.asString();
  }

  static String writeMisfit(JsonNode value) {
    return MISFIT + value;
  }

  /** The value of a cell that {@link #writeMisfit} gave. */
  static Optional<JsonNode> misfitIn(String cell) {
    try {
      return cell.startsWith(MISFIT)
          ? JsonValues.read(cell.substring(MISFIT.length())).asOptional()
          : Optional.empty();
    } catch (JacksonException prose) {
      return Optional.empty();
    }
  }

  /** Throws a {@link BadRow} if a field's text may be a fault, or stand for no value. */
  static void requireValue(String text, String name, Field field) {
    if (isError(text)) {
      throw BadRow.value(
          name,
          text,
          "is a spreadsheet's error: mend it, or to read no value, give --null '" + text + "'");
    }
    if (NULLS.contains(text) || DOUBTFUL_NULLS.contains(text)) {
      String otherwise = field.type().isNumeric() ? "" : ", or else --null ''";
      throw BadRow.value(
          name, text, "may stand for no value: if so give --null '" + text + "'" + otherwise);
    }
  }

  static boolean isError(String text) {
    return text.startsWith("#") && ERROR.matcher(text).matches();
  }

  static boolean isGuarded(String cell) {
    return cell.startsWith(GUARD) && needsGuard(cell.substring(GUARD.length()));
  }

  static String unguarded(String cell) {
    return isGuarded(cell) ? cell.substring(GUARD.length()) : withoutTextFormula(cell).strip();
  }

  /** An export guards all text that is also JSON, so in its cells JSON stands for itself. */
  static JsonNode readTyped(String text) {
    if (STARTS_JSON.matcher(text).lookingAt()) {
      try {
        JsonNode value = JsonValues.read(text);
        return value.isMissingNode() ? StringNode.valueOf(text) : value;
      } catch (JacksonException prose) {
        return StringNode.valueOf(text);
      }
    }
    return StringNode.valueOf(text);
  }

  /**
   * Whether it starts and ends as a list of strings, or of several integers, does in JSON or
   * Python.
   */
  static boolean looksLikeList(String text) {
    return text.endsWith("]") && LOOSE_LIST.matcher(text).lookingAt();
  }

  /** The text or list in a cell that has no guard and no space around it. */
  static JsonNode read(String text) {
    if (text.endsWith("]") && STARTS_LIST.matcher(text).lookingAt()) {
      try {
        JsonNode list = JsonValues.read(text);
        return list.isArray() ? list : StringNode.valueOf(text);
      } catch (JacksonException prose) {
        return StringNode.valueOf(text);
      }
    }
    return StringNode.valueOf(text);
  }

  private static boolean needsGuard(String text) {
    String unguarded = text.startsWith(GUARD) ? text.replaceFirst("^'+", "") : text;
    return unguarded.strip().length() < unguarded.length()
        || NEEDS_GUARD.matcher(text).lookingAt()
        || looksLikeList(unguarded)
        || ((unguarded.endsWith("}") || unguarded.endsWith("]"))
            && readTyped(unguarded).isContainer())
        || NULLS.contains(unguarded)
        || DOUBTFUL_NULLS.contains(unguarded)
        || isDamagedCode(unguarded)
        || isError(unguarded);
  }
}
