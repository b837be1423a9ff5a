package tessera.cluster.status;

import static java.util.stream.Collectors.toCollection;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tessera.cluster.api.ClusterStatus.Entry;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.StatusMessage.AskStatus;
import tessera.cluster.env.StatusMessage.StatusReply;
import tessera.cluster.env.Timeouts;
import tessera.cluster.group.Member;
import tessera.cluster.replication.Child;
import tessera.cluster.replication.Children;

/**
 * Gathers the state of all the nodes below a few, over the connections of the relay tree. Asking a
 * thousand nodes directly would open two thousand connections to the one that asks.
 */
public final class StatusCollector {
  private static final Duration PATIENCE = Timeouts.DEFAULT.survey().wholeTree();

  /** Each level waits this much less than the one above, so a silent node hides only its own. */
  private static final Duration PER_LEVEL = Duration.ofMillis(200);

  private record Round(Set<String> awaited, List<Entry> found, Consumer<List<Entry>> done) {}

  private final LocalNode self;
  private final Children children;
  private final Supplier<Entry> own;
  private final Map<Long, Round> open = new HashMap<>();

  public StatusCollector(LocalNode self, Children children, Supplier<Entry> own) {
    this.self = self;
    this.children = children;
    this.own = own;
  }

  /**
   * Counts these nodes, and all that take the log from them or from this one.
   *
   * @param silent nodes for which nobody is to wait
   */
  void take(List<Member> tops, List<Member> silent, Consumer<List<Entry>> done) {
    List<String> asked =
        Stream.of(tops, silent, List.of(self.member()))
            .flatMap(List::stream)
            .map(Member::name)
            .toList();
    ask(Stream.concat(tops.stream(), childrenOtherThan(asked)).toList(), asked, PATIENCE, done);
  }

  public void onAskStatus(Member from, AskStatus askStatus) {
    Duration patience = Duration.ofNanos(askStatus.patienceNanos()).minus(PER_LEVEL);
    ask(
        patience.isPositive() ? childrenOtherThan(askStatus.asked()).toList() : List.of(),
        askStatus.asked(),
        patience,
        found -> self.send(from, new StatusReply(askStatus.id(), found)));
  }

  public void onStatusReply(Member from, StatusReply statusReply) {
    Round round = open.get(statusReply.id());
    if (round != null && round.awaited().remove(from.name())) {
      round.found().addAll(statusReply.nodes());
      if (round.awaited().isEmpty()) {
        finish(statusReply.id());
      }
    }
  }

  private Stream<Member> childrenOtherThan(List<String> names) {
    return children.all().stream().map(Child::member).filter(node -> !names.contains(node.name()));
  }

  private void ask(
      List<Member> nodes, List<String> asked, Duration patience, Consumer<List<Entry>> done) {
    long id = self.nextId();
    Set<String> awaited = nodes.stream().map(Member::name).collect(toCollection(HashSet::new));
    open.put(id, new Round(awaited, new ArrayList<>(List.of(own.get())), done));
    nodes.forEach(node -> self.send(node, new AskStatus(id, asked, patience.toNanos())));
    self.loop().schedule(nodes.isEmpty() ? Duration.ZERO : patience, () -> finish(id));
  }

  private void finish(long id) {
    Round round = open.remove(id);
    if (round != null) {
      round.done().accept(round.found());
    }
  }
}
