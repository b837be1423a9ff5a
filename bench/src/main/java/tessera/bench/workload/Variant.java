package tessera.bench.workload;

/** Departures from the {@link Market}'s ordinary day. */
public enum Variant {
  /** Descriptions are 2 KB on average. */
  LONG,
  /** Listings have a short title and no description or tags, so that hundreds of millions fit. */
  SHORT,
  /**
   * Shorter still, so that 400M fit on a small disk: an id of six characters, a title of two or
   * three words, a whole price, seldom a brand, and no condition and no times.
   */
  TINY,
  /** {@code updated_at} is a field of the schema, and some searches sort by it. */
  INDEXED,
  /** Listings have a boolean, and most have a few of 2,000 attributes. */
  SPECS,
  /** Searches from the search box have whole words, for builds without prefixes and typos. */
  PLAIN,
  /** Half the updates are a seller's, who deletes a tenth of the catalogue and lists it again. */
  RELIST,
  /** Half the updates cut every price in turn, and then put every price back. */
  SALE,
  /** Half the updates give every listing in turn a new popularity. */
  REFRESH,
  /** No text is searched for twice, nor any listing of a category or a seller. */
  UNIQUE
}
