package tessera.sim.world;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tessera.cluster.env.FileMessage;
import tessera.cluster.env.FollowMessage;
import tessera.cluster.env.LinkMessage;
import tessera.cluster.env.LogMessage;
import tessera.cluster.env.Message;
import tessera.cluster.env.Network;
import tessera.cluster.env.Network.Door;
import tessera.cluster.env.Network.Envelope;
import tessera.cluster.env.RoundMessage;
import tessera.cluster.env.StatusMessage;
import tessera.cluster.env.WriteMessage;
import tessera.cluster.group.Member;
import tessera.store.config.Formats;
import tessera.store.env.Loop;
import tessera.store.id.Epoch;

/**
 * Messages between addresses. Every fault is a {@link Rule} on chosen packets, which lasts until it
 * is lifted. A late packet goes to whichever process has the address when it arrives.
 */
public final class SimulatedNetwork {
  /** What a rule holds beyond this is dropped, as a sender's full queue would drop it. */
  private static final int MAX_HELD = 2_000;

  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration STALL = Duration.ofSeconds(1);

  private static final int MTU_BYTES = 1_400;
  private static final Duration IDLE_LIMIT = Duration.ofSeconds(5);

  /** Peers reconnect about once a second, and a short queue holds 128 connections. */
  private static final Duration UNTIL_THE_ACCEPT_QUEUE_FILLS = Duration.ofMinutes(2);

  /**
   * What an ask or its reply does where it arrives, or where that is refused.
   *
   * @param arrive takes the address that it has reached, and says whether it is wanted there
   */
  public record Errand(Predicate<String> arrive, Runnable refused, boolean isReply) {
    static Errand reply(Runnable arrive) {
      Predicate<String> anywhere =
          _ -> {
            arrive.run();
            return true;
          };
      return new Errand(anywhere, () -> {}, /* isReply= */ true);
    }
  }

  /**
   * A message on its way, on one of the connections of its channel.
   *
   * @param errand if there is one, the message only stands for it, and is never delivered
   */
  public record Packet(
      String from, String to, Envelope envelope, int stripe, @Nullable Errand errand) {
    Packet(String from, String to, Envelope envelope, int stripe) {
      this(from, to, envelope, stripe, null);
    }

    public Message message() {
      return envelope.message();
    }

    /** The reply to an ask returns on that ask's connection, and so reaches nobody else. */
    boolean isDialled() {
      return errand == null || !errand.isReply();
    }

    public long payloadBytes() {
      return payloadBytesOf(message());
    }

    private static long payloadBytesOf(Message message) {
      return switch (message) {
        case LinkMessage.Via(Envelope passed) -> payloadBytesOf(passed.message());
        case FollowMessage.Across across -> payloadBytesOf(across.message());
        case LinkMessage.Ping ping -> ping.padding().length;
        case LogMessage.Append append -> append.dataBytes();
        case WriteMessage.Forward batch -> batch.body().length;
        case RoundMessage.SendAhead(var ahead) ->
            ahead.stream().mapToInt(each -> each.lines().ndjson().length).sum();
        case RoundMessage.Propose(var proposal) ->
            proposal.entries().stream()
                .mapToLong(entry -> entry.lines() == null ? 0 : entry.lines().ndjson().length)
                .sum();
        case FileMessage.Chunk chunk ->
            chunk.bytes().length + (chunk.delta() == null ? 0 : chunk.delta().steps().length);
        default -> 0;
      };
    }
  }

  private record Link(String from, String to, Message.Channel channel, int stripe) {
    static Link of(Packet packet) {
      return new Link(packet.from(), packet.to(), packet.message().channel(), packet.stripe());
    }
  }

  private static final class Connection {
    private long lastArrivalNanos;

    /** The address of the wrong machine, if it leads to one. */
    private @Nullable String misdirectedTo;
  }

  private record Endpoint(Loop loop, Network.Listener listener) {}

  /** The time that a sender's batches need on throttled links, and when the last has crossed. */
  private record Crossing(long totalNanos, long untilNanos) {
    static final Crossing NONE = new Crossing(0, 0);

    long spentNanos(long nowNanos) {
      return totalNanos - Math.max(0, untilNanos - nowNanos);
    }

    Crossing extendedTo(long endNanos, long nowNanos) {
      long until = Math.max(untilNanos, endNanos);
      return new Crossing(spentNanos(nowNanos) + until - nowNanos, until);
    }
  }

