package tessera.cluster.env;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import tessera.cluster.env.StatusMessage.AskNodeReport;
import tessera.cluster.env.StatusMessage.NodeReport;
import tessera.cluster.group.Member;

/** Asks nodes for their reports, and gathers what comes back in time. */
public final class NodePoller {
  private record Poll(
      AskNodeReport question,
      long askedNanos,
      List<Member> asked,
      Predicate<Member> excused,
      Map<Member, NodeReport> nodeReports,
      Runnable onFirstAnswer,
      Consumer<Map<Member, NodeReport>> done) {}

  private final LocalNode self;
  private final Function<AskNodeReport, NodeReport> own;
  private final Map<Long, Poll> open = new HashMap<>();
  private BiConsumer<Member, NodeReport> observer = (_, _) -> {};

  private ObjLongConsumer<Member> timer = (_, _) -> {};

  public NodePoller(LocalNode self, Function<AskNodeReport, NodeReport> own) {
    this.self = self;
    this.own = own;
  }

  /** Tells the timer how many nanoseconds each answer took. */
  public void time(ObjLongConsumer<Member> next) {
    timer = next;
  }

  /** Shows the observer every node report that a poll gathers. */
  void observe(BiConsumer<Member, NodeReport> next) {
    observer = next;
  }

  /**
   * Ends once every node has answered or is known to be down. The result has this node's report
   * too.
   */
  public void ask(List<Member> nodes, Duration patience, Consumer<Map<Member, NodeReport>> done) {
    compare(nodes, patience, /* byPace= */ false, () -> {}, done);
  }

  /** The same, for a caller that times its link by the quickest answer, and may need paces. */
  public void compare(
      List<Member> nodes,
      Duration patience,
      boolean byPace,
      Runnable onFirstAnswer,
      Consumer<Map<Member, NodeReport>> done) {
    open(
        new Poll(
            new AskNodeReport(self.nextId(), null, byPace ? true : null),
            self.loop().nanos(),
            nodes,
            self::isUnreachable,
            new LinkedHashMap<>(),
            onFirstAnswer,
            done),
        patience);
  }

  /** Waits even for nodes that seem to be down, which may have started again since. */
  public void askAll(
      List<Member> nodes, Duration patience, Consumer<Map<Member, NodeReport>> done) {
    askAll(new AskNodeReport(self.nextId()), nodes, patience, done);
  }

  /** The same, of nodes of any group, which add their rounds. */
  public void askAllForRounds(
      List<Member> nodes, Duration patience, Consumer<Map<Member, NodeReport>> done) {
    askAll(new AskNodeReport(self.nextId(), true, null), nodes, patience, done);
  }

  private void askAll(
      AskNodeReport question,
      List<Member> nodes,
      Duration patience,
      Consumer<Map<Member, NodeReport>> done) {
    open(
        new Poll(
            question,
            self.loop().nanos(),
            nodes,
            _ -> false,
            new LinkedHashMap<>(),
            () -> {},
            done),
        patience);
  }

  private void open(Poll poll, Duration patience) {
    long id = poll.question().id();
    open.put(id, poll);
    poll.asked().forEach(node -> self.send(node, poll.question()));
    self.loop().schedule(patience, () -> finish(id));
  }

  public void onNodeReport(Member from, NodeReport nodeReport) {
    if (from.group().equals(self.group())) {
      self.learn(nodeReport.roster());
    }
    Poll poll = open.get(nodeReport.id());
    if (poll == null) {
      return;
    }
    timer.accept(from, self.loop().nanos() - poll.askedNanos());
    if (poll.nodeReports().isEmpty()) {
      poll.onFirstAnswer().run();
    }
    poll.nodeReports().put(from, nodeReport);
    Set<String> answered =
        poll.nodeReports().keySet().stream().map(Member::peer).collect(Collectors.toSet());
    if (poll.asked().stream()
        .allMatch(node -> answered.contains(node.peer()) || poll.excused().test(node))) {
      finish(nodeReport.id());
    }
  }

  private void finish(long id) {
    Poll poll = open.remove(id);
    if (poll != null) {
      poll.nodeReports().put(self.member(), own.apply(poll.question()));
      poll.nodeReports().forEach(observer);
      poll.done().accept(poll.nodeReports());
    }
  }
}
