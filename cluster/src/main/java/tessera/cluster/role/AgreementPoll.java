package tessera.cluster.role;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.TakeoverMessage.AskAgreement;
import tessera.cluster.group.Member;
import tessera.cluster.group.PartitionQuorum;
import tessera.cluster.group.Roster;
import tessera.index.Refusal;
import tessera.index.Refusal.Code;
import tessera.store.id.GroupId;

/** One question to the nodes of other groups, and what their answers come to. On the loop. */
final class AgreementPoll {
  static final String OR_NEW_CLUSTER =
      "; or go on under a new cluster id, with `tessera recover --new-cluster`";

  private final LocalNode self;
  private final AskAgreement question;
  private final Map<GroupId, Roster> rosters;
  private final boolean mayLackRounds;
  private final Map<Member, Boolean> answers = new LinkedHashMap<>();

  /**
   * @param rosters of the groups to ask, as the coordinators have just given them
   * @param mayLackRounds whether no disk that this node has heard of need have had every round
   */
  AgreementPoll(
      LocalNode self, AskAgreement question, Map<GroupId, Roster> rosters, boolean mayLackRounds) {
    this.self = self;
    this.question = question;
    this.rosters = rosters;
    this.mayLackRounds = mayLackRounds;
  }

  void askTheSilent() {
    silent().forEach(node -> self.send(node, question));
  }

  void onAnswer(Member from, boolean agrees) {
    answers.put(from, agrees);
  }

  /** Whether enough nodes agree, and no other is known to run. */
  boolean isAgreedByAll() {
    return silent().allMatch(self::isUnreachable) && objection().isEmpty();
  }

  /** It is retryable if it is only for silence. */
  Optional<Refusal> objection() {
    return dissent()
        .map(Code.INVALID_REQUEST::because)
        .or(
            () ->
                rosters.entrySet().stream()
                    .flatMap(each -> silenceOf(each.getKey(), each.getValue()).stream())
                    .findFirst()
                    .map(Code.UNAVAILABLE::because));
  }

  private Stream<Member> silent() {
    Set<String> heard =
        answers.keySet().stream()
            .map(node -> node.name() + "@" + node.peer())
            .collect(Collectors.toSet());
    return rosters.entrySet().stream()
        .flatMap(
            each ->
                Stream.concat(
                    self.directory().members(each.getKey()).stream(),
                    each.getValue().witnesses().stream()))
        .filter(node -> !node.peer().isEmpty() && !heard.contains(node.name() + "@" + node.peer()))
        .distinct();
  }

  private Optional<String> dissent() {
    return answers.entrySet().stream()
        .filter(answer -> !answer.getValue())
        .findFirst()
        .map(
            answer ->
                "the best log of %s lacks writes that %s knows of, and other groups cannot take those back. Bring back a node of %1$s that has them"
                        .formatted(self.group(), answer.getKey().name())
                    + OR_NEW_CLUSTER);
  }

  private Optional<String> silenceOf(GroupId group, Roster roster) {
    List<Member> heard =
        answers.keySet().stream().filter(node -> node.group().equals(group)).toList();
    if (group.ordersWrites()) {
      return Optional.of(
              "no primary has agreed. If its group waits too, recover that first; then try again")
          .filter(_ -> heard.isEmpty());
    }
    if (roster.isLost()) {
      return Optional.of(
          "the record of %s is lost, so no node can speak for it. Start all its nodes"
                  .formatted(group)
              + OR_NEW_CLUSTER);
    }
    var quorum = new PartitionQuorum(roster, heard);
    List<String> missing =
        mayLackRounds ? quorum.mayHaveLoggedMore() : quorum.mayHaveCommittedMore();
    return missing.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "%s may have writes that the primary's log lacks, on nodes that do not answer %s: %s. Bring them back"
                    .formatted(group, self.name(), String.join(", ", missing))
                + OR_NEW_CLUSTER);
  }
}
