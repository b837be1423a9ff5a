package tessera.cluster.api;

/** How far an operator lets a promotion go. */
public enum PromotionTerms {
  /** It loses nothing, and so needs the source. */
  PLANNED,
  /** If the source does not hand over, the follower goes on without it. */
  ACCEPT_DATA_LOSS,
  /**
   * The same, and neither the source nor its other followers will run again, so none is deposed.
   */
  SOURCE_IS_GONE
}
