package tessera.sim.chaos;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;
import tessera.cluster.api.PromotionTerms;
import tessera.cluster.env.FollowMessage;
import tessera.index.io.CorruptDataException;
import tessera.sim.client.Ledger;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Machine;
import tessera.sim.cluster.SimulatedGroup;
import tessera.sim.world.Dice;
import tessera.sim.world.SimulatedNetwork.Packet;
import tessera.sim.world.World;
import tessera.store.id.Lineage;

/**
 * A region is lost or cut off under writes, operators promote by force, and it comes back. One
 * cluster must then take the writes, and have just those that it says it has.
 */
final class Disaster {
  private final Cluster source;
  private final World world;
  private final Dice dice;
  private final Predicate<Packet> link;
  private final Ledger ledger;
  private boolean isOver;

  Disaster(Cluster source, Predicate<Packet> link, Dice dice) {
    this.source = source;
    this.world = source.world();
    this.dice = dice;
    this.link = link;
    this.ledger = new Ledger(world, source::withPartner);
    source.expectForcedPromotion();
    if (dice.chance(0.3)) {
      // A planned promotion then leaves no owner, and both sides can be forced.
      source
          .network()
          .drop(
              packet ->
                  !isOver
                      && packet.message()
                          instanceof FollowMessage.Across(_, _, FollowMessage.Released _));
    }
  }

  /** Returns as the region comes back. */
  void strike() {
    List<Cluster> both = source.withPartner();
    Cluster lost = both.stream().filter(Disaster::hasAnOwner).findFirst().orElse(source);
    boolean losesPower = dice.chance(0.5);
    world.note(() -> "*** the region of %s is lost".formatted(lost.machines().getFirst()));

    var cut = source.network().drop(link);
    if (losesPower) {
      lost.machines().stream().filter(Machine::isUp).forEach(Machine::cutPower);
    }
    forceSoon(dice.chance(0.5) ? both : both.stream().filter(each -> !each.equals(lost)).toList());
    world.runFor(dice.millis(5_500, 10_000));
    world.note(() -> "*** the region comes back");
    cut.lift();
    if (losesPower) {
      lost.machines().forEach(Machine::start);
    }
    world.runFor(dice.millis(500, 4_000));
    isOver = true;
  }

  private void forceSoon(List<Cluster> sides) {
    world.after(
        dice.millis(100, 1_000),
        () -> {
          if (isOver) {
            return;
          }
          Machine asked = dice.pick(dice.pick(sides).machines());
          if (asked.isRunning()) {
            world.note(() -> "*** " + asked + " is asked to promote its cluster by force");
            Lineage own = asked.store().lineage();
            OptionalLong heir =
                own.role() == Lineage.Role.RELAYING
                    ? OptionalLong.of(own.heir())
                    : OptionalLong.empty();
            var _ = asked.call(node -> node.promote(PromotionTerms.ACCEPT_DATA_LOSS, heir));
          }
          forceSoon(sides);
        });
  }

  /** Once the storms have stopped. */
  void finish() {
    world.runFor(dice.millis(500, 2_000));
    ledger.stop();
    // Commands and writes that were under way have ended by then.
    world.runFor(Duration.ofSeconds(9));
    for (int waited = 0; !hasEnded(); waited++) {
      if (!source.withPartner().stream().allMatch(each -> new FaultModel(each).canHaveEvidence())) {
        return;
      } else if (waited > Cluster.PATIENCE.toSeconds()) {
        throw source.stuck("after a disaster there is no one owner that has deposed its rival");
      }
      world.runFor(Duration.ofSeconds(1));
    }
    try {
      for (Cluster side : source.withPartner()) {
        if (hasAnOwner(side)) {
          ledger.check(side);
        } else if (side.isDeposed()) {
          world.coverage().count("regions deposed");
          ledger.checkDeposed(side);
        }
      }
    } catch (CorruptDataException unnoticed) {
      world.coverage().count("disasters left unchecked for damage");
    }
  }

  private boolean hasEnded() {
    List<Cluster> owners = source.withPartner().stream().filter(Disaster::hasAnOwner).toList();
    return owners.size() == 1
        && source.withPartner().stream().allMatch(Disaster::isLevel)
        && owners.getFirst().groups().stream().allMatch(SimulatedGroup::isHealthy)
        && owners.getFirst().primary().store().lineage().succession().rivals().isEmpty();
  }

  private static boolean isLevel(Cluster side) {
    return side.machines().stream().allMatch(Machine::isUp)
        && side.groups().stream()
            .allMatch(
                group ->
                    group.roster().primary().isPresent()
                        && group.leader().isUp()
                        && group.leader().store().config().isPresent())
        && side.groups().stream()
                .map(group -> group.leader().store().snapshots().newestSeq())
                .distinct()
                .count()
            == 1;
  }

  private static boolean hasAnOwner(Cluster side) {
    return side.group().isPresent()
        && side.primary().isUp()
        && side.primary().store().config().isPresent()
        && side.primary().store().lineage().role() == Lineage.Role.OPEN;
  }
}
