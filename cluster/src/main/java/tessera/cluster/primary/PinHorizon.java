package tessera.cluster.primary;

import java.util.HashMap;
import java.util.Map;
import java.util.function.ToLongFunction;
import tessera.cluster.env.HeartbeatMessage.LeasedSeqs;
import tessera.store.id.Epoch;
import tessera.store.id.GroupId;

/**
 * The primary's sum of what every group leases. A read pins only its gatherer's store, and a
 * snapshot is of no use unless all the partitions have it, so they reclaim by one horizon. A silent
 * group's last report stands.
 */
final class PinHorizon {
  private record Report(Epoch epoch, long id, LeasedSeqs seqs) {
    boolean isAfter(Report other) {
      return epoch.equals(other.epoch) ? id > other.id : epoch.isAfter(other.epoch);
    }
  }

  private final int groups;
  private final Map<GroupId, Report> reports = new HashMap<>();

  PinHorizon(GroupId own) {
    this.groups = own.allGroups().size();
  }

  /** Takes the word of a group's leader in this epoch, whose ids rise. */
  void report(GroupId group, Epoch epoch, long id, LeasedSeqs seqs) {
    reports.merge(
        group, new Report(epoch, id, seqs), (known, heard) -> heard.isAfter(known) ? heard : known);
  }

  LeasedSeqs ofAllGroups() {
    // An earlier primary may have let some group go further, and no lease can take that back.
    long granted = reports.values().stream().mapToLong(each -> each.seqs.horizon()).max().orElse(0);
    long kept = least(LeasedSeqs::kept);
    return new LeasedSeqs(least(LeasedSeqs::used), kept, Math.max(granted, kept));
  }

  private long least(ToLongFunction<LeasedSeqs> seq) {
    return reports.size() < groups
        ? 0
        : reports.values().stream().map(Report::seqs).mapToLong(seq).min().orElseThrow();
  }
}
