package tessera.store.manifest;

import java.util.function.Function;
import tessera.index.schema.Schema;
import tessera.store.file.Extent;
import tessera.store.part.Part;
import tessera.store.segment.StoredSegment;

/** Opens the state in an image's checkpoint, whose format lies above this package. */
@FunctionalInterface
public interface ImageReader {
  /** Opens one of an image's segments, as it was written. */
  @FunctionalInterface
  interface Opener {
    StoredSegment open(Part part, Extent place, Schema schema);
  }

  /**
   * Throws if it is damaged.
   *
   * @param places where each of its parts is
   * @param leftOut the parts that it is to go without
   */
  Manifest read(
      Extent checkpoint, Function<Part, Extent> places, Opener segments, LostParts leftOut);
}
