package tessera.store.write;

import static java.util.stream.Collectors.toMap;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tessera.index.updates.PatchSet;
import tessera.store.Formats;
import tessera.store.keys.KeyRun;
import tessera.store.log.Edit;
import tessera.store.manifest.Manifest;
import tessera.store.part.PartId;

/**
 * Ages keys while a lack of room stops served time. A repeat is answered then too, so they have
 * been of use all along, and they may be what fills the disk.
 */
final class StalledKeys {
  private Map<PartId, Duration> ages = Map.of();

  /** Counts a time in which repeats were answered, and served time stood still. */
  void age(Manifest staged, Duration time) {
    Map<PartId, Duration> before = ages;
    ages =
        staged.keyRuns().stream()
            .map(KeyRun::id)
            .collect(toMap(id -> id, id -> before.getOrDefault(id, Duration.ZERO).plus(time)));
  }

  /** The record that drops the runs which have lasted their time so, if there are any. */
  Optional<Edit.Merge> expiry(Manifest staged) {
    List<PartId> expired =
        staged.keyRuns().stream()
            .map(KeyRun::id)
            .filter(id -> ages.getOrDefault(id, Duration.ZERO).compareTo(KeyRun.LIFETIME) > 0)
            .toList();
    return expired.isEmpty() || staged.config().formats().log() <= Formats.SECOND_LOG
        ? Optional.empty()
        : Optional.of(new Edit.Merge(expired, Optional.empty(), new int[0], PatchSet.EMPTY));
  }
}
