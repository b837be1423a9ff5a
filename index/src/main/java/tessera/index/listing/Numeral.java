package tessera.index.listing;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.lucene.util.BytesRef;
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
    BytesRef text = new BytesRef(text().getBytes(US_ASCII));
    byte[] member = Member.encode(List.of(new Member(field.ordinal(), Member.NONE, text)));
    int end = members.valueOffset + members.valueLength;
    int restLength = stored.length() - end;
    stored.grow(start + member.length + restLength);
    System.arraycopy(stored.bytes(), end, stored.bytes(), start + member.length, restLength);
    System.arraycopy(member, 0, stored.bytes(), start, member.length);
    stored.setLength(start + member.length + restLength);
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
    return BigDecimal.valueOf(value, field.places()).setScale(decimals).toPlainString();
  }
}