  private final World world;
  private final Dice dice;
  private final Map<String, Endpoint> endpoints = new HashMap<>();
  private final List<String> refusing = new ArrayList<>();
  private final Map<Link, Connection> connections = new HashMap<>();

  private final Map<String, Crossing> crossings = new HashMap<>();

  /** The connections whose senders are about to find out whether they have stalled. */
  private final Set<Link> doubted = new HashSet<>();

  private final List<Rule> rules = new ArrayList<>();
  private final SimulatedAsks asks = new SimulatedAsks(this);
  private final List<Consumer<Packet>> observers = new CopyOnWriteArrayList<>();
  private long latencyNanos = 200_000;
  private Predicate<Packet> distant = _ -> false;
  private long distanceNanos;

  public SimulatedNetwork(World world) {
    this.world = world;
    this.dice = world.dice().fork();
  }

  /** The network as the process at this address sees it. */
  public Network from(String address) {
    return from(address, Formats.WIRE);
  }

  /** The same, for a process whose newest wire format is this one. */
  public Network from(String address, int wire) {
    return new Network() {
      private int unordered;

      private Envelope stamped(Envelope sent) {
        return new Envelope(
            sent.clusterId(),
            sent.from(),
            sent.epoch(),
            sent.message(),
            wire,
            sent.leader(),
            sent.to());
      }

      @Override
      public void send(String to, Envelope envelope) {
        SimulatedNetwork.this.send(new Packet(address, to, stamped(envelope), 0));
      }

      @Override
      public void sendUnordered(String to, Envelope envelope) {
        SimulatedNetwork.this.send(
            new Packet(address, to, stamped(envelope), unordered++ % STRIPES));
      }

      @Override
      public long crossingNanos() {
        return crossingOf(address).spentNanos(world.nanos());
      }

      @Override
      public void knock(String at, Consumer<Door> done) {
        Endpoint asker = endpoints.get(address);
        Door door = door(address, at);
        if (asker != null) {
          world.after(
              door == Door.UNKNOWN ? CONNECT_TIMEOUT : Duration.ofNanos(2 * latencyNanos),
              () -> asker.loop().execute(() -> done.accept(door)));
        }
      }
    };
  }

  public SimulatedAsks asks() {
    return asks;
  }

  /** Sends an ask or a reply, on a connection that carries nothing else. */
  void carry(String from, String to, boolean isHeavy, Errand errand) {
    route(new Packet(from, to, pollFrom(from), isHeavy ? -2 : -1, errand));
  }

  public void listen(String address, Loop loop, Network.Listener listener) {
    refusing.remove(address);
    connections.forEach(
        (link, connection) -> {
          if (link.from().equals(address)) {
            connection.misdirectedTo = null;
          }
        });
    endpoints.put(address, new Endpoint(loop, listener));
  }

  /** The process has ended and its machine says so: connections close, and new ones are refused. */
  public void refuse(String address) {
    endpoints.remove(address);
    refusing.add(address);
    endpoints.keySet().stream().sorted().forEach(peer -> hintDisconnected(peer, address));
  }

  public boolean refuses(String address) {
    return refusing.contains(address);
  }

  /** The machine is off, and nothing tells its peers. */
  public void unplug(String address) {
    endpoints.remove(address);
    refusing.remove(address);
  }

  /** Tells a node, truly or not, that a peer has closed its connection. */
  public void hintDisconnected(String node, String peer) {
    Endpoint endpoint = endpoints.get(node);
    if (endpoint != null) {
      world.afterNanos(
          dice.latencyNanos(latencyNanos),
          () -> endpoint.loop().execute(() -> endpoint.listener().disconnected(peer)));
    }
  }

  public void setLatency(Duration usual) {
    latencyNanos = usual.toNanos();
  }

  /** These packets always take so much longer, whatever faults come and go. */
  public void setDistance(Predicate<Packet> chosen, Duration oneWay) {
    distant = chosen;
    distanceNanos = oneWay.toNanos();
  }

  /** Shows the observer every packet as it is sent. */
  public void observe(Consumer<Packet> next) {
    observers.add(next);
  }

  public Rule drop(Predicate<Packet> chosen) {
    return new Rule(chosen, Rule::stallIfCut);
  }

