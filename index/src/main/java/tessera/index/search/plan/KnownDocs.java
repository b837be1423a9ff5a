package tessera.index.search.plan;

import tessera.index.segment.LiveSegment;

/** Some ascending docs of one segment, which are in memory. */
public interface KnownDocs {
  LiveSegment live();

  int knownCount();

  /** The one with this index. */
  int known(int index);

  /** How many lie before a doc, given that this is between two numbers. */
  int knownBefore(int doc, int least, int most);
}
