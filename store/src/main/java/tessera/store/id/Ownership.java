package tessera.store.id;

import java.util.List;

/**
 * That another cluster has taken the writes, from some timeline on. That stays true, so a node
 * keeps the last that it has heard of, outside its log and its coordinators, which can be lost.
 *
 * @param ownerId that cluster's own id
 * @param succession the forced promotions that have led to its history, without their rivals
 */
public record Ownership(long ownerId, long historyId, long timeline, Succession succession) {
  /** Says only that another cluster shares the history. It is before all others. */
  public static final Ownership UNNAMED = new Ownership(0, 0, 0, Succession.NONE);

  /** Of the owner that has this lineage, or of the heir to which this is the release. */
  public static Ownership of(long ownerId, Lineage lineage) {
    return new Ownership(
        ownerId,
        lineage.historyIdOr(ownerId),
        lineage.timeline(),
        lineage.succession().withRivals(List.of()));
  }

  /** Whether a cluster that has this id and lineage must never take writes under its id again. */
  public boolean displaces(long clusterId, Lineage own) {
    return outranks(clusterId, own) || (own.takesWrites() && succeeds(clusterId, own));
  }

  /**
   * Whether it has gone on by force, in another history than that cluster's, which must yield. Of
   * two, at most one must.
   */
  public boolean outranks(long clusterId, Lineage own) {
    int forced = succession.count();
    return forced > 0
        && historyId != own.historyIdOr(clusterId)
        && (forced == own.succession().count()
            ? historyId > own.historyId()
            : forced > own.succession().count());
  }

  /** Whether it has a later timeline of that cluster's history. */
  public boolean succeeds(long clusterId, Lineage own) {
    return historyId == own.historyIdOr(clusterId) && timeline > own.timeline();
  }

  /** A later one has the greater array. */
  public long[] toNumbers() {
    return new long[] {
      succession.count(),
      historyId,
      timeline,
      ownerId,
      succession.timeline(),
      succession.parentId(),
      succession.sharedSeq()
    };
  }

  public static Ownership ofNumbers(long[] numbers) {
    var succession =
        new Succession(Math.toIntExact(numbers[0]), numbers[4], numbers[5], numbers[6], List.of());
    return new Ownership(numbers[3], numbers[1], numbers[2], succession);
  }
}
