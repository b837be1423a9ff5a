package tessera.store;

import java.util.Set;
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
import tessera.store.identity.CommitMarker;
import tessera.store.identity.IdentityFile;
import tessera.store.log.Edit;
import tessera.store.log.LogReach;
import tessera.store.log.LogRecord;
import tessera.store.log.LogRecovery;
import tessera.store.log.ValidLogEnd;
import tessera.store.maintenance.Maintenance;
import tessera.store.part.PartId;
import tessera.store.recovery.DamagedStore;
import tessera.store.recovery.DoubtedCopies;
import tessera.store.recovery.Repartition;
import tessera.store.recovery.SharedHistoryException;
import tessera.store.recovery.StoreRecovery;
import tessera.store.repair.Repairer;

/**
 * Replaces a store's log: at a start, after damage, or with an image. It can keep the log that it
 * leaves as a fallback. No writer may be open when it does any of that.
 */
public final class Recoverer {
  private static final Logger LOG = LoggerFactory.getLogger(Recoverer.class);

  private final StoreContext context;
  private final IdentityFile identity;
  private final CommitMarker commitMarker;
  private final BlobStore blobs;
  private final CurrentLog current;
  private final StoreRecovery recovery;
  private final Repairer repairs;
  private final DoubtedCopies doubtedCopies;

  /**
   * What the disk holds, while damage keeps it from being recovered. The store then seems empty.
   */
  private @Nullable DamagedStore damagedStore;

  /**
   * The log that the store can go back to.
   *
   * @param since the forced epoch for which it was left, if it was
   */
  private record Fallback(ValidLogEnd end, LogReach reach, @Nullable Epoch since) {}

  private @Nullable Fallback fallback;

  private boolean isHistoryShared;

  private ValidLogEnd validEnd = new ValidLogEnd(LogId.START, LogId.START);

  /** Recovers what the disk holds. */
  Recoverer(
      StoreContext context,
      Disk disk,
      IdentityFile identity,
      CommitMarker commitMarker,
      BlobStore blobs,
      CurrentLog current,
      StoreRecovery recovery) {
    this.context = context;
    this.identity = identity;
    this.commitMarker = commitMarker;
    this.blobs = blobs;
    this.current = current;
    this.recovery = recovery;
    doubtedCopies = new DoubtedCopies(context, disk);
    recovery.switchToFallback();
    context.directory().spareNone();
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

  public DoubtedCopies doubtedCopies() {
    return doubtedCopies;
  }

  /** Whether files that were found on the disk are still being checked, and so are not held yet. */
  public boolean isSurveying() {
    return blobs.isSurveying();
  }

  /** Whether the segments that it last recovered are still being loaded. Any thread. */
  public boolean isLoading() {
    return current.maintenance().isLoading();
  }

  /**
   * Durably replaces log and state with an image, whose blobs must all be held and which is after
   * the last committed record. Revokes older snapshots and renews the disk id. A blob that was held
   * before may prove to be {@linkplain #isDamaged damaged}.
   */
  public void install(Image image) {
    current.requireNoWriter();
    if (!image.at().position().isAfter(committed().position())) {
      throw new IllegalArgumentException("image " + image.at() + " is not after " + committed());
    }
    recovery.switchTo(image);
    current.maintenance().stop();
    current.replace(recover());
    if (!isDamaged()) {
      current.start();
    }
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
    if (!validEnd.last().equals(last())) {
      try {
        validEnd = ValidLogEnd.of(last(), committed().position(), current.log()::read);
      } catch (CorruptDataException damaged) {
        return new ValidLogEnd(last(), last());
      }
    }
    return validEnd;
  }

  /** How far that same log goes, past any damage. */
  public LogReach reach() {
    if (fallback != null) {
      return fallback.reach();
    }
    return damagedStore != null ? damagedStore.reach() : new LogReach(last(), committed());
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
      fallback = new Fallback(validEnd(), reach(), identity.promised());
    }
  }

  /** The same, but from now on it is dropped only on request. */
  public void setLogAside() {
    keepFallback();
    fallback = new Fallback(validEnd(), reach(), null);
  }

  /** Whether it has, so that nothing which is appended now would be there after a restart. */
  public boolean isLogSetAside() {
    return fallback != null && fallback.since() == null;
  }

  public boolean hasFallback() {
    return fallback != null;
  }

  /** Durably gives up the fallback, and frees its room. */
  public void dropFallback() {
    identity.dropFallback();
    if (!isDamaged()) {
      commitMarker.note(identity.diskId(), committed(), current.log().durable());
    }
    context.directory().spareNone();
    fallback = null;
  }

  /** Drops a fallback that this record makes useless. */
  void beforeAppend(LogRecord record) {
    if (fallback != null
        && fallback.since() != null
        && !fallback.since().isAfter(record.id().epoch())
        && !(record.edit() instanceof Edit.Lead
            || record.edit() instanceof Edit.Configure
            || record.edit() instanceof Edit.Ancestors)) {
      // It is past the opening of its epoch, and may be acknowledged.
      dropFallback();
    }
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
   * @param isNewCluster if not, it refuses a log whose {@linkplain #isHistoryShared history is
   *     shared}
   * @return whether it did
   */
  public boolean salvage(Set<String> mayGiveUp, boolean isNewCluster) {
    current.requireNoWriter();
    boolean isFirst = fallback == null;
    keepFallback();
    boolean switched = switchToSalvage(mayGiveUp, isNewCluster);
    if (isFirst && !switched) {
      dropFallback();
    }
    return switched;
  }

  /** Whether the last salvage found that another cluster has this log's history too. */
  public boolean isHistoryShared() {
    return isHistoryShared;
  }

  private boolean switchToSalvage(Set<String> mayGiveUp, boolean isNewCluster) {
    isHistoryShared = false;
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
        recovery.switchToSalvage(mayGiveUp, identity.promised(), isNewCluster);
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
    } catch (SharedHistoryException shared) {
      isHistoryShared = true;
      LOG.error("Cannot go on without {}: {}", mayGiveUp, shared.getMessage());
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

  void startUnlessDamaged() {
    if (damagedStore == null) {
      blobs.survey();
      current.start();
    } else {
      context.space().refresh(/* mayGrow= */ false);
    }
  }

  private LogId last() {
    return current.log().last();
  }

  private LogId committed() {
    return current.committed().id();
  }
}
