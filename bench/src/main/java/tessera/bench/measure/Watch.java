package tessera.bench.measure;

import tools.jackson.databind.JsonNode;

/** Which listings the oracle follows, and which searches can match no others. */
interface Watch {
  /** Takes the compact JSON of a whole listing, or a line that puts one. */
  boolean holds(String json);

  /** Takes the compact JSON of a search. */
  boolean confines(String search);

  /** Whether no other listing bears on any part of the answer, unless a word is unknown. */
  default boolean isolates(JsonNode search) {
    return false;
  }

  /** False if no listing of the workload can have it. */
  default boolean mayBeAWord(String word) {
    return true;
  }
}
