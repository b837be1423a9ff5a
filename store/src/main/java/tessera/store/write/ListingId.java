package tessera.store.write;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A listing's id as a key. It is hashed as it is parsed, which spares the flush's serial step. */
public final class ListingId implements Comparable<ListingId> {
  private final byte[] bytes;
  private final int hash;

  public ListingId(byte[] bytes) {
    this.bytes = bytes;
    this.hash = Arrays.hashCode(bytes);
  }

  public byte[] bytes() {
    return bytes;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ListingId id && Arrays.equals(bytes, id.bytes);
  }

  @Override
  public int hashCode() {
    return hash;
  }

  /** Keeps a hash map quick even if many ids have the same hash. */
  @Override
  public int compareTo(ListingId other) {
    return Arrays.compareUnsigned(bytes, other.bytes);
  }
}
