package tessera.cluster;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tessera.cluster.env.Message.Opinion;
import tessera.cluster.env.Network.Door;
import tessera.cluster.env.Self;
import tessera.cluster.group.Member;

/**
 * Whom one forced recovery must hear. Silence does not show that a node has stopped, since one that
 * stands still is silent too, and soon leaves the registry. On the loop.
 */
final class Absentees {
  private final Self self;
  private final List<Member> known;
  private final Set<String> givenUp;
  private final boolean recordIsLost;

  /** All that have been in the registry at any time since the request came. */
  private final Set<Member> registered = new LinkedHashSet<>();

  /**
   * @param known every node that was never removed, which may run without reaching the coordinators
   * @param givenUp names that the operator has given up
   * @param recordIsLost whether the coordinators have forgotten the group and the nodes
   */
  Absentees(Self self, List<Member> known, Set<String> givenUp, boolean recordIsLost) {
    this.self = self;
    this.known = known;
    this.givenUp = givenUp;
    this.recordIsLost = recordIsLost;
  }

  boolean recordIsLost() {
    return recordIsLost;
  }

  List<Member> whomToAsk() {
    registered.addAll(self.registry());
    return located().filter(node -> !node.sharesAddressWith(self.member())).distinct().toList();
  }

  private Stream<Member> located() {
    return Stream.of(self.everyone(), known.stream(), registered.stream()).flatMap(nodes -> nodes);
  }

  /** Gives the names of the nodes that have not answered, and may be running all the same. */
  void findThoseThatMayRun(Map<Member, Opinion> answers, Consumer<Set<String>> done) {
    Set<Member> answered = answers.keySet();
    Set<String> mayRun = new TreeSet<>(recordIsLost ? withoutAddress(answers) : List.of());
    List<Member> outOfReach = new ArrayList<>();
    CompletableFuture<?>[] knocks =
        whomToAsk().stream()
            .filter(node -> !givenUp.contains(node.name()))
            .filter(node -> answered.stream().noneMatch(node::sharesAddressWith))
            .map(node -> knock(node, mayRun, outOfReach))
            .toArray(CompletableFuture[]::new);
    // Not in the future's own stage, which would swallow a failure.
    var _ =
        CompletableFuture.allOf(knocks)
            .thenRun(
                () ->
                    self.loop()
                        .execute(
                            () -> {
                              mayRun.addAll(thoseThatMayCommit(outOfReach));
                              done.accept(mayRun);
                            }));
  }

  /** The nodes that a log names, and at whose door nobody can knock. */
  private List<String> withoutAddress(Map<Member, Opinion> answers) {
    Set<String> accountedFor = new HashSet<>(givenUp);
    Stream.concat(located(), answers.keySet().stream())
        .forEach(node -> accountedFor.add(node.name()));
    return answers.values().stream()
        .flatMap(opinion -> Stream.ofNullable(opinion.loggedNodes()).flatMap(List::stream))
        .filter(name -> !accountedFor.contains(name))
        .toList();
  }

  /**
   * The primary and a standby need no coordinator to acknowledge writes, and nothing can fence them
   * behind a cut. So however long both have been out of reach, only the operator can tell. Without
   * the record any node may be one of the two, and the other one unheard of.
   */
  private List<String> thoseThatMayCommit(List<Member> outOfReach) {
    if (recordIsLost) {
      return outOfReach.stream().map(Member::name).toList();
    }
    List<Member> group = self.roster().members();
    List<Member> unseen =
        group.stream()
            .filter(listed -> outOfReach.stream().anyMatch(listed::sharesAddressWith))
            .distinct()
            .toList();
    return unseen.size() > 1 && unseen.contains(group.getFirst())
        ? unseen.stream().map(Member::name).toList()
        : List.of();
  }

  private CompletableFuture<Door> knock(Member node, Set<String> mayRun, List<Member> outOfReach) {
    var found = new CompletableFuture<Door>();
    self.knock(
        node,
        door -> {
          if (door == Door.OPEN
              || self.registry().contains(node)
              || (door == Door.UNKNOWN && registered.contains(node))) {
            mayRun.add(node.name());
          }
          if (door == Door.UNKNOWN) {
            outOfReach.add(node);
          }
          found.complete(door);
        });
    return found;
  }
}
