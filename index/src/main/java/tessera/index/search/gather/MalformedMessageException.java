package tessera.index.search.gather;

/** An ask or a reply that this release did not write. */
public final class MalformedMessageException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  private MalformedMessageException(String message) {
    super(message);
  }

  static void unless(boolean holds, String fault) {
    if (!holds) {
      throw new MalformedMessageException("a message between partitions " + fault);
    }
  }
}
