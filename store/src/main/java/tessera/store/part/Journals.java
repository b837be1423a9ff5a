package tessera.store.part;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.index.io.CheckedBytes;
import tessera.index.updates.Deletes;
import tessera.index.updates.PatchSet;
import tessera.index.updates.Patches;
import tessera.store.file.Extent;

/**
 * All that changes about a segment once it is written, and the bytes that it changes.
 *
 * @param untranslated patches of log format 1, which cannot be applied until the segment is open
 * @param rounds how many of its merge's {@link Round}s the journals have already
 * @param ahead the changes of its merge's record that they have after those
 */
public record Journals(
    CheckedBytes bytes,
    @Nullable Editions editions,
    Deletes deletes,
    Patches patches,
    PatchSet untranslated,
    int rounds,
    Changes ahead) {
  /** Whether these changes can be applied before the segment is open. */
  public boolean canTake(Changes changes) {
    return ahead.sizeBytes() == 0 && untranslated.isEmpty() && !changes.patches().isLegacy();
  }

  /**
   * What they lack of a record's own changes, which follow so many rounds; or nothing if they have
   * something else.
   */
  public Optional<Changes> lackOf(int recordsRounds, Changes changes) {
    boolean fit = rounds == recordsRounds || (rounds < recordsRounds && ahead.sizeBytes() == 0);
    return fit ? changes.after(ahead) : Optional.empty();
  }

  /** Applies changes that it {@link #canTake}. Only the result may be used afterwards. */
  public Journals with(Changes changes) {
    apply(changes);
    return new Journals(bytes, editions, deletes, patches, untranslated, rounds, changes);
  }

  /**
   * Likewise, for the next round. If a primary makes one when it had got its record ready, the
   * round starts with what is {@code ahead}, and applying that again changes nothing.
   */
  public Journals withRound(Extent file) {
    Round.read(file, this::apply);
    return new Journals(bytes, editions, deletes, patches, untranslated, rounds + 1, Changes.NONE);
  }

  private void apply(Changes changes) {
    for (int doc : changes.deleted()) {
      if (!deletes.contains(doc, deletes.count())) {
        deletes.add(doc);
      }
    }
    patches.apply(changes.patches());
  }
}
