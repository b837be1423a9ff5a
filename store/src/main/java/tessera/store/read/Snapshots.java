package tessera.store.read;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import tessera.store.config.AncestorCluster;
import tessera.store.id.LogPosition;
import tessera.store.id.Token;

/** The committed states that a node keeps, from its reclaim point on. Thread-safe; never blocks. */
public interface Snapshots {
  /** Pins the newest, or throws {@code lagging} if the store has none yet. */
  Snapshot newest();

  /**
   * Pins one by number. Throws {@code too_stale} if it is still to come or this node lacks it
   * though others keep it, {@code snapshot_expired} if it is behind the cluster's reclaim point,
   * {@code write_lost} if it was given up, and {@code invalid_request} if the seq names no
   * snapshot.
   */
  Snapshot at(long seq);

  /**
   * Throws {@code snapshot_expired} if the seq is behind the reclaim point that this node knows.
   */
  void requireUnreclaimed(long seq);

  /** The newest snapshot's number. */
  long newestSeq();

  /** Its token, if there is a snapshot. This does not count as a use of it. */
  Optional<Token> newestToken();

  /**
   * The highest seq that {@link #at} can pin. It is past {@link #newestSeq} only on a builder that
   * has published rounds which its group could not commit.
   */
  long readableSeq();

  /**
   * Whether that snapshot holds all that the token names. Throws {@code write_lost} if this history
   * went another way. Another cluster's token that was not inherited gets that too, or {@code
   * invalid_request} if this cluster has no ancestors.
   */
  boolean reached(Token token);

  /** The clusters that this one descends from, oldest first. */
  List<AncestorCluster> ancestors();

  /** The number of the last kept state at or before a position, or 0. */
  long seqAt(LogPosition position);

  /** The position of the last kept state with this number or a lower, or the log's start. */
  LogPosition positionOf(long seq);

  /** The oldest position that is pinned now, or was pinned or the newest since the last call. */
  LogPosition takeOldestUsed();

  /** The numbers of the snapshots that are pinned now, or were since the last call. */
  List<Long> takeRead();

  /** Spares these snapshots for a lease, if some must be given up. On the loop. */
  void noteRead(Collection<Long> seqs);

  /** The lease of the states before this one has ended, unless news of a use is on its way. */
  LogPosition closingBefore();

  void setClosingBefore(LogPosition position);

  /** Whether a snapshot is one of those. A read that began now might not renew it in time. */
  boolean isClosing(long seq);
}
