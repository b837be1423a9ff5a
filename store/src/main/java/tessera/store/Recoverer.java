package tessera.store;

import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.index.io.CorruptDataException;
import tessera.store.blob.BlobStore;
import tessera.store.checkpoint.Image;
import tessera.store.context.StoreContext;
import tessera.store.env.Disk;
import tessera.store.env.DiskFullException;
import tessera.store.file.UnknownFormatException;
import tessera.store.id.Epoch;
import tessera.store.id.LogId;
import tessera.store.identity.IdentityFile;
import tessera.store.log.Edit;
import tessera.store.log.LogRecord;
import tessera.store.log.LogRecovery;
import tessera.store.log.ValidLogEnd;
import tessera.store.maintenance.Maintenance;
import tessera.store.part.PartId;
import tessera.store.recovery.DamagedStore;
import tessera.store.recovery.Repartition;
import tessera.store.recovery.StoreRecovery;
import tessera.store.repair.Repairer;

/**
 * Opens a store's log, and replaces it: with an image, an empty one, a salvaged one or a fallback.
 * It belongs to the loop.
 */
public final class Recoverer {
  private static final Logger LOG = LoggerFactory.getLogger(Store.class);

  /** The log that the store can go back to, and the epoch that was promised when it was left. */
  private record Fallback(ValidLogEnd end, Epoch since) {}

  private final CurrentLog current;
  private final StoreContext context;
  private final IdentityFile identity;
  private final BlobStore blobs;
  private final StoreRecovery recovery;
  private final Repairer repairs;

  /**
   * What the disk holds, while damage keeps it from being recovered. The store then seems empty.
   */
  private @Nullable DamagedStore damagedStore;

  private @Nullable Fallback fallback;
  private ValidLogEnd validEnd = new ValidLogEnd(LogId.START, LogId.START);

  Recoverer(CurrentLog current, Disk disk, RandomGenerator random) {
    this.current = current;
    context = current.context;
    identity = current.identity;
    blobs = current.blobs;
    recovery = new StoreRecovery(context, identity, blobs, current.kept, random);
    recovery.switchToFallback();
    if (identity.diskId() == 0) {
      LogRecovery.findDiskId(context)
          .ifPresentOrElse(identity::adoptOrphan, recovery::switchToEmpty);
    }
    repairs =
        new Repairer(
            context,
            disk,
            blobs,
            () -> damagedStore != null ? damagedStore : current.maintenance());
    current.replace(recover());
  }

  /**
   * Whether recovery waits for {@link #repairs}. Until then the store seems empty, though it keeps
   * its disk id and its files, and nothing may be appended or installed.
   */
  public boolean isDamaged() {
    return damagedStore != null;
  }

  /** Whether it {@linkplain #isDamaged is damaged}, and its log ends before any write. */
  public boolean isDamagedBeforeAnyWrite() {
    return damagedStore != null && damagedStore.holdsNoWrite(repairs.wanted());
  }

  /**
   * Recovers a damaged store again, once nothing is wanted for its repair. It may find more damage.
   */
  public void reopen() {
    current.replace(recover());
    startUnlessDamaged();
  }

  public Repairer repairs() {
    return repairs;
  }

  /**
   * Durably replaces log and state with an image, whose blobs must all be held and which is after
   * {@link Store#committed}. Revokes older snapshots and renews the disk id.
   */
  public void install(Image image) {
    current.requireNoWriter();
    if (!image.at().position().isAfter(current.committed().position())) {
      throw new IllegalArgumentException(
          "image " + image.at() + " is not after " + current.committed());
    }
    recovery.switchTo(image);
    current.maintenance().stop();
    current.replace(recovery.recoverOrStartEmpty(context.onDamage()));
    if (!current.committed().equals(image.at())) {
      blobs.survey();
    }
    current.start();
  }

  /** Durably gives a new store its group's share of a backup, whose files are in its directory. */
  public void install(Repartition share) {
    current.requireNoWriter();
    recovery.switchTo(share);
    current.maintenance().stop();
    current.replace(recovery.recover());
    current.start();
  }

  /**
   * Gives up the log and every snapshot, after damage, and renews the disk id. Keeps the cluster
   * id, the promise, and as blobs the files that prove to be sound. No writer may be open.
   */
  public void reset() {
    current.requireNoWriter();
    recovery.switchToEmpty();
    current.maintenance().stop();
    damagedStore = null;
    repairs.forget();
    current.replace(recovery.recover());
    blobs.survey();
    current.start();
  }

