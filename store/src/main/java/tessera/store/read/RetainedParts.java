package tessera.store.read;

import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import tessera.index.schema.Schema;
import tessera.index.write.RowSegments;
import tessera.store.id.SourceOffsets;
import tessera.store.manifest.Manifest;
import tessera.store.part.PartId;
import tessera.store.part.StoredPart;
import tessera.store.round.Round;

/**
 * The parts that the kept states share, each listed once, and an estimate of the heap that those
 * states take. It belongs to the loop.
 */
final class RetainedParts {
  // These are a little above what was measured, and KeptHeapTest holds them to that.
  private static final long STATE_BYTES = 400;
  private static final long STATE_BYTES_PER_PART = 48;
  private static final long TABLE_BYTES_PER_OFFSET = 5;
  private static final long OFFSET_BYTES = 64;
  private static final long PART_BYTES = 400;
  private static final long SEGMENT_BYTES = 1_400;
  private static final long SEGMENT_BYTES_PER_FIELD = 180;
  private static final long SETTINGS_BYTES_PER_CHARACTER = 16;

  private static final class Shared {
    StoredPart part;
    final long heapBytes;
    int states;

    Shared(StoredPart part, long heapBytes) {
      this.part = part;
      this.heapBytes = heapBytes;
    }
  }

  private final Map<PartId, Shared> parts = new LinkedHashMap<>();

  /** How many states or tables refer to each of the other things that they may share. */
  private final IdentityHashMap<Object, Integer> holders = new IdentityHashMap<>();

  private long heapBytes;
  private long newestHeapBytes;

  /** Counts in the newest state. */
  void add(Manifest manifest) {
    List<StoredPart> used = manifest.parts();
    heapBytes += ownBytes(used) + sharedBytes(manifest, this::hold);
    newestHeapBytes = ownBytes(used) + sharedBytes(manifest, _ -> true);
    for (StoredPart part : used) {
      Shared shared =
          parts.computeIfAbsent(part.id(), _ -> new Shared(part, partBytes(part, manifest)));
      if (shared.part.extent().file() != part.extent().file()) {
        // A follower may be brought a part again, and only the newest place outlasts this entry.
        shared.part = part;
      }
      heapBytes += shared.states++ == 0 ? shared.heapBytes : 0;
      newestHeapBytes += shared.heapBytes;
    }
  }

  void remove(Manifest manifest) {
    List<StoredPart> used = manifest.parts();
    heapBytes -= ownBytes(used) + sharedBytes(manifest, this::release);
    for (StoredPart part : used) {
      Shared shared = Objects.requireNonNull(parts.get(part.id()));
      if (--shared.states == 0) {
        parts.remove(part.id());
        heapBytes -= shared.heapBytes;
      }
    }
  }

  /** What keeping only the newest state would free. */
  long olderHeapBytes() {
    return heapBytes - newestHeapBytes;
  }

  List<StoredPart> all() {
    return parts.values().stream().map(shared -> shared.part).toList();
  }

  Optional<StoredPart> find(PartId id) {
    return Optional.ofNullable(parts.get(id)).map(shared -> shared.part);
  }

  private static long ownBytes(List<StoredPart> used) {
    return STATE_BYTES + STATE_BYTES_PER_PART * used.size();
  }

  /** Of those that count. Its earlier rounds were counted with the states before it. */
  private static long sharedBytes(Manifest manifest, Predicate<Object> counts) {
    long bytes =
        counts.test(Objects.requireNonNull(manifest.settings())) ? settingsBytes(manifest) : 0;
    List<Round> rounds = manifest.log().untrimmed();
    if (!rounds.isEmpty() && counts.test(rounds.getLast())) {
      bytes += rounds.getLast().keysBytes();
    }
    SourceOffsets table = manifest.log().offsets();
    if (counts.test(table)) {
      bytes += TABLE_BYTES_PER_OFFSET * table.all().size();
      bytes += OFFSET_BYTES * table.all().stream().filter(counts).count();
    }
    return bytes;
  }

  /** Returns whether it is the first to hold it. */
  private boolean hold(Object shared) {
    return holders.merge(shared, 1, Integer::sum) == 1;
  }

  /** Returns whether it was the last. */
  private boolean release(Object shared) {
    return holders.merge(shared, -1, (count, _) -> count == 1 ? null : count - 1) == null;
  }

  /** An open segment has an object for each column, however few its listings. */
  private static long partBytes(StoredPart part, Manifest manifest) {
    if (!part.id().kind().isSegment()) {
      return PART_BYTES;
    }
    Schema schema =
        part.id().kind() == PartId.Kind.VERSIONS ? RowSegments.SCHEMA : manifest.schema();
    return SEGMENT_BYTES + SEGMENT_BYTES_PER_FIELD * schema.fields().size();
  }

  private static long settingsBytes(Manifest manifest) {
    return SETTINGS_BYTES_PER_CHARACTER
        * (manifest.config().schema().length()
            + manifest.config().synonyms().json().length()
            + manifest.config().storedRanking().sizeBytes());
  }
}
