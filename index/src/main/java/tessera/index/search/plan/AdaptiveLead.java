package tessera.index.search.plan;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A lead that takes a {@link Shortcut} once it has listed as many candidates as that costs. From
 * then on it passes over members that the plan's filters would drop anyway.
 */
final class AdaptiveLead implements Clause {
  /** A shortcut's docs cost more to list and to test, so they must be this much fewer. */
  private static final int MIN_GAIN = 6;

  final Clause lead;
  final List<Shortcut> shortcuts;
  private @Nullable Clause taken;
  private long spent;

  AdaptiveLead(Clause lead, List<Shortcut> shortcuts) {
    this.lead = lead;
    this.shortcuts = shortcuts;
  }

  @Override
  public int size() {
    return lead.size();
  }

  @Override
  public int read(int from, int to, int want, DocBatch batch) {
    if (taken == null) {
      taken = bestShortcut();
    }
    if (taken == null) {
      int next = lead.read(from, to, want, batch);
      spent += batch.count;
      return next;
    }
    int next = taken.read(from, to, want, batch);
    batch.count = lead.keep(batch.docs, batch.count);
    return next;
  }

  @Override
  public int keep(int[] docs, int count) {
    return lead.keep(docs, count);
  }

  private @Nullable Clause bestShortcut() {
    Shortcut best = null;
    for (Shortcut shortcut : shortcuts) {
      if (spent >= shortcut.surveyCost()
          && shortcut.size() * MIN_GAIN <= lead.size()
          && spent >= shortcut.cost()
          && (best == null || shortcut.size() < best.size())) {
        best = shortcut;
      }
    }
    return best == null ? null : best.take();
  }
}
