package tessera.cluster.status;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import tessera.cluster.api.ClusterStatus;
import tessera.cluster.env.AdminMessage;
import tessera.cluster.env.AdminMessage.GroupAnswer;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.Message;
import tessera.cluster.env.Timeouts;
import tessera.cluster.group.Leader;
import tessera.cluster.group.Member;
import tessera.index.Refusal;
import tessera.store.id.GroupId;

/** Takes an operator's request to a node of the group that it is about. On the loop. */
public final class GroupRequests {
  /** A survey of a small group takes a little less than this when one of its nodes is silent. */
  private static final Duration BEFORE_ASKING_ANOTHER = Timeouts.DEFAULT.survey().askAnother();

  /** One of a large group may take nearly this long. */
  private static final Duration SURVEY_PATIENCE = Timeouts.DEFAULT.survey().otherGroup();

  /** A group as one of its nodes finds it. */
  public record Surveyed(Member by, ClusterStatus status) {}

  private record Answered(Member by, GroupAnswer answer) {}

  private final LocalNode self;
  private final Map<Long, Consumer<Optional<Answered>>> open = new HashMap<>();

  public GroupRequests(LocalNode self) {
    this.self = self;
  }

  /** Asks the group's nodes in turn, its leader first. Empty if none answers in time. */
  public void survey(GroupId group, Consumer<Optional<Surveyed>> done) {
    Optional<Member> leader = self.directory().leader(group).map(Leader::member);
    List<Member> nodes =
        self.directory().members(group).stream()
            .sorted(
                Comparator.comparing(self::isUnreachable)
                    .thenComparing(node -> !leader.equals(Optional.of(node))))
            .toList();
    long id =
        open(
            nodes.isEmpty() ? Duration.ZERO : SURVEY_PATIENCE,
            answered ->
                done.accept(
                    answered
                        .filter(got -> got.by.group().equals(group))
                        .flatMap(
                            got ->
                                Optional.ofNullable(got.answer.status())
                                    .map(status -> new Surveyed(got.by, status)))));
    askInTurn(id, nodes.iterator());
  }

  /** Sends a request for a change, once. The result is the name that its answer gives. */
  public void change(
      Member to,
      LongFunction<Message> request,
      Duration patience,
      CompletableFuture<String> result) {
    long id =
        open(
            patience,
            answered -> {
              GroupAnswer answer = answered.map(Answered::answer).orElse(null);
              if (answer == null) {
                result.completeExceptionally(
                    Refusal.Code.UNAVAILABLE.because(
                        to.name() + " was asked, and has not answered"));
              } else if (answer.refusal() != null) {
                result.completeExceptionally(answer.refusal().because(answer.text()));
              } else {
                result.complete(answer.text());
              }
            });
    self.send(to, request.apply(id));
  }

  /** A result that goes back to the node which asked for the change. */
  public CompletableFuture<String> answering(Member asker, long id) {
    var result = new CompletableFuture<String>();
    var _ =
        result.whenComplete(
            (name, failure) ->
                self.send(
                    asker,
                    failure instanceof Refusal refusal
                        ? new GroupAnswer(id, null, refusal.code(), refusal.detail())
                        : new GroupAnswer(id, null, null, name)));
    return result;
  }

  public void onAnswer(Member from, GroupAnswer answer) {
    finish(answer.id(), Optional.of(new Answered(from, answer)));
  }

  private void askInTurn(long id, Iterator<Member> nodes) {
    if (open.containsKey(id) && nodes.hasNext()) {
      self.send(nodes.next(), new AdminMessage.AskSurvey(id));
      self.loop().schedule(BEFORE_ASKING_ANOTHER, () -> askInTurn(id, nodes));
    }
  }

  private long open(Duration patience, Consumer<Optional<Answered>> done) {
    long id = self.nextId();
    open.put(id, done);
    self.loop().schedule(patience, () -> finish(id, Optional.empty()));
    return id;
  }

  private void finish(long id, Optional<Answered> answered) {
    Consumer<Optional<Answered>> done = open.remove(id);
    if (done != null) {
      done.accept(answered);
    }
  }
}
