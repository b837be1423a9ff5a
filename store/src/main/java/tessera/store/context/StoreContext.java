package tessera.store.context;

import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import tessera.index.io.CorruptDataException;
import tessera.store.config.Tuning;
import tessera.store.env.DiskFullException;
import tessera.store.file.DataDirectory;
import tessera.store.file.Jobs;
import tessera.store.space.DiskSpace;

/**
 * What every part of one store shares.
 *
 * @param onDamage passes a failed checksum to the store's owner, after the present task
 */
public record StoreContext(
    Jobs jobs,
    DataDirectory directory,
    DiskSpace space,
    Tuning tuning,
    RandomGenerator random,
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
        space.ranOut();
        if (full.isQuota()) {
          space.metQuota(directory.usedBytes(), directory.uncountedBytes());
        }
      }
      default -> throw Jobs.fatal(failure);
    }
  }

  /** Runs the action, and reports any damage that it throws. */
  public <T> T reportingDamage(Supplier<T> action) {
    try {
      return action.get();
    } catch (CorruptDataException damage) {
      onDamage.accept(damage);
      throw damage;
    }
  }
}