  /** Loses each large message, and all that follow it until their connection is given up. */
  public Rule loseLarge(Predicate<Packet> chosen) {
    return new Rule(
        chosen.and(
            packet -> packet.payloadBytes() > MTU_BYTES || doubted.contains(Link.of(packet))),
        (_, packet) -> stallIf(packet, () -> true));
  }

  /** Drops the packets, and refuses connections as a stopped process does. */
  public Rule reject(Predicate<Packet> chosen) {
    Rule rule = drop(chosen);
    rule.door = Door.SHUT;
    return rule;
  }

  /** Keeps the packets, to deliver them in order when the rule is lifted. */
  public Rule hold(Predicate<Packet> chosen) {
    return new Rule(chosen, Rule::keep);
  }

  /** Delays each packet by up to this much, so that others on its channel overtake it. */
  public Rule reorder(Predicate<Packet> chosen, Duration most) {
    return new Rule(
        chosen,
        (_, packet) ->
            world.afterNanos(dice.nextLong(most.toNanos()), () -> arrive(packet, packet.to())));
  }

  /**
   * Has the packets for either address go to the other's machine. Their connections lead there even
   * after the rule is lifted, until they are refused or fall idle.
   */
  public Rule swapAddresses(Predicate<Packet> chosen, String one, String other) {
    return new Rule(
        chosen.and(packet -> packet.isDialled() && List.of(one, other).contains(packet.to())),
        (_, packet) -> {
          String reached = packet.to().equals(one) ? other : one;
          Connection connection = connectionOf(packet);
          connection.misdirectedTo = reached;
          transmit(packet, connection, reached, 0);
        });
  }

  /** Delays the packets, and all that follow them on their channel. */
  public Rule slow(Predicate<Packet> chosen, Duration delay) {
    return new Rule(chosen, (_, packet) -> transmit(packet, delay.toNanos()));
  }

  /**
   * Makes the packets share one link of this many bytes a second, of batches, records and files.
   */
  public Rule throttle(Predicate<Packet> chosen, long bytesPerSecond) {
    return throttle(chosen, bytesPerSecond, Duration.ofNanos(Long.MAX_VALUE));
  }

  /** The same, but it drops what would queue for longer, and so outlast the rule by as much. */
  public Rule throttle(Predicate<Packet> chosen, long bytesPerSecond, Duration longestQueue) {
    long[] freeNanos = {0};
    return new Rule(
        chosen,
        (_, packet) -> {
          long busyNanos = packet.payloadBytes() * 1_000_000_000 / bytesPerSecond;
          if (Math.max(0, freeNanos[0] - world.nanos()) + busyNanos > longestQueue.toNanos()) {
            return;
          }
          freeNanos[0] = Math.max(freeNanos[0], world.nanos()) + busyNanos;
          if (packet.message().channel() == Message.Channel.WRITES) {
            crossings.put(
                packet.from(), crossingOf(packet.from()).extendedTo(freeNanos[0], world.nanos()));
          }
          transmit(packet, freeNanos[0] - world.nanos());
        });
  }

  private Crossing crossingOf(String sender) {
    return crossings.getOrDefault(sender, Crossing.NONE);
  }

  public void liftAll() {
    List.copyOf(rules).forEach(Rule::lift);
  }

  /** A connection fails wherever a fault would meet a poll. */
  private Door door(String from, String to) {
    for (Rule rule : rules) {
      if (rule.chosen.test(new Packet(from, to, pollFrom(from), 0))) {
        return rule.door;
      }
    }
    Endpoint listener = endpoints.get(to);
    if (listener == null) {
      return refusing.contains(to) ? Door.SHUT : Door.UNKNOWN;
    }
    return listener.loop() instanceof SimulatedLoop loop
            && loop.hasBeenPausedFor(UNTIL_THE_ACCEPT_QUEUE_FILLS)
        ? Door.UNKNOWN
        : Door.OPEN;
  }

  private static Envelope pollFrom(String from) {
    return new Envelope(
        0, new Member(from, 0, 0, from, from, ""), Epoch.NONE, new StatusMessage.AskNodeReport(0));
  }

  private void send(Packet packet) {
    for (Consumer<Packet> observer : observers) {
      observer.accept(packet);
    }
    route(packet);
  }

