package tessera.sim.chaos;

import static tessera.sim.cluster.Cluster.around;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.onChannel;
import static tessera.sim.cluster.Cluster.sentBy;
import static tessera.sim.cluster.Cluster.sentTo;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tessera.cluster.api.Caller;
import tessera.cluster.env.Message;
import tessera.cluster.env.Message.Channel;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.cluster.Machine.Loss;
import tessera.sim.world.Dice;
import tessera.sim.world.SimulatedCoordinator.Call;
import tessera.sim.world.SimulatedCoordinator.Fate;
import tessera.sim.world.SimulatedCoordinator.Kind;
import tessera.sim.world.SimulatedDisk.Backup;
import tessera.sim.world.SimulatedLoop;
import tessera.sim.world.SimulatedNetwork;
import tessera.sim.world.SimulatedNetwork.Packet;
import tessera.sim.world.Tear;
import tessera.store.config.ConfigChange;
import tessera.store.config.Limits;
import tessera.store.env.Loop.Lane;
import tessera.store.write.WriteOutcome;
import tessera.verify.oracle.Json;
import tessera.verify.random.RandomLeniency;
import tessera.verify.random.RandomVectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Carries out each kind of fault. Each method returns what ends the fault. */
final class Injector {
  /** Under each of these, a batch that was invalid stays so. */
  private static final List<String> SCHEMA_CHANGES =
      List.of(
          "{'analysis': 1}",
          "{'fields': {'title': {'type': 'text', 'headline': true}}}",
          "{'fields': {'title': {'type': 'text', 'language': 'de'}}}",
          "{'fields': {'stock': {'type': 'decimal', 'places': 0}}}",
          "{'fields': {'note': {'type': 'number'}, 'stock': {'type': 'integer'}}}",
          "{'fields': {'note': {'type': 'integer'}}}",
          "{'fields': {'note': {'type': 'keyword', 'searched': true}}}");

  static final List<Class<? extends Message>> MESSAGE_KINDS = Message.kinds();

  private static final String PARTS = "(segment|keys)-.*";

  private final Cluster cluster;
  private final SimulatedNetwork network;
  private final Dice dice;
  private final FaultModel model;
  private final Set<String> rotten = new HashSet<>();
  private final Map<Machine, List<Backup>> backups = new HashMap<>();

  Injector(Cluster cluster, Dice dice) {
    this.cluster = cluster;
    this.network = cluster.network();
    this.dice = dice;
    this.model = new FaultModel(cluster);
  }

  /** Keeps a copy of some disk, to come back later as an old one. */
  void takeBackup() {
    Machine machine = dice.pick(cluster.machines());
    backupsOf(machine).add(machine.disk().backup(Tear.any(dice)));
  }

  /** Empty if the fault cannot strike this machine now, or would leave the fault model. */
  Optional<Runnable> inject(Fault fault, Machine victim) {
    boolean possible =
        switch (fault) {
          case PAUSE,
              SUSPEND,
              CLOCK_JUMP,
              STALL,
              SCARCE_CPU,
              HUNG_FLUSH,
              BUSY_WRITER,
              STOP,
              HANDOVER,
              NEW_LIMITS,
              NEW_FIELD,
              REINDEX,
              NEW_SYNONYMS ->
              victim.isRunning();
          case EMPTY_DISK, ROTTEN_FILE, DAMAGE_ON_TWO -> model.allows(victim, Loss.EMPTY);
          case OLD_DISK, FLIPPED_BYTE -> model.allows(victim, Loss.OLD);
          default -> true;
        };
    return possible ? Optional.of(strike(fault, victim)) : Optional.empty();
  }

