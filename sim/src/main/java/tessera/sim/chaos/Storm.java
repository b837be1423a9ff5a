package tessera.sim.chaos;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tessera.cluster.env.Message;
import tessera.cluster.group.Member;
import tessera.cluster.group.Roster;
import tessera.index.schema.Schema;
import tessera.sim.client.Clients;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Machine;
import tessera.sim.cluster.SimulatedGroup;
import tessera.sim.world.Dice;
import tessera.sim.world.SimulatedNetwork.Packet;
import tessera.sim.world.World;

/** Decides when faults strike, whom, and for how long. */
final class Storm {
  private static final Duration AFTERMATH = Duration.ofSeconds(10);
  private static final int LONGEST_FAULT_MILLIS = 12_000;

  /** Faults that threaten a committed record only together, and so are often drawn together. */
  private static final List<List<Fault>> THEMES =
      List.of(
          List.of(),
          List.of(),
          List.of(Fault.BUSY_WRITER),
          List.of(
              Fault.BROKEN_LINK, Fault.CENSORSHIP, Fault.OLD_DISK, Fault.EMPTY_DISK, Fault.KILL),
          List.of(Fault.SLOW_JOBS, Fault.POWER_CUT, Fault.POWER_CUT_AT_OPERATION, Fault.BLACKOUT),
          List.of(Fault.COORDINATOR_UNRELIABLE, Fault.PAUSE, Fault.PARTITION, Fault.HANDOVER));

  private final Cluster cluster;
  private final Clients clients;
  private final World world;
  private final Dice dice;
  private final Injector injector;
  private final List<Fault> kinds;
  private final int maxGapMillis;
  private final List<Runnable> repairs = new ArrayList<>();
  private boolean over;

  Storm(Cluster cluster, Clients clients) {
    this.cluster = cluster;
    this.clients = clients;
    world = cluster.world();
    dice = world.dice().fork();
    injector = new Injector(cluster, dice);
    double share = dice.pick(List.of(0.03, 0.05, 0.1, 0.2, 0.4, 1.0));
    List<Fault> theme = dice.pick(THEMES);
    boolean narrow = !cluster.layout().schema().equals(Schema.listings());
    kinds =
        Stream.of(Fault.values())
            .filter(
                fault ->
                    dice.chance(
                        theme.contains(fault) || (narrow && fault == Fault.NEW_FIELD)
                            ? 0.8
                            : share))
            .toList();
    maxGapMillis = (int) dice.spread(500, 10_000);
    world.note(() -> "faults up to %d ms apart: %s".formatted(maxGapMillis, kinds));
  }

  void start() {
    if (kinds.isEmpty()) {
      world.coverage().count("runs without faults");
      return;
    }
    strikeAtIntervals();
    // The narrow windows, which faults at random times would seldom hit.
    double duringChanges = dice.pick(List.of(0.0, 0.2, 0.5));
    for (SimulatedGroup group : cluster.groups()) {
      cluster.coordinator().observe(group.id(), _ -> strikeSoon(duringChanges, this::chooseVictim));
    }
    for (int i = dice.between(0, 3); i > 0; i--) {
      ambush(dice.pick(Injector.MESSAGE_KINDS));
    }
  }

  /** Goes on after {@link #stop}, and most likely strikes at once. */
  void resume() {
    if (!kinds.isEmpty()) {
      over = false;
      strikeSoon(0.8, this::chooseVictim);
      strikeAtIntervals();
    }
  }

  /** Strikes one end of a message of this kind as it travels, with rests in between. */
  private void ambush(Class<? extends Message> kind) {
    long[] armedAtNanos = {0};
    cluster
        .network()
        .observe(
            packet -> {
              if (kind.isInstance(packet.message())
                  && isOwn(packet)
                  && world.nanos() >= armedAtNanos[0]) {
                armedAtNanos[0] = world.nanos() + dice.millis(500, 10_000).toNanos();
                strikeSoon(
                    0.5, () -> cluster.machine(dice.chance(0.5) ? packet.from() : packet.to()));
              }
            });
  }

  private boolean isOwn(Packet packet) {
    List<String> names = cluster.machines().stream().map(Machine::name).toList();
    return names.contains(packet.from()) && names.contains(packet.to());
  }

  /** Ends every fault, and starts every machine. */
  void stop() {
    over = true;
    List.copyOf(repairs).forEach(this::repair);
    cluster.heal();
    cluster.machines().forEach(machine -> machine.disk().keepPower());
    // These are about to end, and must not do so after the last restart.
    cluster.machines().stream().filter(each -> each.disk().hasFailedSync()).forEach(Machine::kill);
    cluster.machines().forEach(Machine::start);
  }

  private void strikeAtIntervals() {
    world.after(
        Duration.ofMillis(dice.between(1, maxGapMillis)),
        () -> {
          if (!over) {
            injector.takeBackup();
            strike(this::chooseVictim);
            strikeAtIntervals();
          }
        });
  }

  private void strikeSoon(double probability, Supplier<Machine> target) {
    if (!over && dice.chance(probability)) {
      world.afterNanos(dice.spread(20_000, 50_000_000), () -> strike(target));
    }
  }

  private void strike(Supplier<Machine> target) {
    if (over) {
      return;
    }
    Fault fault = dice.pick(kinds);
    Machine victim = target.get();
    Duration time = dice.millis(dice.chance(0.5) ? 10 : 1_000, LONGEST_FAULT_MILLIS);
    world.note(() -> "*** %s, aimed at %s, for %d ms".formatted(fault, victim, time.toMillis()));
    Optional<Runnable> repair = injector.inject(fault, victim);
    if (repair.isEmpty()) {
      world.note(() -> "*** (left out)");
      return;
    }
    world.coverage().count("faults: " + fault.label());
    clients.expectTrouble(time.plus(AFTERMATH));
    if (fault == Fault.FULL_DISK) {
      clients.expectEarlyExpiry();
    }
    Runnable noted =
        () -> {
          world.note(() -> "*** %s of %s ends".formatted(fault, victim));
          repair.get().run();
        };
    repairs.add(noted);
    world.after(time, () -> repair(noted));
  }

  private void repair(Runnable repair) {
    if (repairs.remove(repair)) {
      repair.run();
    }
  }

  /** Mostly the primary or candidate, and the group: faults elsewhere decide little. */
  private Machine chooseVictim() {
    Roster roster = cluster.drawGroup(dice).roster();
    Member owner = roster.primary().orElse(roster.candidate());
    List<Member> group = roster.members();
    if (owner != null && dice.chance(0.35)) {
      return cluster.machine(owner);
    }
    return !group.isEmpty() && dice.chance(0.5)
        ? cluster.machine(dice.pick(group))
        : dice.pick(cluster.machines());
  }
}
