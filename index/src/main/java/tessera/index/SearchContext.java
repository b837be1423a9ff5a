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
}
