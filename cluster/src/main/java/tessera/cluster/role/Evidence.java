package tessera.cluster.role;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tessera.cluster.env.CoordinatorClient;
import tessera.cluster.env.StatusMessage.NodeReport;
import tessera.cluster.env.StatusMessage.UnusableLog;
import tessera.cluster.group.ElectionQuorum;
import tessera.cluster.group.Member;
import tessera.store.id.LogId;

/**
 * What the reports of one poll show of where the committed records are.
 *
 * <p>A node whose log is unusable may hold the last copy of any record in it. So it counts as
 * absent until a usable log goes as far, and then as a node with an empty disk.
 */
public record Evidence(CoordinatorClient coordination, Map<Member, NodeReport> nodeReports) {
  /** For a takeover whose fence these nodes answer. */
  ElectionQuorum ofTakeover(Collection<Member> answering) {
    return weigh(answering, setAsideBehind(endsOf(answering)));
  }

  /**
   * Whether a takeover could do without every unusable log, and without those of these nodes, which
   * have yet to find their damage.
   */
  public boolean sufficesWithout(Set<Member> damaged) {
    List<Member> sound =
        NodeReport.witnesses(nodeReports).stream().filter(node -> !damaged.contains(node)).toList();
    List<Member> emptied = new ArrayList<>(emptiedBehind(endsOf(sound), _ -> true));
    damaged.forEach(node -> emptied.add(node.emptied()));
    return !sound.isEmpty() && weigh(sound, emptied).suffices();
  }

  /** The nodes that have set aside a log which one of these covers, as if they were empty. */
  public List<Member> setAsideBehind(List<LogId> ends) {
    return emptiedBehind(ends, UnusableLog::setAside);
  }

  private List<Member> emptiedBehind(List<LogId> ends, Predicate<UnusableLog> chosen) {
    List<Member> emptied = new ArrayList<>();
    nodeReports.forEach(
        (node, nodeReport) -> {
          UnusableLog log = nodeReport.unusableLog();
          if (log != null && chosen.test(log) && ends.stream().anyMatch(log.reach()::isCoveredBy)) {
            emptied.add(node.emptied());
          }
        });
    return emptied;
  }

  private ElectionQuorum weigh(Collection<Member> withLogs, List<Member> emptied) {
    return coordination
        .weigh(Stream.concat(withLogs.stream(), emptied.stream()).toList())
        .withLogs(endsOf(withLogs).stream());
  }

  private List<LogId> endsOf(Collection<Member> nodes) {
    return nodes.stream()
        .flatMap(node -> Stream.ofNullable(nodeReports.get(node)))
        .map(coordination::worthOf)
        .toList();
  }
}
