package tessera.index.listing;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;

/**
 * A value of a decimal or integer field in plain digits, so that two numbers give back its text.
 *
 * @param value the {@linkplain Field#sortable sortable} value
 * @param decimals how many digits follow the point, which tells 17.50 from 17.5
 */
public record Numeral(Field field, long value, int decimals) {
  public static final int MAX_DECIMALS = 7;

  /** A sign, a point and the digits of a long. */
  private static final int MAX_TEXT_BYTES = 21;

  /** What a patch sets, if it does nothing but set numerals. The rank field never holds one. */
  public static Optional<List<Numeral>> allOf(Operation.Patch patch, Schema schema) {
    List<Numeral> numerals = new ArrayList<>(2);
    Members members = new Members(patch.changes(), 0, patch.changes().length);
    while (members.next()) {
      Optional<Numeral> numeral =
          members.valueLength > 0 && isNumeralTag(members.tag, schema)
              ? parse(schema.fields().get(members.tag), members.value().utf8ToString())
              : Optional.empty();
      if (numeral.isEmpty()) {
        return Optional.empty();
      }
      numerals.add(numeral.get());
    }
    return Optional.of(numerals);
  }

  /** Makes this the field's value in a stored listing, which must have one already. */
  public void writeInto(BytesRefBuilder stored) {
    Members members = new Members(stored.bytes(), 0, stored.length());
    int start = 0;
    while (members.next() && members.tag < field.ordinal()) {
      start = members.valueOffset + members.valueLength;
    }
    if (members.tag != field.ordinal()) {
      throw new IllegalStateException("a patched listing has no " + field.name());
    }
    byte[] text = new byte[MAX_TEXT_BYTES];
    int length = MAX_TEXT_BYTES - spell(text);
    int end = members.valueOffset + members.valueLength;
    int restLength = stored.length() - end;
    int textOffset = start + 2; // After the tag and the length, which is short enough for one byte.
    stored.grow(textOffset + length + restLength);
    System.arraycopy(stored.bytes(), end, stored.bytes(), textOffset + length, restLength);
    System.arraycopy(text, MAX_TEXT_BYTES - length, stored.bytes(), textOffset, length);
    stored.setByteAt(textOffset - 1, (byte) length);
    stored.setLength(textOffset + length + restLength);
  }

  /** Whether members with this tag may hold numerals. */
  static boolean isNumeralTag(int tag, Schema schema) {
    if (tag == Member.NAMED || tag == schema.rank().ordinal()) {
      return false;
    }
    FieldType type = schema.fields().get(tag).type();
    return type == FieldType.DECIMAL || type == FieldType.INTEGER;
  }

  private static Optional<Numeral> parse(Field field, String text) {
    int point = text.indexOf('.');
    int decimals = point < 0 ? 0 : text.length() - point - 1;
    boolean plain = text.indexOf('e') < 0 && text.indexOf('E') < 0;
    if (!plain || decimals > Math.min(MAX_DECIMALS, field.places())) {
      return Optional.empty();
    }
    Numeral numeral = new Numeral(field, field.sortable(text), decimals);
    return numeral.text().equals(text) ? Optional.of(numeral) : Optional.empty(); // Not -0.
  }

  private String text() {
    byte[] text = new byte[MAX_TEXT_BYTES];
    int start = spell(text);
    return new String(text, start, MAX_TEXT_BYTES - start, US_ASCII);
  }

  /** Writes the text at the end of the array, and returns where it starts. */
  private int spell(byte[] text) {
    long rest = value;
    for (int unwritten = decimals; unwritten < field.places(); unwritten++) {
      rest /= 10;
    }
    int start = text.length;
    for (int digit = 0; digit <= decimals || rest != 0; digit++, rest /= 10) {
      if (digit == decimals && decimals > 0) {
        text[--start] = '.';
      }
      text[--start] = (byte) ('0' + Math.abs(rest % 10));
    }
    if (value < 0) {
      text[--start] = '-';
    }
    return start;
  }
}