  /** How far the log is sound, even while the store is damaged. With a fallback, that log. */
  public ValidLogEnd validEnd() {
    if (fallback != null) {
      return fallback.end();
    }
    if (damagedStore != null) {
      return damagedStore.validEnd();
    }
    if (!validEnd.last().equals(current.log().last())) {
      try {
        validEnd =
            ValidLogEnd.of(
                current.log().last(), current.committed().position(), current.log()::read);
      } catch (CorruptDataException damaged) {
        return new ValidLogEnd(current.log().last(), current.log().last());
      }
    }
    return validEnd;
  }

  /**
   * Keeps the present log and its files through any {@link #reset} or {@link #install}, unless one
   * is kept already. The store goes back to it at {@link #fallBack}, or when it is next opened. It
   * is dropped on request, or when a record is appended that follows the promised epoch's opening.
   */
  public void keepFallback() {
    if (fallback == null) {
      identity.keepFallback();
      context.directory().spareAll();
      fallback = new Fallback(validEnd(), identity.promised());
    }
  }

  public boolean hasFallback() {
    return fallback != null;
  }

  /** Durably gives up the fallback, and frees its room. */
  public void dropFallback() {
    identity.dropFallback();
    context.directory().spareNone();
    fallback = null;
  }

  /** Goes back to the fallback and its disk id, as a restart would. It may then be damaged. */
  public void fallBack() {
    current.requireNoWriter();
    current.maintenance().stop();
    repairs.forget();
    recovery.switchToFallback();
    context.directory().spareNone();
    fallback = null;
    reopen();
  }

  /**
   * Goes on without those of the named pieces that are damaged, as a new history of the promised
   * epoch, with a new disk id, and {@linkplain #keepFallback keeps a fallback}. If it meets other
   * damage it gives up nothing, and is damaged.
   *
   * @return whether it did
   */
  public boolean salvage(Set<String> mayGiveUp) {
    current.requireNoWriter();
    boolean isFirst = fallback == null;
    keepFallback();
    boolean switched = switchToSalvage(mayGiveUp);
    if (isFirst && !switched) {
      dropFallback();
    }
    return switched;
  }

  private boolean switchToSalvage(Set<String> mayGiveUp) {
    boolean givesUpAll =
        repairs.wanted().contains(Repairer.CHECKPOINT)
            && mayGiveUp.contains(Repairer.CHECKPOINT.name());
    current.maintenance().stop();
    repairs.forget();
    boolean switched = false;
    try {
      if (givesUpAll) {
        recovery.switchToEmpty();
      } else {
        recovery.switchToSalvage(mayGiveUp, identity.promised());
      }
      switched = true;
    } catch (CorruptDataException damage) {
      damagedStore = recovery.damagedStore();
      if (damage.source().equals(LogRecovery.HOLE)) {
        repairs.lackOwnFile(damage);
      }
      if (!repairs.wanted().isEmpty() || repairs.examineNow(damage)) {
        current.replace(recovery.placeholder());
        return false;
      }
      LOG.error("Cannot go on without {}: {}", mayGiveUp, damage.getMessage());
    } catch (DiskFullException full) {
      LOG.error("No room to go on without {}", mayGiveUp);
    }
    reopen();
    return switched;
  }

  private Maintenance recover() {
    damagedStore = null;
    try {
      return recovery.recover();
    } catch (CorruptDataException damage) {
      damagedStore = recovery.damagedStore();
      if (repairs.examineNow(damage)) {
        LOG.error("Recovery waits for a repair: {}", damage.getMessage());
        return recovery.placeholder();
      }
      if (PartId.parse(damage.source()).isPresent()) {
        throw new UnknownFormatException(
            damage.source() + " is sound, but of a format that this release does not read");
      }
      LOG.error("This log cannot be recovered: {}", damage.getMessage());
      repairs.lackOwnFile(damage);
      if (repairs.wanted().contains(Repairer.CHECKPOINT)) {
        damagedStore = damagedStore.withoutLog();
      }
      return recovery.placeholder();
    }
  }

  void beforeAppending(LogRecord record) {
    if (fallback != null
        && !fallback.since().isAfter(record.id().epoch())
        && !(record.edit() instanceof Edit.Lead
            || record.edit() instanceof Edit.Configure
            || record.edit() instanceof Edit.Ancestors)) {
      // It is past the opening of its epoch, and may be acknowledged.
      dropFallback();
    }
  }

  void startUnlessDamaged() {
    if (damagedStore == null) {
      blobs.survey();
      current.start();
    } else {
      context.space().refresh(/* mayGrow= */ false);
    }
  }
}
