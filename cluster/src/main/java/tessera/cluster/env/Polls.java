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
import java.util.function.Predicate;
import java.util.stream.Collectors;
import tessera.cluster.env.Message.Ask;
import tessera.cluster.env.Message.Opinion;
import tessera.cluster.group.Member;

/** Asks nodes for their opinions, and gathers what comes back in time. */
public final class Polls {
  private record Poll(
      List<Member> asked,
      Predicate<Member> excused,
      Map<Member, Opinion> opinions,
      Runnable onFirstAnswer,
      Consumer<Map<Member, Opinion>> done) {}

  private final Self self;
  private final Function<Long, Opinion> own;
  private final Map<Long, Poll> open = new HashMap<>();
  private BiConsumer<Member, Opinion> observer = (_, _) -> {};

  public Polls(Self self, Function<Long, Opinion> own) {
    this.self = self;
    this.own = own;
  }

  /** Shows the observer every opinion that a poll gathers. */
  void observe(BiConsumer<Member, Opinion> next) {
    observer = next;
  }

  /**
   * Ends once every node has answered or is known to be down. The result has this node's opinion
   * too.
   */
  public void ask(List<Member> nodes, Duration patience, Consumer<Map<Member, Opinion>> done) {
    ask(nodes, patience, () -> {}, done);
  }

  /** The same, for a caller that times its link by the quickest answer. */
  public void ask(
      List<Member> nodes,
      Duration patience,
      Runnable onFirstAnswer,
      Consumer<Map<Member, Opinion>> done) {
    open(
        new Poll(nodes, self::isUnreachable, new LinkedHashMap<>(), onFirstAnswer, done), patience);
  }

  /** Waits even for nodes that seem to be down, which may have started again since. */
  public void askAll(List<Member> nodes, Duration patience, Consumer<Map<Member, Opinion>> done) {
    open(new Poll(nodes, _ -> false, new LinkedHashMap<>(), () -> {}, done), patience);
  }

  private void open(Poll poll, Duration patience) {
    long id = self.nextId();
    open.put(id, poll);
    poll.asked().forEach(node -> self.send(node, new Ask(id)));
    self.loop().schedule(patience, () -> finish(id));
  }

  public void onAsk(Member from, Ask ask) {
    self.send(from, own.apply(ask.id()));
  }

  public void onOpinion(Member from, Opinion opinion) {
    self.learn(opinion.roster());
    Poll poll = open.get(opinion.id());
    if (poll == null) {
      return;
    }
    if (poll.opinions().isEmpty()) {
      poll.onFirstAnswer().run();
    }
    poll.opinions().put(from, opinion);
    Set<String> answered =
        poll.opinions().keySet().stream().map(Member::peer).collect(Collectors.toSet());
    if (poll.asked().stream()
        .allMatch(node -> answered.contains(node.peer()) || poll.excused().test(node))) {
      finish(opinion.id());
    }
  }

  private void finish(long id) {
    Poll poll = open.remove(id);
    if (poll != null) {
      poll.opinions().put(self.member(), own.apply(id));
      poll.opinions().forEach(observer);
      poll.done().accept(poll.opinions());
    }
  }
}
