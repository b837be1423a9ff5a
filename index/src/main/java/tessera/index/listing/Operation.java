package tessera.index.listing;

/** One valid line of a batch. */
public sealed interface Operation {
  /** The listing's id as UTF-8. */
  byte[] id();

  /** Where it stood in the request, from 1. */
  int line();

  record Put(int line, Listing listing) implements Operation {
    @Override
    public byte[] id() {
      return listing.id();
    }
  }

  /** Sets or removes top-level fields. */
  record Patch(int line, byte[] id, byte[] changes) implements Operation {}

  record Delete(int line, byte[] id) implements Operation {}
}
