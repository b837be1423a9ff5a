package tessera.cli.backup;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import tessera.store.id.Epoch;
import tessera.store.id.LogId;
import tessera.store.id.LogPosition;
import tools.jackson.databind.JsonNode;

/**
 * The best logs that one node can find for a best-effort backup.
 *
 * @param ends those of each group's
 * @param silent the nodes that did not answer it while the coordinators did not either. They may
 *     know of later members.
 */
public record LogSurvey(List<LogId> ends, List<String> silent) {
  public static LogSurvey by(BackupDownload.Node node) throws IOException {
    JsonNode started = node.post("/v1/backup", "{\"best_effort\": true}").json();
    node.post(
        "/v1/backup/end",
        BackupRepository.JSON.writeValueAsString(Map.of("id", started.get("id"))));
    return new LogSurvey(
        started.path("log_ends").valueStream().map(LogSurvey::endOf).toList(),
        started.path("silent").valueStream().map(JsonNode::stringValue).toList());
  }

  /**
   * The address of a node that finds the best log of every group.
   *
   * @param areAllThatRun whether the operator has said that no other node runs
   */
  public static <A> A bestOf(Map<A, LogSurvey> surveys, boolean areAllThatRun) throws IOException {
    for (var each : surveys.entrySet()) {
      if (!areAllThatRun && !each.getValue().silent.isEmpty()) {
        throw new IOException(
            "neither the coordinators nor %s answer, so %s may not know of a node with a better log. Start the coordinators, or give --nodes the HTTP address of every node that runs"
                .formatted(String.join(", ", each.getValue().silent), each.getKey()));
      }
      if (surveys.values().stream().allMatch(each.getValue()::covers)) {
        return each.getKey();
      }
    }
    throw new IOException(
        "none of %s finds the best log of every group. Start the coordinators; or, to do without a node's logs, leave it out of --nodes"
            .formatted(surveys.keySet()));
  }

  private boolean covers(LogSurvey other) {
    return ends.size() == other.ends.size()
        && IntStream.range(0, ends.size())
            .allMatch(group -> ends.get(group).compareTo(other.ends.get(group)) >= 0);
  }

  private static LogId endOf(JsonNode end) {
    return new LogId(
        new Epoch(end.path("epoch").longValue()),
        new LogPosition(end.path("position").longValue()));
  }
}
