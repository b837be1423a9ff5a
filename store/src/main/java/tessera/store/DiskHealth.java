package tessera.store;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import tessera.store.context.StoreContext;
import tessera.store.env.Loop;
import tessera.store.identity.IdentityFile;
import tessera.store.space.DiskCapacity;

/** Whether a store's disk still syncs, and has room. It belongs to the loop. */
public final class DiskHealth {
  public static final Duration HUNG = Duration.ofSeconds(5);

  private final StoreContext context;
  private final IdentityFile identity;

  DiskHealth(StoreContext context, IdentityFile identity) {
    this.context = context;
    this.identity = identity;
  }

  /** Whether a sync has been under way for this long. */
  public boolean isSyncingFor(Duration time) {
    return context.jobs().syncingFor().filter(taken -> taken.compareTo(time) >= 0).isPresent();
  }

  public boolean isHung() {
    return isSyncingFor(HUNG);
  }

  /** Starts a sync unless one is under way, so that a disk which hangs is seen to. */
  public void probe() {
    if (context.jobs().syncingFor().isEmpty()) {
      context
          .jobs()
          .run(
              Loop.Lane.SYNC,
              List.of(),
              Executors.callable(identity::touch),
              _ -> {},
              context::absorb);
    }
  }

  /** Whether a primary on this disk would refuse all writes but deletes. */
  public boolean isShort() {
    return context.space().isShort();
  }

  /**
   * Whether it does so as the primary, for its own disk or for what it takes its standbys' to be.
   */
  public boolean takesOnlyDeletes() {
    return context.space().takesOnlyDeletes();
  }

  /** Whether a write has met a quota, so that the ballast is lent to deletes and merges. */
  public boolean isUnderQuota() {
    return context.space().hasQuota();
  }

  public DiskCapacity capacity() {
    return context.space().capacity();
  }
}
