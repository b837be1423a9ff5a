package tessera.index.listing;

/** One valid line of a batch. */
public sealed interface Operation {
  /** The version of an operation that has none. */
  long UNVERSIONED = -1;

  /** The listing's id as UTF-8. */
  byte[] id();

  /** Where it stood in the request, from 1. */
  int line();

  /** From 0 up, or {@link #UNVERSIONED}. See {@link FieldVersions}. */
  long version();

  record Put(int line, long version, Listing listing) implements Operation {
    @Override
    public byte[] id() {
      return listing.id();
    }
  }

  /** Sets or removes top-level fields. */
  record Patch(int line, long version, byte[] id, byte[] changes) implements Operation {}

  record Delete(int line, long version, byte[] id) implements Operation {}
}
