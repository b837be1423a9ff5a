package tessera.bench.measure;

/** Which listings the oracle follows, and which searches can match no others. */
interface Watch {
  /** Takes the compact JSON of a whole listing, or a line that puts one. */
  boolean holds(String json);

  /** Takes the compact JSON of a search. */
  boolean confines(String search);

  /** False if no listing of the workload can have it. */
  default boolean mayBeAWord(String word) {
    return true;
  }
}
