package tessera.index.text;

/**
 * Words as one field has them. A schema that is indexed by field has each word twice: as it is, and
 * behind its field's mark. To the dictionary and to a plan both are just words.
 */
public final class FieldWords {
  /** What every mark starts with, and no other word. */
  public static final char SIGN = '\1';

  /** In chars and in bytes. */
  public static final int MARK_LENGTH = 3;

  private FieldWords() {}

  /** That of the field with an ordinal. It has no digit, so a word has one only of its own. */
  public static String markOf(int ordinal) {
    return "" + SIGN + (char) ('A' + ordinal / 16) + (char) ('A' + ordinal % 16);
  }
}
