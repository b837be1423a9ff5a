package tessera.index.ranking;

import tools.jackson.databind.JsonNode;

/** How long a search's lists may be, with all that rules add to them. */
public final class ListLimits {
  public static final int MAX_PINS = 100;
  public static final int MAX_BOOSTS = 32;

  /** With those of the boosts. */
  public static final int MAX_CANDIDATE_LISTS = 8;

  /** Of all the lists together. */
  public static final int MAX_CANDIDATES = 1_000;

  /** A match may share one of its several {@code distinct} values with an earlier one. */
  private static final int TRIED_FOR_POSITION = 3;

  private static final int USUAL_CANDIDATES = 100;

  private ListLimits() {}

  /** For a list with so many positions and no limit of its own. */
  public static int usualCandidates(int positions) {
    return positions == 0 ? USUAL_CANDIDATES : TRIED_FOR_POSITION * positions;
  }

  /** Whether a search keeps to them. It need not be valid otherwise. */
  static boolean allow(JsonNode search) {
    int lists = search.path("candidates").size();
    long candidates = 0;
    for (JsonNode list : search.path("candidates")) {
      candidates += list.path("limit").intValue(usualCandidates(list.path("positions").size()));
    }
    for (JsonNode boost : search.path("boosts")) {
      lists += boost.hasNonNull("candidates") ? 1 : 0;
      candidates += boost.path("candidates").intValue(0);
    }
    return search.path("pinned").size() <= MAX_PINS
        && search.path("boosts").size() <= MAX_BOOSTS
        && lists <= MAX_CANDIDATE_LISTS
        && candidates <= MAX_CANDIDATES;
  }
}
