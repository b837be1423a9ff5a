package tessera.bench.measure;

import java.util.function.Function;

/** One use of the API, to be timed by itself. {@link Features} lists them. */
sealed interface Feature {
  String name();

  /** One class of the workload's mix. Its answers are checked with the mix's. */
  record OfMix(String name) implements Feature {}

  /**
   * A kind of search.
   *
   * @param body makes up one of them, as Tessera takes it
   * @param pages how far its cursor is followed; each page counts as a search
   * @param compared whether every engine must give the same answer
   */
  record Search(String name, Function<Draw, String> body, int inFlight, int pages, boolean compared)
      implements Feature {
    /** For one that takes milliseconds, of which fewer keep a replica busy. */
    Search heavy() {
      return new Search(name, body, 8, pages, compared);
    }

    Search pages(int count) {
      return new Search(name, body, inFlight, count, compared);
    }

    /** For one that a peer has no exact equivalent of. The oracle still checks Tessera. */
    Search uncompared() {
      return new Search(name, body, inFlight, pages, false);
    }
  }

  /** One stream, read as fast as it comes. */
  record Export(String name, String request) implements Feature {}
}
