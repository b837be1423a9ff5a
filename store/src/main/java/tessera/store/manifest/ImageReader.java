package tessera.store.manifest;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tessera.store.file.Extent;
import tessera.store.part.Part;
import tessera.store.segment.SegmentJournals;

/** Opens the state in an image's checkpoint, whose format lies above this package. */
@FunctionalInterface
public interface ImageReader {
  /**
   * Throws if it is damaged.
   *
   * @param places where each of its parts is
   * @param journals those that were loaded when a segment's file arrived, if any were
   * @param leftOut the parts that it is to go without
   */
  Manifest read(
      Extent checkpoint,
      Function<Part, Extent> places,
      Function<Part, @Nullable SegmentJournals> journals,
      LostParts leftOut);
}
