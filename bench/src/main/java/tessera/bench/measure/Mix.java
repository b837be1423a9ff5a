package tessera.bench.measure;

/** The workloads. All but the first three have the reference workload's listings and searches. */
public enum Mix {
  /** {@link tessera.bench.workload.Market}, which has variants of its own. */
  MARKET,
  /** The market's listings and updates, with a shop's full results pages. For Tessera only. */
  SHOP,
  /** Results pages too, of public text, on products that have variants. For Tessera only. */
  BAZAAR,
  /** 70% price and stock patches, 20% edits, 5% new listings and 5% deletes. */
  REFERENCE,
  /** 45% new listings, 45% deletes of the oldest, and 10% of the reference mix. */
  CHURN,
  /** 90% price and stock patches to twenty listings, and 10% of the reference mix. */
  FLASH,
  /** The reference mix, with descriptions of about 1 KB and a tail to 20 KB. */
  LONG,
  /** The reference mix with a version on every operation, some of them late. For Tessera only. */
  VERSIONED;

  /** Whether it has a {@link tessera.bench.workload.Market}'s listings and updates. */
  public boolean isMarket() {
    return this == MARKET || hasPages();
  }

  /** Whether its searches are full results pages, which depend on every listing. */
  public boolean hasPages() {
    return this == SHOP || this == BAZAAR;
  }
}
