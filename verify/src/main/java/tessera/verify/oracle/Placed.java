package tessera.verify.oracle;

import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * A listing that may be a hit, with what the other listings of its snapshot had a say in.
 *
 * @param pin its place in {@code pinned}
 * @param score as an answer gives it; null outside the window
 */
record Placed(Match match, int pin, @Nullable ObjectNode score) {
  static final int UNPINNED = Integer.MAX_VALUE;

  Placed(Match match) {
    this(match, UNPINNED, null);
  }
}
