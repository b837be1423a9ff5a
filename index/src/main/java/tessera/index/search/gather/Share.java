package tessera.index.search.gather;

/**
 * How many of some listings one of so many partitions is likely to have. The hash spreads them
 * evenly, so a partition falls outside these bounds about once in 2,000 times. That costs a further
 * round, and never changes an answer.
 */
record Share(int partitions) {
  private static final double DEVIATIONS = 3.3;

  long atMost(long count) {
    return Math.min(count, (long) Math.ceil((double) count / partitions + margin(count)));
  }

  long atLeast(long count) {
    return Math.max(0, (long) ((double) count / partitions - margin(count)));
  }

  private double margin(long count) {
    return DEVIATIONS * Math.sqrt((double) count * (partitions - 1)) / partitions + 2;
  }
}
