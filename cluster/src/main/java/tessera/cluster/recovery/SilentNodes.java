package tessera.cluster.recovery;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.Network.Door;
import tessera.cluster.group.Member;

/**
 * Whom one forced recovery must hear, since its log may be the best. Silence does not show that a
 * node has stopped: one that stands still soon leaves the registry, and in time takes no more
 * connections. On the loop.
 */
final class SilentNodes {
  private final LocalNode self;
  private final List<Member> known;
  private final Set<String> givenUp;

  /**
   * @param known every node that was never removed, which may run without reaching the coordinators
   * @param givenUp names that the operator has given up
   */
  SilentNodes(LocalNode self, List<Member> known, Set<String> givenUp) {
    this.self = self;
    this.known = known;
    this.givenUp = givenUp;
  }

  List<Member> whomToAsk() {
    return Stream.concat(self.everyone(), known.stream())
        .filter(node -> !node.sharesAddressWith(self.member()))
        .distinct()
        .toList();
  }

  /** Gives the names of the nodes that have not answered, and may be running all the same. */
  void findThoseThatMayRun(Set<Member> answered, Consumer<Set<String>> done) {
    Set<String> mayRun = new TreeSet<>();
    CompletableFuture<?>[] knocks =
        whomToAsk().stream()
            .filter(node -> !givenUp.contains(node.name()))
            .filter(node -> answered.stream().noneMatch(node::sharesAddressWith))
            .filter(node -> !hasMovedToAnotherGroup(node))
            .map(node -> knock(node, mayRun))
            .toArray(CompletableFuture[]::new);
    // Not in the future's own stage, which would swallow a failure.
    var _ =
        CompletableFuture.allOf(knocks)
            .thenRun(() -> self.loop().execute(() -> done.accept(mayRun)));
  }

  /** Only an empty disk is placed anew. */
  private boolean hasMovedToAnotherGroup(Member node) {
    return self.directory().allMembers().stream()
        .anyMatch(
            run ->
                run.name().equals(node.name())
                    && run.sharesAddressWith(node)
                    && !run.group().equals(self.group()));
  }

  private CompletableFuture<Door> knock(Member node, Set<String> mayRun) {
    var found = new CompletableFuture<Door>();
    self.knock(
        node,
        door -> {
          if (door != Door.SHUT || self.registry().contains(node)) {
            mayRun.add(node.name());
          }
          found.complete(door);
        });
    return found;
  }
}
