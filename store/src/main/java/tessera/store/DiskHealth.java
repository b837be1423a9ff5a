package tessera.store;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Executors;
import tessera.store.context.StoreContext;
import tessera.store.env.Loop;
import tessera.store.identity.IdentityFile;
import tessera.store.space.DiskCapacity;

/** Whether a store's disk answers, and whether it has room. */
public final class DiskHealth {
  /** A sync that takes so long is taken to hang. */
  public static final Duration HUNG = Duration.ofSeconds(5);

  private final StoreContext context;
  private final IdentityFile identity;

  DiskHealth(StoreContext context, IdentityFile identity) {
    this.context = context;
    this.identity = identity;
  }

  /** For how long the oldest sync that is under way has taken, or zero. */
  public Duration syncingFor() {
    return context.jobs().syncingFor().orElse(Duration.ZERO);
  }

  /** The longest sync that has ended since the last call or is under way, if there is one. */
  public OptionalLong takeLongestSyncNanos() {
    return context.jobs().takeLongestSyncNanos();
  }

  /** Whether a sync has been under way for this long. */
  public boolean isSyncingFor(Duration time) {
    return syncingFor().compareTo(time) >= 0;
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

  /** How many writes it has refused while its standbys had less room than it has. */
  public long refusalsForStandbys() {
    return context.space().refusalsForStandbys();
  }

  /** The primary has refused a write for this standby's sake, which a raised quota may allow. */
  public void noteRefusalAbove() {
    context.space().refused();
  }

  public DiskCapacity capacity() {
    return context.space().capacity();
  }
}
