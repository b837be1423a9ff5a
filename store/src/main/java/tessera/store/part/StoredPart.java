package tessera.store.part;

import tessera.store.file.Extent;

/** A part, and where this node has it: in a log file, or in a file of its own. */
public interface StoredPart {
  Part part();

  Extent extent();

  default PartId id() {
    return part().id();
  }

  /** The size of the patches that lie over it. */
  default long journalBytes() {
    return 0;
  }

  /**
   * On a node that copied an image, even an inline part may have. A renamed one may lie under its
   * old name.
   */
  default boolean hasOwnFile() {
    return extent().offset() == 0
        && (!id().isRenamed() || extent().file().name().equals(id().name()));
  }
}
