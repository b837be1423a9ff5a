package tessera.cluster.api;

import java.time.Duration;

/**
 * What a node's HTTP server knows of how fit the node is. The loop asks it, many times a second.
 */
public interface ServerHealth {
  /** For a node that has no server. */
  ServerHealth NONE =
      new ServerHealth() {
        @Override
        public boolean isWarm() {
          return true;
        }

        @Override
        public Reads reads() {
          return new Reads(0, 0);
        }
      };

  /** The reads that the server has dealt with since it started, and how many of them it shed. */
  record Reads(long all, long shed) {}

  /** Whether searches run at full speed, as they do not just after a start. */
  boolean isWarm();

  Reads reads();

  /** The longest that a thread has now been stuck in a read that is over, as on a hung disk. */
  default Duration longestStuck() {
    return Duration.ZERO;
  }
}
