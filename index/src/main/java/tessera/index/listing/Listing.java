package tessera.index.listing;

import java.util.List;
import java.util.OptionalLong;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;

/**
 * A valid listing: its stored form, which gives back every value as written, and its typed values.
 */
public final class Listing {
  /** Reads back what {@link #stored()} gave. */
  public static Listing fromStored(byte[] stored, Schema schema) {
    throw new UnsupportedOperationException();
  }

  /** The id as UTF-8. */
  public byte[] id() {
    throw new UnsupportedOperationException();
  }

  public byte[] stored() {
    throw new UnsupportedOperationException();
  }

  /** The values of a text or keyword field; empty if absent. */
  public List<String> strings(Field field) {
    throw new UnsupportedOperationException();
  }

  /**
   * The {@linkplain Field#sortable sortable} value of a numeric field. The rank field always has
   * one.
   */
  public OptionalLong number(Field field) {
    throw new UnsupportedOperationException();
  }

  /**
   * This listing with the patch's fields set or removed.
   *
   * @throws tessera.index.Refusal if the result is too large
   */
  public Listing patched(Operation.Patch patch) {
    throw new UnsupportedOperationException();
  }
}
