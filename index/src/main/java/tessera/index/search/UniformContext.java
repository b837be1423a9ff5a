package tessera.index.search;

import tessera.index.SearchContext;

/**
 * The one class of context that searches see. The compiler specialises every method that checks a
 * context for the class that it has met, and would throw them all away at the first export or
 * warming. {@code jvm.options} keeps this from being inlined. See journal/the-first-warming.md.
 */
record UniformContext(SearchContext ofCaller) implements SearchContext {
  @Override
  public void check() {
    ofCaller.check();
  }
}
