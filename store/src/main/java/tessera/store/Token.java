package tessera.store;

import tessera.store.log.Epoch;

/** Names a point in one cluster's history: a seq, and the epoch in which it was committed. */
public record Token(long clusterId, Epoch epoch, long seq) {
  /** Reads what {@link #encode} gave, or throws {@code invalid_request}. */
  public static Token parse(String text) {
    throw new UnsupportedOperationException();
  }

  /** An opaque, URL-safe string of letters, digits, {@code -} and {@code _}. */
  public String encode() {
    throw new UnsupportedOperationException();
  }
}
