package tessera.store.read;

import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import tessera.index.schema.Schema;
import tessera.index.write.RowSegments;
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
  private static final long STATE_BYTES_PER_OFFSET = 48;
  private static final long PART_BYTES = 400;
  private static final long SEGMENT_BYTES = 1_400;
  private static final long SEGMENT_BYTES_PER_FIELD = 180;
  private static final long SETTINGS_BYTES_PER_CHARACTER = 16;

  private static final class Shared {
    final StoredPart part;
    final long heapBytes;
    int states;

    Shared(StoredPart part, long heapBytes) {
      this.part = part;
      this.heapBytes = heapBytes;
    }
  }

  private final Map<PartId, Shared> parts = new LinkedHashMap<>();
  private final IdentityHashMap<Manifest.Settings, Integer> statesOfSettings =
      new IdentityHashMap<>();
  private long heapBytes;
  private long newestHeapBytes;

  /** Counts in the newest state. */
  void add(Manifest manifest) {
    List<StoredPart> used = manifest.parts();
    heapBytes += ownBytes(manifest, used);
    if (statesOfSettings.merge(manifest.settings(), 1, Integer::sum) == 1) {
      heapBytes += settingsBytes(manifest);
    }
    newestHeapBytes = ownBytes(manifest, used) + settingsBytes(manifest);
    for (StoredPart part : used) {
      Shared shared =
          parts.computeIfAbsent(part.id(), _ -> new Shared(part, partBytes(part, manifest)));
      heapBytes += shared.states++ == 0 ? shared.heapBytes : 0;
      newestHeapBytes += shared.heapBytes;
    }
  }

  void remove(Manifest manifest) {
    List<StoredPart> used = manifest.parts();
    heapBytes -= ownBytes(manifest, used);
    if (statesOfSettings.merge(manifest.settings(), -1, Integer::sum) == 0) {
      statesOfSettings.remove(manifest.settings());
      heapBytes -= settingsBytes(manifest);
    }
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

  /** It shares its earlier rounds with the states before it. */
  private static long ownBytes(Manifest manifest, List<StoredPart> used) {
    List<Round> rounds = manifest.log().untrimmed();
    long keysBytes = rounds.isEmpty() ? 0 : rounds.getLast().keysBytes();
    return STATE_BYTES
        + STATE_BYTES_PER_PART * used.size()
        + keysBytes
        + STATE_BYTES_PER_OFFSET * manifest.log().offsets().all().size();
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
        * (manifest.config().schema().length() + manifest.config().synonyms().json().length());
  }
}
