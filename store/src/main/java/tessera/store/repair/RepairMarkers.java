package tessera.store.repair;

import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tessera.index.io.CorruptDataException;
import tessera.store.env.Disk;
import tessera.store.env.DiskFullException;
import tessera.store.file.Extent;

/**
 * Notes which bytes are being repaired, in the name of an empty file. If the process ends before
 * they are synced, or because that failed, the next finds them sound in the cache while the disk
 * still has the damage. So it writes them again. The note need last only as long as that cache.
 */
final class RepairMarkers {
  private static final Pattern NOTE = Pattern.compile("mending-(\\d{1,18})-(\\d{1,18})-(.+)");

  private final Disk disk;

  /** Finishes those that an earlier process left. */
  RepairMarkers(Disk disk) {
    this.disk = disk;
    disk.list().stream().map(NOTE::matcher).filter(Matcher::matches).forEach(this::finish);
  }

  /** Runs a repair that ends with a sync, and gives its result. Any thread. */
  boolean run(Extent place, BooleanSupplier repairing) {
    long end = place.offset() + place.lengthBytes();
    String note = "mending-" + place.offset() + "-" + end + "-" + place.file().name();
    disk.create(note).close();
    boolean result = repairing.getAsBoolean();
    disk.delete(note);
    return result;
  }

  private void finish(Matcher note) {
    try (Disk.File file = disk.open(note.group(3)).orElse(null)) {
      if (file != null) {
        long end = Math.min(file.length(), Long.parseLong(note.group(2)));
        file.writeAgain(Long.parseLong(note.group(1)), end);
        file.sync();
      }
      disk.delete(note.group());
    } catch (CorruptDataException | DiskFullException leftForTheNextStart) {
      // Neither damage nor a full disk may keep a node from starting.
    }
  }
}
