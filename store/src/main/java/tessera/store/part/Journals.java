package tessera.store.part;

import tessera.index.segment.Deletes;
import tessera.index.segment.Patches;

/** All that changes about a segment once it is written. */
public record Journals(Deletes deletes, Patches patches) {}