  private Runnable strike(Fault fault, Machine victim) {
    Machine other =
        dice.pick(cluster.machines().stream().filter(each -> !each.equals(victim)).toList());
    return switch (fault) {
      case KILL -> stop(victim, victim::kill);
      case STOP -> stopGently(victim);
      case POWER_CUT -> stop(victim, () -> victim.cutPower(Tear.any(dice)));
      case POWER_CUT_AT_OPERATION -> cutPowerAtOperation(victim);
      case BLACKOUT -> blackOut(dice.chance(0.5) ? cluster.machines() : List.of(side(victim)));
      case PAUSE -> pause(victim.loop(), false);
      case SUSPEND -> pause(victim.loop(), true);
      case CLOCK_JUMP -> once(() -> victim.loop().jumpWallClock(dice.millis(100, 10_000_000)));
      case STALL -> stall(victim.loop(), dice.pick(List.of(Lane.values())));
      case BUSY_WRITER -> busyWriter(victim);
      case SLOW_JOBS -> slowJobs(victim);
      case SCARCE_CPU -> takeCores(victim.loop());
      case HUNG_FLUSH -> hangFlushes(victim.loop());
      case FAR_ZONE -> moveAwayZoneOf(victim);
      case SLOW_SYNCS -> slowSyncs(victim);
      case FAILED_SYNC -> failSync(victim);
      case FULL_DISK -> fill(victim);
      case EMPTY_DISK -> stop(victim, victim::wipe);
      case OLD_DISK -> stop(victim, () -> victim.rollBack(oldDisk(victim)));
      case FLIPPED_BYTE -> stop(victim, victim::flipByte);
      case ROTTEN_FILE -> rot(victim, other);
      case OLD_GROUP -> ageGroupOf(victim);
      case DAMAGE_ON_TWO -> damageTwo(victim);
      case ISOLATION -> cut(around(victim));
      case PARTITION -> cut(around(side(victim)));
      case ONE_WAY_PARTITION -> cut(dice.chance(0.5) ? oneWay(side(victim)) : oneWay(victim));
      case BROKEN_LINK ->
          cut(
              (dice.chance(0.5) ? around(victim) : oneWay(victim))
                  .and(around(other))
                  .and(someChannels()));
      case FLAPPING_LINK ->
          flap((dice.chance(0.5) ? around(victim) : oneWay(victim)).and(around(other)));
      case LARGE_PACKETS_LOST ->
          network.loseLarge(oneWay(victim).and(around(dice.chance(0.5) ? victim : other)))::lift;
      case CENSORSHIP -> cut(oneWay(victim).and(carrying(dice.pick(MESSAGE_KINDS))));
      case SLOW_LINK -> network.slow(around(victim), dice.millis(20, 3_000))::lift;
      case LOSS -> network.drop(somePackets(victim))::lift;
      case REORDERING -> network.reorder(somePackets(victim), dice.millis(2, 5_000))::lift;
      case FALSE_DISCONNECT -> once(() -> network.hintDisconnected(other.name(), victim.name()));
      case SWAPPED_ADDRESSES -> swapAddresses(victim, other);
      case COORDINATOR_DOWN -> failCalls(_ -> true);
      case COORDINATOR_CUT_OFF -> failCalls(call -> call.node().equals(victim.name()));
      case COORDINATOR_UNRELIABLE -> garbleCalls();
      case NEW_SYNONYMS -> once(() -> setSynonyms(victim));
      case NEW_FIELD -> once(() -> addField(victim));
      case REINDEX -> once(() -> reindex(victim));
      case NEW_LIMITS -> once(() -> setLimits(victim));
      case HANDOVER -> once(() -> handOver(victim, dice.pick(cluster.machines())));
    };
  }

  private Runnable flap(Predicate<Packet> link) {
    long fromNanos = cluster.world().nanos();
    long downNanos = dice.millis(500, 3_000).toNanos();
    long periodNanos = downNanos + dice.millis(100, 1_000).toNanos();
    return cut(link.and(_ -> (cluster.world().nanos() - fromNanos) % periodNanos < downNanos));
  }

  private static Runnable once(Runnable action) {
    action.run();
    return () -> {};
  }

  private static Runnable stop(Machine victim, Runnable how) {
    how.run();
    return victim::start;
  }

  private static Runnable stopGently(Machine victim) {
    SimulatedLoop process = victim.loop();
    var _ = victim.stop();
    return () -> {
      if (!process.hasEnded()) {
        victim.kill();
      }
      victim.start();
    };
  }

  private Runnable cutPowerAtOperation(Machine victim) {
    boolean duringRecovery = dice.chance(0.3);
    if (duringRecovery) {
      victim.cutPower(Tear.any(dice));
    }
    victim.disk().failAtOperation(dice.spread(1, 60));
    victim.start();
    return () -> revive(victim);
  }

  private static Runnable failSync(Machine victim) {
    victim.disk().failNextSync();
    return () -> revive(victim);
  }

  private static void revive(Machine victim) {
    victim.disk().keepPower();
    victim.start();
  }

  private Runnable blackOut(List<Machine> victims) {
    victims.forEach(machine -> machine.cutPower(Tear.any(dice)));
    return () ->
        victims.forEach(machine -> cluster.world().after(dice.millis(1, 2_000), machine::start));
  }

  private Runnable pause(SimulatedLoop process, boolean asleep) {
    long fromNanos = cluster.world().nanos();
    process.pause();
    return asleep
        ? () -> process.resumeAfterSleep(Duration.ofNanos(cluster.world().nanos() - fromNanos))
        : process::resume;
  }

  private static Runnable stall(SimulatedLoop process, Lane lane) {
    process.stall(lane);
    return () -> process.unstall(lane);
  }

