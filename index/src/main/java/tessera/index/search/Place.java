package tessera.index.search;

/** Where a page or an export stopped. It means the same in any snapshot and any segments. */
public final class Place {
  /** At most 300 bytes, for the request's {@code place} method. The caller adds a checksum. */
  public byte[] encode() {
    throw new UnsupportedOperationException();
  }
}
