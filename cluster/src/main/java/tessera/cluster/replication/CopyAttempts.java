package tessera.cluster.replication;

import java.util.List;

/**
 * How far back a node's next copy begins. As a rule that is its parent's oldest snapshot, so that
 * the log then gives it all that readers may ask for. But the limits on age and bytes reclaim even
 * what is being copied, so a node that keeps losing that race begins later.
 */
public final class CopyAttempts {
  /** The first may lose to a reclaim that was under way, and the second to one that followed it. */
  private static final List<Integer> PERCENT_BACK = List.of(100, 100, 100, 50, 0);

  private int failures;
  private boolean isUnderWay;

  /** The node serves, so any further copy is a new matter. */
  public void succeeded() {
    failures = 0;
    isUnderWay = false;
  }

  /** If an image has come before, the log after it was gone before the node had caught up. */
  void begin() {
    if (isUnderWay) {
      failed();
    }
  }

  void gotImage() {
    isUnderWay = true;
  }

  void failed() {
    failures = Math.min(failures + 1, PERCENT_BACK.size() - 1);
    isUnderWay = false;
  }

  /** From 0 for the parent's newest snapshot to 100 for its oldest. */
  int percentBack() {
    return PERCENT_BACK.get(failures);
  }
}
