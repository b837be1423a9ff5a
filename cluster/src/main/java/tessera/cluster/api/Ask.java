package tessera.cluster.api;

import java.util.concurrent.CompletableFuture;
import tessera.store.config.Formats;
import tessera.store.id.Token;

/**
 * What a gatherer wants of one partition. Any node of it may answer, at exactly that snapshot, if
 * it runs the gatherer's release.
 *
 * @param wire the newest that the gatherer reads, which names its release
 */
public record Ask(Kind kind, int partition, Token snapshot, byte[] body, int wire) {
  public Ask(Kind kind, int partition, Token snapshot, byte[] body) {
    this(kind, partition, snapshot, body, Formats.WIRE);
  }

  /** Their order is part of the wire format. */
  public enum Kind {
    /** Asks for the node's newest seq, once that has passed the snapshot or after a short time. */
    WATCH,
    SEARCH,
    HEAVY_SEARCH,
    EXPORT,
    /** Asks what the configuration says of the listings. */
    CENSUS,
    /** A later round of a light search. That has waited once, so this passes the queues. */
    FOLLOW_UP,
    /** A light search that counts so far that only trying it shows its cost. */
    FAR_COUNT,
    /** The same, to be refused as {@code too_large} unless it proves cheap. */
    BRIEF_COUNT;

    /** Whether it may wait a moment for others, to share their packet. */
    public boolean isBatched() {
      return this == SEARCH || this == FAR_COUNT || this == BRIEF_COUNT;
    }

    public boolean mayBeCostly() {
      return this == FAR_COUNT || isHeavy();
    }

    /** Such asks have connections and threads of their own, so that no shopper waits behind one. */
    public boolean isHeavy() {
      return this == HEAVY_SEARCH || this == EXPORT;
    }
  }

  /** Takes asks on any thread, and never blocks. */
  public interface Answerer {
    /**
     * The reply, or a {@link tessera.index.Refusal}. It is cancelled once the gatherer has no more
     * use for it.
     */
    CompletableFuture<byte[]> answer(Ask ask);

    default Load load() {
      return Load.NONE;
    }
  }
}
