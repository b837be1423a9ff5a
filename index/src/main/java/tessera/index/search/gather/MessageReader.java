package tessera.index.search.gather;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.SearchContext;

/**
 * Reads what a {@link MessageWriter} wrote, or throws a {@link MalformedMessageException}. No
 * length is believed beyond the bytes that are left.
 */
final class MessageReader {
  /** A list's elements can take ten times their bytes, so the context is checked after so many. */
  private static final int ELEMENTS_PER_CHECK = 1024;

  private final byte[] message;
  private final int end;
  private final SearchContext context;
  private int at;
  private int elements;

  MessageReader(byte[] message) {
    this(new BytesRef(message), () -> {});
  }

  MessageReader(BytesRef message, SearchContext context) {
    this.message = message.bytes;
    this.at = message.offset;
    this.end = message.offset + message.length;
    this.context = context;
  }

  /** A number from 0 to a bound. */
  long count(long max) {
    long value = varint();
    MalformedMessageException.unless(value >= 0 && value <= max, "has a number out of range");
    return value;
  }

  int smallCount(int max) {
    return (int) count(max);
  }

  /** How many things follow, each of at least a byte. */
  int length() {
    long length = varint();
    MalformedMessageException.unless(length >= 0 && length <= end - at, "is cut short");
    return (int) length;
  }

  long signed() {
    return BitUtil.zigZagDecode(varint());
  }

  boolean flag() {
    return count(1) == 1;
  }

  /** They are the message's own. */
  BytesRef bytes() {
    int length = length();
    at += length;
    return new BytesRef(message, at - length, length);
  }

  byte[] array() {
    return BytesRef.deepCopyOf(bytes()).bytes;
  }

  String text() {
    return new String(array(), UTF_8);
  }

  <T> List<T> list(Supplier<T> each) {
    int length = length();
    List<T> values = new ArrayList<>(length);
    while (values.size() < length) {
      values.add(each.get());
      if (++elements % ELEMENTS_PER_CHECK == 0) {
        context.check();
      }
    }
    return values;
  }

  /** Passes over a list of {@link #bytes}, and gives it as a message of its own. */
  BytesRef undecodedList() {
    int start = at;
    for (int left = length(); left > 0; left--) {
      int length = length();
      at += length;
    }
    return new BytesRef(message, start, at - start);
  }

  <T> @Nullable T optional(Supplier<T> present) {
    return flag() ? present.get() : null;
  }

  boolean hasMore() {
    return at < end;
  }

  void end() {
    MalformedMessageException.unless(!hasMore(), "has bytes left over");
  }

  private long varint() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      MalformedMessageException.unless(hasMore() && shift < Long.SIZE, "is cut short");
      byte next = message[at++];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }
}
