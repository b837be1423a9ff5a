package tessera.store;

import java.util.List;
import java.util.Optional;
import tessera.index.io.CorruptDataException;
import tessera.store.context.StoreContext;
import tessera.store.manifest.Prepared;
import tessera.store.manifest.RoundReader;
import tessera.store.read.SnapshotRegistry;
import tessera.store.read.Snapshots;
import tessera.store.round.Attempt;
import tessera.store.round.Round;

/** How far the rounds of a cluster with several partitions have come in this store. */
public final class StoreRounds {
  private final StoreContext context;
  private final SnapshotRegistry kept;
  private final CurrentLog current;
  private final StoreLog log;

  StoreRounds(StoreContext context, SnapshotRegistry kept, CurrentLog current, StoreLog log) {
    this.context = context;
    this.kept = kept;
    this.current = current;
    this.log = log;
  }

  /**
   * The last round that is committed here: as decided, or in a partition as published. Any thread.
   */
  public long committed() {
    return current.committed().round();
  }

  /** In a partition: the attempt at the next round whose {@code PREPARE} is committed, if any. */
  public Optional<Attempt> preparedAttempt() {
    return Optional.ofNullable(current.committed().prepared()).map(Prepared::attempt);
  }

  /** In the primary's group: the committed rounds that some partition may lack, up to the last. */
  public List<Round> untrimmed() {
    return current.committed().log().untrimmed();
  }

  public RoundReader reader() {
    return new RoundReader(current.manifestLog(), log::read);
  }

  /**
   * On a builder that has taken over: lets readers have the rounds that it has logged, though they
   * are not committed here. See {@link Snapshots#readableSeq}.
   */
  public void publishEarly() {
    try {
      current.manifestLog().publishEarly(kept::publishEarly);
    } catch (CorruptDataException damage) {
      context.onDamage().accept(damage);
    }
  }

  /**
   * Whether one of those has been given up since. That is reported as damage, and needs a {@link
   * Recoverer#reset}.
   */
  public boolean hasShownGivenUpRound() {
    return current.manifestLog().hasShownGivenUpRound();
  }
}
