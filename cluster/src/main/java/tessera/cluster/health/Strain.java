package tessera.cluster.health;

/**
 * How hard pressed a node is in one respect.
 *
 * @param level 1 is too much for a node that shoppers are sent to
 * @param words to follow the node's name
 */
record Strain(double level, String words) {
  /** A node is fit below this level. */
  static final double EASY = 0.5;

  boolean isEasy() {
    return level < EASY;
  }

  boolean isTooMuch() {
    return level >= 1;
  }
}
