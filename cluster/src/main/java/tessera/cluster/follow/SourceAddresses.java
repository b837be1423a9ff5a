package tessera.cluster.follow;

import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import tessera.cluster.env.CoordinatorClient;
import tessera.cluster.env.FollowMessage;
import tessera.cluster.env.IntervalTimer;
import tessera.cluster.env.LocalNode;
import tessera.cluster.group.Coordinator.Versioned;
import tessera.cluster.group.Member;
import tessera.cluster.group.Source;
import tessera.cluster.role.NodeContext;
import tessera.store.id.GroupId;

/**
 * On a follower's primary: keeps the source's addresses current in the coordinators' record. A node
 * that starts has no others, and the source may since have replaced every machine. It also tells
 * the source's {@link ClusterWatch} this cluster's addresses.
 */
final class SourceAddresses {
  private final CoordinatorClient coordination;
  private final LocalNode self;
  private final Supplier<Source> own;
  private final IntervalTimer comparing;
  private final IntervalTimer telling;

  SourceAddresses(NodeContext context, Supplier<Source> own) {
    this.coordination = context.coordination();
    this.self = context.self();
    this.own = own;
    this.telling = new IntervalTimer(self, Duration.ofSeconds(1));
    this.comparing = new IntervalTimer(self, Duration.ofSeconds(5));
  }

  void tick() {
    Source known = self.source().recorded().orElse(null);
    if (known == null || self.source().workingPrimary().isEmpty()) {
      return;
    }
    List<Member> nodes = self.source().members(GroupId.primaryOf(known.partitions()));
    if (!nodes.isEmpty() && telling.isDue()) {
      var news = new FollowMessage.Follower(own.get().peers());
      nodes.forEach(node -> self.send(node, news));
    }
    if (comparing.isDue()) {
      keepCurrent(known, nodes.stream().map(Member::peer).distinct().toList());
    }
  }

  private void keepCurrent(Source known, List<String> peers) {
    if (!known.peers().containsAll(peers)) {
      coordination.read(
          read ->
              read.filter(found -> known.equals(found.record().source()))
                  .ifPresent(found -> write(found, known.at(peers))));
    }
  }

  private void write(Versioned found, Source moved) {
    coordination
        .coordinator()
        .compareAndSet(
            found,
            found.record().following(moved),
            written -> written.map(Versioned::record).ifPresent(self.source()::learn));
  }
}
