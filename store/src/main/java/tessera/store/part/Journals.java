package tessera.store.part;

import org.jspecify.annotations.Nullable;
import tessera.index.io.CheckedBytes;
import tessera.index.updates.Deletes;
import tessera.index.updates.PatchSet;
import tessera.index.updates.Patches;

/**
 * All that changes about a segment once it is written, and the bytes that it changes.
 *
 * @param untranslated patches of log format 1, which cannot be applied until the segment is open
 */
public record Journals(
    CheckedBytes bytes,
    @Nullable Editions editions,
    Deletes deletes,
    Patches patches,
    PatchSet untranslated) {}
