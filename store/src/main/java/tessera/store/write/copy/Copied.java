package tessera.store.write.copy;

import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import tessera.store.id.LogId;
import tessera.store.log.Edit;
import tessera.store.part.Blob;
import tessera.store.round.RoundsEnd;

/**
 * One record of the source as this group is to apply it, with the {@code PREPARE} that it ends.
 *
 * @param inlineParts those of the edits' parts that travel in a record, by the source's names
 * @param files the others
 * @param ends the source's round, if all groups must pass this record together. With one partition
 *     there, its number is the record's position and its seq is not known.
 */
record Copied(
    LogId id,
    List<Edit> edits,
    SequencedMap<Blob, byte[]> inlineParts,
    List<Blob> files,
    long bytes,
    @Nullable RoundsEnd ends) {}
