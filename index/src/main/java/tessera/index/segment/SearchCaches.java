package tessera.index.segment;

/** The switch for the caches whose gain depends on how often searches repeat. */
public final class SearchCaches {
  /** {@code -Dtessera.searchCaches=false} turns them off, to measure that gain. */
  public static final boolean ARE_ON =
      Boolean.parseBoolean(System.getProperty("tessera.searchCaches", "true"));

  private SearchCaches() {}
}
