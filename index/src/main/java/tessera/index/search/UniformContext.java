package tessera.index.search;

import tessera.index.SearchContext;
import tessera.index.SearchProfile;

/**
 * The one class of context that searches see. The compiler specialises every method that checks a
 * context for the class that it has met, and would throw them all away at the first export or
 * warming. {@code jvm.options} keeps this from being inlined. See journal/the-first-warming.md.
 */
record UniformContext(SearchContext ofCaller, SearchProfile profile) implements SearchContext {
  UniformContext(SearchContext ofCaller) {
    this(ofCaller, ofCaller.profile());
  }

  @Override
  public void check() {
    profile.add(SearchProfile.Count.BATCHES, 1);
    ofCaller.check();
  }
}
