package tessera.index.search.relevance;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import tessera.index.listing.StoredText;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.text.Analysis;
import tessera.index.text.Tokens;

/**
 * A growing sequence of {@link Tokens}, as longs. A token is its UTF-8, lowest byte first, filled
 * out with at least one zero byte. So most take one long, and comparing those is exact.
 */
final class PackedTokens {
  // What stands before the tokens of each value. No token starts with a control character.
  static final long TITLE = 1;
  static final long KEYWORD = 2;

  /** Of all of one listing's headline. Splitting a megabyte takes a tenth of a second. */
  private static final int MAX_CHARS = 10_000;

  private static final int LOWER_CASE = 0x20;

  long[] longs = new long[64];
  int length;

  private int charsLeft;

  /** Whether a token goes on after this long. */
  static boolean goesOn(long part) {
    return part >>> (Long.SIZE - Byte.SIZE) != 0;
  }

  void add(String token) {
    byte[] utf8 = token.getBytes(UTF_8);
    byte[] padded = Arrays.copyOf(utf8, utf8.length + Long.BYTES);
    for (int at = 0; at <= utf8.length; at += Long.BYTES) {
      append((long) BitUtil.VH_LE_LONG.get(padded, at));
    }
  }

  /** Replaces them by those of a stored listing's headline fields. */
  void read(BytesRef stored, List<Field> headline, Analysis analysis, StoredText text) {
    length = 0;
    charsLeft = MAX_CHARS;
    for (Field field : headline) {
      long mark = field.type() == FieldType.TEXT ? TITLE : KEYWORD;
      BytesRef json = text.jsonOf(stored, field);
      if (json.length > 0 && !addPlain(mark, json)) {
        for (String value : text.of(stored, field)) {
          if (charsLeft > 0 && !value.isEmpty()) {
            append(mark);
            Tokens.of(analysis.shown(takeStartOf(value))).forEach(this::add);
          }
        }
      }
    }
  }

  /** Does for most ASCII strings what {@link Tokens} would, and says whether it could. */
  private boolean addPlain(long mark, BytesRef json) {
    byte[] bytes = json.bytes;
    int end = json.offset + json.length - 1;
    if (bytes[json.offset] != '"' || json.length > charsLeft) {
      return false;
    }
    longs = ArrayUtil.grow(longs, length + json.length);
    int next = length;
    int escapes = 0;
    longs[next++] = mark;
    for (int at = json.offset + 1; at < end; ) {
      boolean isWord = isLetter(bytes[at]);
      if (isWord || isDigit(bytes[at])) {
        long part = 0;
        // The closing quote ends the last token.
        for (int shift = 0; isWord ? isLetter(bytes[at]) : isDigit(bytes[at]); at++) {
          part |= (long) (bytes[at] | LOWER_CASE) << shift;
          shift += Byte.SIZE;
          if (shift % Long.SIZE == 0) {
            longs[next++] = part;
            part = 0;
          }
          at += bytes[at + 1] == '\'' ? 1 : 0;
        }
        longs[next++] = part;
      } else if (isPlainBreak(bytes, at)) {
        escapes += bytes[at++] == '\\' ? 1 : 0;
      } else {
        return false;
      }
    }
    length = next;
    charsLeft -= json.length - 2 - escapes;
    return true;
  }

  /** False for what may be markup, an escape, an apostrophe or part of a number. */
  private static boolean isPlainBreak(byte[] bytes, int at) {
    return switch (bytes[at]) {
      case ' ' -> true;
      case '<', '\'', '`' -> false;
      case '&' -> bytes[at + 1] == ' ';
      case '\\' -> bytes[at + 1] == '"';
      case ',' -> !isDigit(bytes[at + 1]);
      default -> bytes[at] > 0;
    };
  }

  private static boolean isLetter(byte ascii) {
    return (char) ((ascii | LOWER_CASE) - 'a') <= 'z' - 'a';
  }

  private static boolean isDigit(byte ascii) {
    return (char) (ascii - '0') <= '9' - '0';
  }

  private String takeStartOf(String text) {
    int end = 0;
    for (; end < text.length() && charsLeft > 0; charsLeft--) {
      end += Character.charCount(text.codePointAt(end));
    }
    return text.substring(0, end);
  }

  private void append(long part) {
    longs = ArrayUtil.grow(longs, length + 1);
    longs[length++] = part;
  }
}
