package tessera.sim.probe;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import tessera.index.io.CorruptDataException;
import tessera.sim.world.SimulatedDisk;
import tessera.store.Store;
import tessera.store.checkpoint.Image;
import tessera.store.follow.FollowersFile;
import tessera.store.id.LogPosition;
import tessera.store.part.Blob;

/** Finds what a store at rest, with every old snapshot reclaimed, has no reason to keep. */
public final class Leftovers {
  /** A file that no record ever named may be wanted by a copy, so it is kept for less than this. */
  public static final Duration SPARE_LIFETIME = Duration.ofMinutes(11);

  /** The one being written, and the one in which the checkpoint falls. */
  private static final int LOG_FILES_IN_USE = 2;

  private Leftovers() {}

  /**
   * Describes each leftover.
   *
   * @param state an image of the store's newest state, which names all its parts
   * @param sparesGone whether {@link #SPARE_LIFETIME} has passed
   */
  public static List<String> find(
      Store store, SimulatedDisk disk, Image state, boolean sparesGone) {
    Set<String> parts = state.blobs().stream().map(Blob::name).collect(Collectors.toSet());
    List<String> others = new ArrayList<>(disk.list());
    others.removeIf(name -> parts.contains(name) || Set.of("identity", "ballast").contains(name));
    take(others, FollowersFile.NAME);
    List<String> logs = take(others, "log-");
    others.removeIf(name -> name.startsWith("image-") && isOfKeptState(name, store));
    List<String> checkpoints = take(others, "checkpoint-");

    List<String> leftovers = new ArrayList<>(sparesGone ? others : List.of());
    if (store.stats().pinnedBytes() > 0
        && store.stats().oldestSnapshot() < store.stats().snapshot()) {
      leftovers.add("old snapshots: " + store.stats());
    }
    // The allowances for images and log files go by the checkpoint, so it must have caught up.
    if (!isCheckpointed(store)) {
      leftovers.add("data in the log after the checkpoint at " + store.log().retainedAfter());
    }
    // A small part stays in the log file in which it arrived, and each restart begins a new file.
    int smallParts = parts.size() - store.images().largeBlobs().size();
    long records = store.log().last().position().value() - store.log().retainedAfter().value();
    if (logs.size() > smallParts + Math.max(records, LOG_FILES_IN_USE)) {
      leftovers.addAll(logs);
    }
    if (checkpoints.size() > 1) {
      leftovers.addAll(checkpoints);
    }
    if (disk.orphanCount() > 0) {
      leftovers.add("deleted files that are still open or mapped");
    }
    return leftovers;
  }

  private static boolean isCheckpointed(Store store) {
    try {
      return LongStream.rangeClosed(
              store.log().retainedAfter().value() + 1, store.log().committed().position().value())
          .noneMatch(position -> store.log().read(new LogPosition(position)).carriesData());
    } catch (CorruptDataException stillToBeRepaired) {
      return false;
    }
  }

  private static boolean isOfKeptState(String image, Store store) {
    return Long.parseLong(image.substring(image.lastIndexOf('-') + 1))
        >= store.log().retainedAfter().value();
  }

  private static List<String> take(List<String> names, String prefix) {
    List<String> taken = names.stream().filter(name -> name.startsWith(prefix)).toList();
    names.removeAll(taken);
    return taken;
  }
}
