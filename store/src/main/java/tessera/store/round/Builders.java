package tessera.store.round;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import tessera.store.id.Epoch;

/** The partitions' builders, as the primary's writer sees them. Belongs to the loop. */
public interface Builders {
  /** One partition's builder, whichever node that is now. */
  interface Builder {
    /**
     * Whether it has just said that it can commit, and can be given all the rounds that it lacks.
     */
    boolean isAvailable();

    /** For how long it has not said so. */
    Duration silence();

    /** What it last reported. */
    PartitionReport report();

    /** The last round whose {@code PUBLISH} its partition is known to have committed. */
    long publishedRound();

    /** Sends them once, if the builder is available. */
    void sendAhead(List<LinesAhead> lines);

    /** Sends a proposal, again if need be, until it has a vote. The builder must be available. */
    void propose(Proposal proposal);

    /** On the last proposal. */
    Optional<Vote> vote();

    /** The epoch in which it leads its partition's group. */
    Epoch epoch();

    /** That of the builder which was sent the last proposal. No successor is sent the same. */
    Epoch proposedIn();

    default boolean wasReplaced() {
      return !epoch().equals(proposedIn());
    }

    /** Forgets the last proposal and its vote. */
    void withdraw();
  }

  /** By partition. */
  List<? extends Builder> all();

  /** Why no round may be logged, if none may. */
  default Optional<String> obstacle() {
    return Optional.empty();
  }

  /** Tells them all, from now on. */
  default void keep(KeptBatch kept) {}

  /** {@code onNews} runs when a vote has come, or anything else may have changed. */
  default void listen(Runnable onNews) {}
}
