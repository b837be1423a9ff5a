package tessera.sim.chaos;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import tessera.cluster.api.Service;
import tessera.sim.client.Clients;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.world.Dice;
import tessera.sim.world.SimulatedNetwork;
import tessera.sim.world.SimulatedNetwork.Packet;
import tessera.sim.world.World;

/**
 * One seed on a cluster and its follower: clients use both, through a storm in each and faults of
 * the link between them, perhaps with promotions, and then the calm in which the follower must
 * catch up. Some seeds end in a {@link Disaster}.
 */
public final class FollowerSimulation {
  public static final List<String> REQUIRED_COVERAGE =
      List.of(
          "takeovers",
          "link faults",
          "long cuts of the link",
          "followers that caught up",
          "promotions",
          "promotions to another layout",
          "runs with a return",
          "regions deposed",
          "writes lost in a disaster");

  private static final List<Integer> PARTITIONS = List.of(1, 1, 1, 1, 2, 2, 2, 4);

  private final World world;
  private final Dice dice;
  private final Cluster source;
  private final Cluster follower;
  private final Predicate<Packet> link;
  private final Duration oneWay;
  private boolean calm;

  private FollowerSimulation(World world) {
    this.world = world;
    dice = world.dice().fork();
    int partitions = dice.pick(PARTITIONS);
    Layout layout = Layout.draw(dice).withPartitions(partitions);
    source = new Cluster(world, layout.withNodes(drawNodes(partitions)));
    int own = dice.chance(0.5) ? partitions : dice.pick(PARTITIONS);
    world.coverage().count("followers of %d partitions by %d".formatted(partitions, own));
    follower = source.newFollower(layout.withPartitions(own).withNodes(drawNodes(own)));
    link = Cluster.around(follower.machines().toArray(Machine[]::new));
    oneWay = dice.millis(1, 40);
  }

  public static void run(World world) {
    new FollowerSimulation(world).run();
  }

  private int drawNodes(int partitions) {
    return dice.between(2, partitions == 1 ? 5 : 3);
  }

  private void run() {
    world.note(
        () ->
            "%s, followed %d ms away by %s"
                .formatted(source.layout(), oneWay.toMillis(), follower.layout()));
    source.network().setLatency(Duration.ofNanos(dice.spread(50_000, 2_000_000)));
    source.network().setDistance(link, oneWay);
    ClusterSimulation.startUnevenly(source, dice);
    Clients clients = new Clients(source);
    clients.allowDependentLines();
    // Each cluster has its own pins, so a use in one keeps nothing in the other.
    clients.expectEarlyExpiry();
    Optional<Disaster> disaster =
        dice.chance(0.25) ? Optional.of(new Disaster(source, link, dice)) : Optional.empty();
    disaster.ifPresent(_ -> clients.stop());
    List<Storm> storms = new ArrayList<>();
    perhapsStorm(source, clients, storms);
    world.runFor(dice.millis(100, 6_000));
    ClusterSimulation.startUnevenly(follower, dice);
    perhapsStorm(follower, clients, storms);
    if (dice.chance(0.6)) {
      strikeLinkSoon(clients);
    }
    if (dice.chance(0.6)) {
      promoteSoon();
    }
    world.runFor(
        Duration.ofSeconds(disaster.isPresent() ? dice.between(3, 8) : dice.between(8, 20)));
    disaster.ifPresent(Disaster::strike);
    calm = true;
    storms.forEach(Storm::stop);
    source.heal();
    disaster.ifPresentOrElse(Disaster::finish, () -> finish(clients));
  }

  private void finish(Clients clients) {
    if (dice.chance(0.2)) {
      cutLinkForLong(clients);
    }
    clients.stop();
    // A command that was under way has ended by then.
    world.runFor(Duration.ofSeconds(9));
    if (bothRecover()) {
      requireAnOwner();
      clients.finish();
      world.coverage().count("followers that caught up");
      inService().forEach(each -> new Tidiness(each).require(dice.chance(0.01)));
    } else {
      clients.checkUnfinished();
    }
  }

  /** Either may depend on the other, so one that cannot recover is looked at first. */
  private boolean bothRecover() {
    return source.withPartner().stream()
        .sorted(Comparator.comparing(each -> new FaultModel(each).canHaveEvidence()))
        .allMatch(each -> new Recovery(each, dice).needsNoForce());
  }

  private List<Cluster> inService() {
    return source.withPartner().stream().filter(each -> !each.isRetired()).toList();
  }

  private void requireAnOwner() {
    source.await(
        "exactly one cluster takes writes",
        () ->
            inService().stream()
                    .filter(each -> each.primary().store().lineage().takesWrites())
                    .count()
                == 1);
    long promotions = follower.primary().store().lineage().timeline();
    world.coverage().add("promotions to another layout", source.isRetired() ? 1 : 0);
    world.coverage().add("promotions", promotions);
    world.coverage().add("runs with a return", promotions > 1 ? 1 : 0);
  }

  /** Operators ask any node of either cluster, and do not wait for each other. */
  private void promoteSoon() {
    world.after(
        dice.millis(300, 6_000),
        () -> {
          Machine asked = dice.pick(dice.pick(source.withPartner()).machines());
          if (!calm && asked.isRunning()) {
            world.note(() -> "*** " + asked + " is asked to promote its cluster");
            var _ = asked.call(Service::promote);
          }
          if (!calm) {
            promoteSoon();
          }
        });
  }

  private void perhapsStorm(Cluster cluster, Clients clients, List<Storm> storms) {
    if (dice.chance(0.7)) {
      storms.add(new Storm(cluster, clients));
      storms.getLast().start();
    }
  }

  private void strikeLinkSoon(Clients clients) {
    world.after(
        dice.millis(200, 8_000),
        () -> {
          if (!calm) {
            Duration time = dice.millis(50, 6_000);
            world.note(() -> "*** the link fails for %d ms".formatted(time.toMillis()));
            world.coverage().count("link faults");
            clients.expectTrouble(time.plusSeconds(10));
            world.after(time, drawLinkFault()::lift);
            strikeLinkSoon(clients);
          }
        });
  }

  private SimulatedNetwork.Rule drawLinkFault() {
    SimulatedNetwork network = source.network();
    Machine[] side = dice.pick(source.withPartner()).machines().toArray(Machine[]::new);
    Predicate<Packet> chosen = dice.chance(0.5) ? link : link.and(Cluster.sentBy(side));
    return switch (dice.nextInt(6)) {
      case 0 -> network.drop(chosen);
      case 1 -> network.hold(chosen);
      case 2 -> network.drop(chosen.and(_ -> dice.chance(0.2)));
      case 3 -> network.reorder(chosen.and(_ -> dice.chance(0.3)), dice.millis(2, 3_000));
      case 4 -> network.throttle(chosen, dice.spread(2_000, 200_000), Duration.ofSeconds(10));
      default -> network.slow(chosen, dice.millis(20, 2_000));
    };
  }

  /** For longer than the source keeps its log. */
  private void cutLinkForLong(Clients clients) {
    Duration time = source.layout().limits().maxPinAge().plusSeconds(5);
    world.note(() -> "*** the link is cut for %d s".formatted(time.toSeconds()));
    world.coverage().count("long cuts of the link");
    clients.expectTrouble(time.plusSeconds(10));
    SimulatedNetwork.Rule cut = source.network().drop(link);
    world.runFor(time);
    cut.lift();
    world.runFor(dice.millis(100, 3_000));
  }
}
