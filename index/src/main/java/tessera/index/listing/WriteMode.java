package tessera.index.listing;

/** What becomes of a batch that has invalid lines, and whether it is applied or only judged. */
public enum WriteMode {
  REFUSE,
  /** Its {@link ValidLines} are the batch. */
  SKIP,
  DRY_RUN,
  DRY_RUN_SKIPPING;

  public static WriteMode of(boolean skipsInvalid, boolean isDryRun) {
    if (isDryRun) {
      return skipsInvalid ? DRY_RUN_SKIPPING : DRY_RUN;
    }
    return skipsInvalid ? SKIP : REFUSE;
  }

  public boolean skipsInvalid() {
    return this == SKIP || this == DRY_RUN_SKIPPING;
  }

  public boolean isDryRun() {
    return this == DRY_RUN || this == DRY_RUN_SKIPPING;
  }
}