  /** Only a primary has such jobs, so it strikes every node. */
  private Runnable busyWriter(Machine operated) {
    if (dice.chance(0.5)) {
      cluster.world().after(dice.millis(100, 1_500), stallEverywhere(Lane.MERGE));
      strike(Fault.REINDEX, operated).run();
    }
    if (dice.chance(0.3)) {
      return stallEverywhere(Lane.DRAFT);
    }
    AtomicBoolean over = new AtomicBoolean();
    slowEachFlush(over);
    return () -> over.set(true);
  }

  private void slowEachFlush(AtomicBoolean over) {
    if (!over.get()) {
      Duration time = dice.millis(300, 900);
      cluster.world().after(time, stallEverywhere(Lane.FLUSH));
      cluster.world().after(time.plus(dice.millis(1, 10)), () -> slowEachFlush(over));
    }
  }

  private Runnable stallEverywhere(Lane lane) {
    List<Runnable> ends = cluster.running().stream().map(each -> stall(each.loop(), lane)).toList();
    return () -> ends.forEach(Runnable::run);
  }

  private Runnable slowJobs(Machine victim) {
    Duration usual = victim.jobTime();
    victim.setJobTime(dice.millis(10, 300));
    return () -> victim.setJobTime(Collections.min(List.of(usual, victim.jobTime())));
  }

  private Runnable takeCores(SimulatedLoop process) {
    if (dice.chance(0.8)) {
      process.starve(dice.millis(10, 200));
    } else {
      process.overload(dice.millis(10, 200));
    }
    return () -> process.starve(Duration.ZERO);
  }

  private static Runnable hangFlushes(SimulatedLoop process) {
    process.hangFlushes();
    return () -> process.unstall(Lane.FLUSH);
  }

  private Runnable moveAwayZoneOf(Machine victim) {
    Machine[] zone =
        cluster.machines().stream()
            .filter(each -> each.zone().equals(victim.zone()))
            .toArray(Machine[]::new);
    return network.slow(around(zone), dice.millis(15, 150))::lift;
  }

  private Runnable slowSyncs(Machine victim) {
    boolean isAlone = dice.chance(0.7);
    List<Machine> slow =
        cluster.groupOf(victim).machines().stream()
            .filter(each -> each.equals(victim) == isAlone)
            .toList();
    slow.forEach(machine -> machine.delaySyncs(dice.millis(80, 4_900)));
    return () -> slow.forEach(machine -> machine.delaySyncs(Duration.ZERO));
  }

  private Runnable fill(Machine victim) {
    victim.disk().fill(dice.chance(0.3) ? 0 : dice.spread(512, 256 << 10));
    return victim.disk()::makeRoom;
  }

  private Runnable rot(Machine victim, Machine spared) {
    List<String> files = filesOf(victim, PARTS);
    if (files.isEmpty()) {
      return () -> {};
    }
    String file = dice.pick(files);
    List<Machine> hit =
        Stream.of(side(victim))
            .filter(each -> !each.equals(spared) && model.allows(each, Loss.EMPTY))
            .filter(each -> each.disk().list().contains(file) && each.disk().length(file) > 0)
            .filter(each -> rotten.add(each.name() + "/" + file))
            .toList();
    for (Machine machine : hit) {
      machine.kill();
      machine.flipByte(file, dice.nextInt(machine.disk().length(file)));
    }
    return () -> hit.forEach(Machine::start);
  }

  private Runnable damageTwo(Machine victim) {
    victim.kill();
    filesOf(victim, "checkpoint-.*").forEach(file -> flipOnce(victim, file));
    Machine peer = dice.pick(cluster.groupOf(victim).machines());
    List<String> shared =
        filesOf(peer, PARTS).stream().filter(victim.disk().list()::contains).toList();
    if (!peer.equals(victim) && !shared.isEmpty() && model.allows(peer, Loss.EMPTY)) {
      flipOnce(peer, dice.pick(shared));
    }
    return victim::start;
  }

  private void flipOnce(Machine machine, String file) {
    if (machine.disk().length(file) > 0 && rotten.add(machine.name() + "/" + file)) {
      machine.flipByte(file, dice.nextInt(machine.disk().length(file)));
    }
  }

  private static List<String> filesOf(Machine machine, String pattern) {
    return machine.disk().list().stream().filter(name -> name.matches(pattern)).toList();
  }

  private Runnable ageGroupOf(Machine victim) {
    List<Machine> group = cluster.groupOf(victim).machines();
    Runnable end = blackOut(group);
    for (Machine machine : Stream.concat(Stream.of(victim), group.stream()).distinct().toList()) {
      if (dice.chance(0.2) && model.allows(machine, Loss.EMPTY)) {
        machine.wipe();
      } else if (model.allows(machine, Loss.OLD)) {
        machine.rollBack(oldDisk(machine));
      }
    }
    return end;
  }

