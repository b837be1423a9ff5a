package tessera.cluster.backup;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import tessera.cluster.api.BackupService.Survey;
import tessera.cluster.env.StatusMessage.NodeReport;
import tessera.cluster.group.Member;
import tessera.store.id.GroupId;
import tessera.store.id.LogId;

/**
 * Which of the nodes that have answered a poll have the most to give to a best-effort backup.
 *
 * @param silent see {@link Survey}
 */
record BestLogs(Map<Member, NodeReport> nodeReports, List<String> silent) {
  /** Every group must have a holder. */
  Survey surveyOf(List<GroupId> groups) {
    return new Survey(
        groups.stream().map(group -> endOf(holdersIn(group).getFirst())).toList(), silent);
  }

  /**
   * One with a shorter log never stands in for them, since the backup would silently lack writes.
   */
  List<Member> holdersIn(GroupId group) {
    List<Member> own =
        nodeReports.keySet().stream().filter(node -> node.group().equals(group)).toList();
    LogId best = own.stream().map(this::endOf).max(Comparator.naturalOrder()).orElse(LogId.START);
    return own.stream().filter(node -> endOf(node).equals(best)).toList();
  }

  /** A forced recovery that failed adds nothing to a log's worth. */
  private LogId endOf(Member node) {
    return Objects.requireNonNull(nodeReports.get(node)).beforeOpening();
  }
}
