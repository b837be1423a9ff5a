package tessera.verify.oracle;

import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * A listing that may be a hit, with what the other listings of its snapshot had a say in.
 *
 * @param pin its place in {@code pinned}, or after those in the slots of {@code candidates}
 * @param score as an answer gives it; null outside the window
 * @param index among the hits, if {@link Composing} has placed it
 */
record Placed(Match match, int pin, @Nullable ObjectNode score, int index) {
  static final int UNPINNED = Integer.MAX_VALUE;

  static final int UNMOVED = Integer.MAX_VALUE;

  Placed(Match match, int pin, @Nullable ObjectNode score) {
    this(match, pin, score, UNMOVED);
  }

  Placed(Match match) {
    this(match, UNPINNED, null);
  }

  String id() {
    return match.item().id();
  }

  Placed at(int other) {
    return new Placed(match, pin, score, other);
  }
}
