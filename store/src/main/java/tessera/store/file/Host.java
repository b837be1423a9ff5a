package tessera.store.file;

import java.util.function.Consumer;
import tessera.index.io.CorruptDataException;
import tessera.store.Tuning;
import tessera.store.env.DiskFullException;

/**
 * What every part of one store shares.
 *
 * @param onDamage passes a failed checksum to the store's owner, after the present task
 */
public record Host(
    Jobs jobs,
    Directory directory,
    Room room,
    Tuning tuning,
    Consumer<CorruptDataException> onDamage) {
  /** Whether a job's failure is neither damage nor a full disk. */
  public static boolean isBug(Exception failure) {
    return !(failure instanceof CorruptDataException || failure instanceof DiskFullException);
  }

  /** Deals with a job's failure if it is damage or a full disk. Any other ends the process. */
  public void absorb(Exception failure) {
    switch (failure) {
      case CorruptDataException damage -> onDamage.accept(damage);
      case DiskFullException full -> {
        room.ranOut();
        if (full.isQuota()) {
          room.metQuota(directory.usedBytes(), directory.uncountedBytes());
        }
      }
      default -> throw Jobs.fatal(failure);
    }
  }
}
