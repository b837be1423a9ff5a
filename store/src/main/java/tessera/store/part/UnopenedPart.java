package tessera.store.part;

import tessera.store.file.Extent;

/** A part that is kept for later use. */
public record UnopenedPart(Part part, Extent extent) implements StoredPart {}