  private void route(Packet packet) {
    for (Rule rule : rules) {
      if (rule.chosen.test(packet)) {
        rule.caught++;
        rule.treatment.apply(rule, packet);
        return;
      }
    }
    transmit(packet, 0);
  }

  private Connection connectionOf(Packet packet) {
    return connections.computeIfAbsent(Link.of(packet), _ -> new Connection());
  }

  private void endMisdirection(Packet packet, String reached) {
    Connection connection = connectionOf(packet);
    if (reached.equals(connection.misdirectedTo)) {
      connection.misdirectedTo = null;
    }
  }

  private void transmit(Packet packet, long extraNanos) {
    Connection connection = connectionOf(packet);
    if (world.nanos() - connection.lastArrivalNanos > IDLE_LIMIT.toNanos()) {
      connection.misdirectedTo = null;
    }
    String astray = packet.isDialled() ? connection.misdirectedTo : null;
    transmit(packet, connection, astray == null ? packet.to() : astray, extraNanos);
  }

  private void transmit(Packet packet, Connection connection, String reached, long extraNanos) {
    long takenNanos =
        dice.latencyNanos(latencyNanos) + extraNanos + (distant.test(packet) ? distanceNanos : 0);
    connection.lastArrivalNanos = Math.max(connection.lastArrivalNanos, world.nanos() + takenNanos);
    world.afterNanos(connection.lastArrivalNanos - world.nanos(), () -> arrive(packet, reached));
  }

  private void arrive(Packet packet, String reached) {
    Endpoint endpoint = endpoints.get(reached);
    Errand errand = packet.errand();
    if (endpoint != null) {
      endpoint.loop().execute(() -> deliver(packet, reached, endpoint.listener()));
      return;
    }
    endMisdirection(packet, reached);
    if (errand != null && refusing.contains(reached)) {
      errand.refused().run();
    } else if (refusing.contains(reached)) {
      hintDisconnected(packet.from(), packet.to());
    } else {
      stallIf(packet, () -> !endpoints.containsKey(reached));
    }
  }

  /** Tells the sender of a lost message, once the transport would, if the fault lasts till then. */
  private void stallIf(Packet lost, BooleanSupplier lasts) {
    Endpoint sender = endpoints.get(lost.from());
    if (sender != null && lost.errand() == null && doubted.add(Link.of(lost))) {
      Runnable report =
          () -> {
            if (lasts.getAsBoolean()) {
              sender.loop().execute(() -> sender.listener().stalled(lost.to()));
            }
          };
      world.after(STALL, report);
      world.after(
          CONNECT_TIMEOUT,
          () -> {
            doubted.remove(Link.of(lost));
            report.run();
          });
    }
  }

  private void deliver(Packet packet, String reached, Network.Listener listener) {
    Errand errand = packet.errand();
    boolean isWanted =
        errand == null ? listener.received(packet.envelope()) : errand.arrive().test(reached);
    if (!isWanted) {
      endMisdirection(packet, reached);
      if (errand != null) {
        errand.refused().run();
      }
    }
  }

  private interface Treatment {
    void apply(Rule rule, Packet packet);
  }

  /** A fault of the network. A packet meets only the oldest rule that chooses it. */
  public final class Rule {
    private final Predicate<Packet> chosen;
    private final Treatment treatment;
    private final List<Packet> held = new ArrayList<>();
    private Door door = Door.UNKNOWN;
    private int caught;

    private Rule(Predicate<Packet> chosen, Treatment treatment) {
      this.chosen = chosen;
      this.treatment = treatment;
      rules.add(this);
    }

    /** How many packets have met this rule. */
    public int caught() {
      return caught;
    }

    /** Ends the rule, and sends on what it held. */
    public void lift() {
      rules.remove(this);
      held.forEach(SimulatedNetwork.this::route);
      held.clear();
    }

    /** Ends the rule, and loses what it held. */
    public void discard() {
      held.clear();
      lift();
    }

    /** A rule that would meet a poll cuts the link. Any other only loses chosen messages. */
    private void stallIfCut(Packet lost) {
      var poll = new Packet(lost.from(), lost.to(), pollFrom(lost.from()), 0);
      stallIf(lost, () -> rules.contains(this) && chosen.test(poll));
    }

    private void keep(Packet packet) {
      stallIfCut(packet);
      if (held.size() < MAX_HELD) {
        held.add(packet);
      }
    }
  }
}
