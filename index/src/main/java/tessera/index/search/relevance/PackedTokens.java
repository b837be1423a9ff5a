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
import tessera.index.schema.Schema;
import tessera.index.text.Tokens;

/**
 * A growing sequence of {@link Tokens}, as longs. A token is its UTF-8, lowest byte first, filled
 * out with at least one zero byte. So most take one long, and comparing those is exact.
 */
final class PackedTokens {
  // What stands before the tokens of each value. No token starts with a control character.
  static final long TITLE = 2;
  static final long KEYWORD = 4;

  /** Of all of one listing's headline. Splitting a megabyte takes a tenth of a second. */
  private static final int MAX_CHARS = 10_000;

  private static final int LOWER_CASE = 0x20;
  private static final long EACH_BYTE = 0x0101_0101_0101_0101L;
  private static final long ALL_LOWER_CASE = LOWER_CASE * EACH_BYTE;
  private static final long TOP_BITS = EACH_BYTE << 7;

  long[] longs = new long[64];
  int length;

  private int charsLeft;

  /** Whether a token goes on after this long. */
  static boolean goesOn(long part) {
    return part >>> (Long.SIZE - Byte.SIZE) != 0;
  }

  /** The index after the token at an index. */
  static int endOf(long[] longs, int at) {
    int last = at;
    while (goesOn(longs[last])) {
      last++;
    }
    return last + 1;
  }

  static boolean isMark(long part) {
    return part == TITLE || part == KEYWORD;
  }

  void add(String token) {
    byte[] utf8 = token.getBytes(UTF_8);
    byte[] padded = Arrays.copyOf(utf8, utf8.length + Long.BYTES);
    for (int at = 0; at <= utf8.length; at += Long.BYTES) {
      append((long) BitUtil.VH_LE_LONG.get(padded, at));
    }
  }

  /** Replaces them by those of a stored listing's headline fields. */
  void read(BytesRef stored, List<Field> headline, Schema schema, StoredText text) {
    length = 0;
    charsLeft = MAX_CHARS;
    for (Field field : headline) {
      long mark = field.type() == FieldType.TEXT ? TITLE : KEYWORD;
      BytesRef json = text.jsonOf(stored, field);
      if (json.length > 0 && !addPlain(mark, json)) {
        for (String value : text.of(stored, field)) {
          if (charsLeft > 0 && !value.isEmpty()) {
            append(mark);
            Tokens.of(schema.analysis().shown(takeStartOf(value))).forEach(this::add);
          }
        }
      }
    }
  }

  /** Does for most ASCII strings what {@link Tokens} would, and says whether it could. */
  private boolean addPlain(long mark, BytesRef json) {
    byte[] bytes = ArrayUtil.grow(json.bytes, json.offset + json.length + Long.BYTES);
    int end = json.offset + json.length - 1;
    if (bytes[json.offset] != '"' || json.length > charsLeft || hasLongWord(json)) {
      return false;
    }
    longs = ArrayUtil.grow(longs, length + json.length);
    int next = length;
    int escapes = 0;
    longs[next++] = mark;
    for (int at = json.offset + 1; at < end; ) {
      boolean isWord = isLetter(bytes[at]);
      if (isWord || isDigit(bytes[at])) {
        long eight = (long) BitUtil.VH_LE_LONG.get(bytes, at);
        int run = isWord ? runOf(eight | ALL_LOWER_CASE, 'a', 'z') : runOf(eight, '0', '9');
        if (run < Long.BYTES) {
          longs[next++] = (eight | ALL_LOWER_CASE) & ((1L << (Byte.SIZE * run)) - 1);
          at += run + (bytes[at + run] == ' ' ? 1 : 0);
          continue;
        }
        long part = 0;
        // The closing quote ends the last token.
        for (int shift = 0; isWord ? isLetter(bytes[at]) : isDigit(bytes[at]); at++) {
          part |= (long) (bytes[at] | LOWER_CASE) << shift;
          shift += Byte.SIZE;
          if (shift % Long.SIZE == 0) {
            longs[next++] = part;
            part = 0;
          }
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

  /** Whether it may have a word that analysis cuts for its length. */
  private static boolean hasLongWord(BytesRef json) {
    int letters = 0;
    for (int at = 0; at < json.length && letters < Tokens.MAX_CHARS; at++) {
      letters = json.bytes[json.offset + at] == ' ' ? 0 : letters + 1;
    }
    return letters == Tokens.MAX_CHARS;
  }

  /** How many of eight bytes, from the lowest on, lie in a range of ASCII. */
  private static int runOf(long eight, char first, char last) {
    long low = eight & ~TOP_BITS;
    long inside = (low + (0x80 - first) * EACH_BYTE) & ~(low + (0x7F - last) * EACH_BYTE) & ~eight;
    return Long.numberOfTrailingZeros(~inside & TOP_BITS) / Byte.SIZE;
  }

  /** False for what may be markup, an escape, an apostrophe or part of a number. */
  private static boolean isPlainBreak(byte[] bytes, int at) {
    return switch (bytes[at]) {
      case ' ' -> true;
      case '<', '\'', '`' -> false;
      case '&' -> bytes[at + 1] == ' ';
      case '\\' -> bytes[at + 1] == '"';
      case ',', '.', '/' -> !isDigit(bytes[at + 1]);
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
