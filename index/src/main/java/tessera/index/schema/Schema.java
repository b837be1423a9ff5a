package tessera.index.schema;

import java.util.List;
import java.util.Optional;

/** The indexed fields of a cluster's listings. Immutable; equal schemas have equal JSON. */
public final class Schema {
  /** The default schema, for marketplace listings. */
  public static Schema listings() {
    throw new UnsupportedOperationException();
  }

  /** Reads a schema file, or throws a {@link tessera.index.Refusal} that names the fault. */
  public static Schema parse(String json) {
    throw new UnsupportedOperationException();
  }

  public String toJson() {
    throw new UnsupportedOperationException();
  }

  /** A hash of the schema, by which a segment names the schema that it was built for. */
  public long fingerprint() {
    throw new UnsupportedOperationException();
  }

  /** All fields, by ordinal. The first is {@code id}. */
  public List<Field> fields() {
    throw new UnsupportedOperationException();
  }

  public Optional<Field> field(String name) {
    throw new UnsupportedOperationException();
  }

  /** The numeric field that orders listings, highest first. Absent counts as zero. */
  public Field rank() {
    throw new UnsupportedOperationException();
  }
}
