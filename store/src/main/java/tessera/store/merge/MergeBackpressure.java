package tessera.store.merge;

import java.util.List;
import tessera.store.merge.MergePolicy.Candidate;

/**
 * Decides whether merges are so far behind that writes must wait. The parts that a bulk load was
 * allowed to leave all fall due when it ends, and do not count until they have been worked off.
 */
final class MergeBackpressure {
  private static final int MAX_DEBT_IN_WIDTHS = 8;

  /** Parts of one kind, and the policy for them outside a bulk load. */
  record Family(MergePolicy policy, List<Candidate> parts) {}

  private final long maxDebt;
  private boolean excused;
  private int debt;

  MergeBackpressure(int width) {
    maxDebt = (long) MAX_DEBT_IN_WIDTHS * width;
  }

  void judge(List<Family> families, boolean bulk) {
    debt = families.stream().mapToInt(each -> each.policy.debt(each.parts)).sum();
    // With some margin, or the next few flushes would take it past the limit again.
    excused = bulk || (excused && debt > maxDebt / 2);
    if (excused) {
      debt = families.stream().mapToInt(each -> each.policy.forBulkLoad().debt(each.parts)).sum();
    }
  }

  boolean isFarFromLimit() {
    return debt <= maxDebt / 2;
  }

  /**
   * Each tier has its own allowance, so that a small merge never waits behind a large one. It is
   * low while merges keep up, since one that waits takes more parts and saves them a rewrite.
   */
  int mostRunningPerTier() {
    return debt > maxDebt / 4 ? 4 : 2;
  }

  int debt() {
    return debt;
  }

  boolean areTooHigh() {
    return debt > maxDebt;
  }
}
