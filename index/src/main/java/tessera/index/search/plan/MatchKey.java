package tessera.index.search.plan;

import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/** Spells out all that an entry of the {@link MatchCache} follows from, but its segment. */
@SuppressWarnings("EnumOrdinal") // A key outlasts no process.
public final class MatchKey {
  /** What starts a key, so that no two kinds have one in common. */
  public enum Kind {
    FORM,
    FORMS,
    SETTLED_FORMS,
    MATCHES,
    INEXACT_FORMS,
    SHARES,
    INTERSECTION,
    NUMBER
  }

  /** Only a pasted text with many synonyms has more, and is then not kept. */
  static final int MAX_INTS = 1_024;

  final int[] ints;
  final long hash;

  private MatchKey(int[] ints) {
    this.ints = ints;
    long mixed = 0;
    for (int value : ints) {
      mixed = (mixed + value) * 0x9E37_79B9_7F4A_7C15L;
      mixed ^= mixed >>> 29;
    }
    hash = mixed;
  }

  public static Builder of(Kind kind) {
    return new Builder().add(kind.ordinal());
  }

  static MatchKey ofNumber(int low, int high) {
    return new MatchKey(new int[] {Kind.NUMBER.ordinal(), low, high});
  }

  /** That of a {@link MatchCache.Shelf}'s key. It is positive. */
  long number() {
    return Integer.toUnsignedLong(ints[1]) | ((long) ints[2] << Integer.SIZE);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof MatchKey key && hash == key.hash && Arrays.equals(ints, key.ints);
  }

  @Override
  public int hashCode() {
    return (int) hash;
  }

  /** Whatever has no fixed length comes after its length. */
  public static final class Builder {
    private int[] ints = new int[12];
    private int length;
    private boolean isTooLong;

    private Builder() {}

    public Builder add(int value) {
      if (makeRoom(1)) {
        ints[length++] = value;
      }
      return this;
    }

    public Builder add(long value) {
      return add((int) value).add((int) (value >>> Integer.SIZE));
    }

    public Builder add(boolean value) {
      return add(value ? 1 : 0);
    }

    public Builder add(byte[] bytes, int offset, int count) {
      int intCount = Math.ceilDiv(count, Integer.BYTES);
      if (add(count).makeRoom(intCount)) {
        for (int i = 0; i < count; i++) {
          ints[length + (i >>> 2)] |= Byte.toUnsignedInt(bytes[offset + i]) << (Byte.SIZE * i);
        }
        length += intCount;
      }
      return this;
    }

    public Builder add(String text) {
      if (add(text.length()).makeRoom(text.length())) {
        for (int i = 0; i < text.length(); i++) {
          ints[length++] = text.charAt(i);
        }
      }
      return this;
    }

    /** Null stands for one that was too long, as this one then is. */
    public Builder add(@Nullable MatchKey part) {
      isTooLong |= part == null;
      if (part != null && add(part.ints.length).makeRoom(part.ints.length)) {
        System.arraycopy(part.ints, 0, ints, length, part.ints.length);
        length += part.ints.length;
      }
      return this;
    }

    /** Null if it is too long. */
    public @Nullable MatchKey build() {
      return isTooLong ? null : new MatchKey(Arrays.copyOf(ints, length));
    }

    private boolean makeRoom(int more) {
      isTooLong |= more > MAX_INTS - length;
      if (!isTooLong && length + more > ints.length) {
        ints = ArrayUtil.growExact(ints, 2 * (length + more));
      }
      return !isTooLong;
    }
  }
}
