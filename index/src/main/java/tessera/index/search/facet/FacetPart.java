package tessera.index.search.facet;

/**
 * What one partition gives for a {@link FacetGroup}. Facets cover the first so many matches of the
 * whole catalogue, and a partition can only guess how many of those are its own. So it counts the
 * ones that very likely are, and lists the doubtful ones for a {@link FacetMerge} to cut.
 *
 * @param counted of its first matches in rank order; it has no facets if those are none
 * @param sample the matches that follow those
 * @param hasMore whether further matches follow
 */
public record FacetPart(FacetCounts counted, FacetSample sample, boolean hasMore) {
  /**
   * The range of its matches in which the cut should fall.
   *
   * @param sure up to so many matches are to be counted
   * @param most and with the sample, no more than so many covered
   */
  public record Ask(long sure, long most, ValueLimit values) {}

  /** The partition has at least so many matches. */
  public long leastTotal() {
    return counted.matchCount() + sample.size() + (hasMore ? 1 : 0);
  }
}
