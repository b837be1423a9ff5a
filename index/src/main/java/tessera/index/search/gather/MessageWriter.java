package tessera.index.search.gather;

import java.util.Arrays;
import java.util.Collection;
import java.util.function.Consumer;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.io.Varints;

/** Appends the parts of an ask or a reply, for a {@link MessageReader}. */
record MessageWriter(BytesRefBuilder out) {
  MessageWriter() {
    this(new BytesRefBuilder());
  }

  /** Takes any long, and few bytes for a small one that is not negative. */
  MessageWriter count(long value) {
    Varints.append(out, value);
    return this;
  }

  MessageWriter signed(long value) {
    return count(BitUtil.zigZagEncode(value));
  }

  MessageWriter flag(boolean value) {
    return count(value ? 1 : 0);
  }

  MessageWriter bytes(BytesRef value) {
    count(value.length).out.append(value);
    return this;
  }

  MessageWriter text(String value) {
    return bytes(new BytesRef(value));
  }

  <T> MessageWriter list(Collection<T> values, Consumer<T> each) {
    count(values.size());
    values.forEach(each);
    return this;
  }

  <T> MessageWriter optional(@Nullable T value, Consumer<T> present) {
    flag(value != null);
    if (value != null) {
      present.accept(value);
    }
    return this;
  }

  byte[] toArray() {
    return Arrays.copyOf(out.bytes(), out.length());
  }
}
