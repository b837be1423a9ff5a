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
 * @param ahead the changes of its merge's record that the journals have already
 */
public record Journals(
    CheckedBytes bytes,
    @Nullable Editions editions,
    Deletes deletes,
    Patches patches,
    PatchSet untranslated,
    Changes ahead) {
  /** Whether these changes can be applied before the segment is open. */
  public boolean canTake(Changes changes) {
    return ahead.sizeBytes() == 0 && untranslated.isEmpty() && !changes.patches().isLegacy();
  }

  /** Applies changes that it {@link #canTake}. Only the result may be used afterwards. */
  public Journals with(Changes changes) {
    for (int doc : changes.deleted()) {
      deletes.add(doc);
    }
    patches.apply(changes.patches());
    return new Journals(bytes, editions, deletes, patches, untranslated, changes);
  }
}
