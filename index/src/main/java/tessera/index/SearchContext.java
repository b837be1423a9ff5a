package tessera.index;

/** The deadline and the memory of one read, which whoever runs the read keeps. */
@FunctionalInterface
public interface SearchContext {
  SearchContext UNLIMITED = () -> {};

  /**
   * Ends the read, by throwing, once it is out of time or memory, or nobody wants it. It is called
   * between batches of work, so it must be cheap. It may wait for other reads, so no lock is held.
   */
  void check();

  default SearchProfile profile() {
    return SearchProfile.OFF;
  }

  /** The same read, whose work goes into another profile. */
  default SearchContext with(SearchProfile other) {
    SearchContext outer = this;
    return new SearchContext() {
      @Override
      public void check() {
        outer.check();
      }

      @Override
      public SearchProfile profile() {
        return other;
      }
    };
  }
}