  /** One from long ago, or only without what it had not synced. */
  private Backup oldDisk(Machine victim) {
    return dice.pick(
        Stream.concat(backupsOf(victim).stream(), Stream.of(victim.backup())).toList());
  }

  private List<Backup> backupsOf(Machine machine) {
    return backups.computeIfAbsent(machine, _ -> new ArrayList<>());
  }

  /** A real cut loses packets, or delivers them all when it ends. */
  private Runnable cut(Predicate<Packet> packets) {
    return dice.chance(0.5) ? network.drop(packets)::lift : network.hold(packets)::lift;
  }

  private Runnable swapAddresses(Machine one, Machine other) {
    Predicate<Packet> misled = dice.chance(0.5) ? _ -> true : sentBy(dice.pick(cluster.machines()));

    return network.swapAddresses(misled, one.name(), other.name())::lift;
  }

  private Predicate<Packet> oneWay(Machine... side) {
    return around(side).and(dice.chance(0.5) ? sentBy(side) : sentTo(side));
  }

  private Machine[] side(Machine victim) {
    return cluster.machines().stream()
        .filter(machine -> machine.equals(victim) || dice.chance(0.4))
        .toArray(Machine[]::new);
  }

  private Predicate<Packet> someChannels() {
    return dice.chance(0.5) ? _ -> true : onChannel(dice.pick(List.of(Channel.values())));
  }

  private Predicate<Packet> somePackets(Machine victim) {
    double share = dice.pick(List.of(0.02, 0.1, 0.3, 0.6));
    Predicate<Packet> where = dice.chance(0.5) ? _ -> true : around(victim);
    return where.and(_ -> dice.chance(share));
  }

  private Runnable failCalls(Predicate<Call> calls) {
    return cluster.coordinator().impose(dice.chance(0.5) ? Fate.LOST : Fate.REFUSED, calls)::lift;
  }

  private Runnable garbleCalls() {
    boolean changesOnly = dice.chance(0.7);
    Predicate<Call> calls =
        call -> (!changesOnly || call.kind() == Kind.COMPARE_AND_SET) && dice.chance(0.6);
    return cluster.coordinator().impose(dice.pick(List.of(Fate.values())), calls)::lift;
  }

  /** Its condition keeps two changes from committing in one step, where one would go unseen. */
  private void setSynonyms(Machine through) {
    long since = Objects.requireNonNullElse(cluster.synonymChanges().floorKey(Long.MAX_VALUE), 0L);
    var random = new SplittableRandom(dice.between(0, 1 << 30));
    var _ = cluster.setSynonyms(through, new RandomLeniency(random).synonyms().toString(), since);
  }

  private void addField(Machine through) {
    JsonNode usual = Json.parse(Schema.listings().toJson()).path("fields");
    List<String> lacking =
        usual.propertyNames().stream()
            .filter(name -> cluster.layout().schema().field(name).isEmpty())
            .toList();
    ObjectNode field = Json.object();
    if (lacking.isEmpty() || dice.chance(0.2)) {
      field
          .putObject("note")
          .put("type", dice.pick(List.of("text", "keyword", "number", "integer")));
    } else {
      String name = dice.pick(lacking);
      field.set(name, usual.path(name));
    }
    var _ = cluster.addFields(through, field.toString());
  }

  private void reindex(Machine through) {
    List<Field> vectorFields = cluster.layout().schema().vectorFields();
    if (!vectorFields.isEmpty() && dice.chance(0.7)) {
      var vectors =
          new RandomVectors(new SplittableRandom(dice.nextLong()), dice.pick(vectorFields));
      var change =
          new ConfigChange.SetCodebook(
              vectors.field().name(), vectors.codebook(dice.between(2, 40)).text());
      var _ = through.call(service -> service.reconfigure(change));
    } else if (dice.chance(0.15)) {
      var _ = through.call(service -> service.reconfigure(new ConfigChange.CancelFields()));
    } else {
      var _ = cluster.reindex(through, dice.pick(SCHEMA_CHANGES).replace('\'', '"'));
    }
  }

  private void setLimits(Machine through) {
    Limits limits = Layout.drawLimits(dice);
    var _ =
        cluster
            .setLimits(through, limits)
            .thenAccept(
                outcome ->
                    cluster
                        .world()
                        .coverage()
                        .add("changes of limits", outcome instanceof WriteOutcome.Saved ? 1 : 0));
  }

  private void handOver(Machine through, Machine successor) {
    String name = dice.chance(0.5) ? successor.name() : null;
    var _ =
        through
            .call(service -> service.handOver(name, Caller.PATIENT))
            .thenRun(() -> cluster.world().coverage().count("handovers done"));
  }
}
