package tessera.cluster.status;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.cluster.api.ClusterStatus;
import tessera.cluster.api.ClusterStatus.Entry;
import tessera.cluster.api.ClusterStatus.Missing;
import tessera.cluster.api.ClusterStatus.Tolerance;
import tessera.cluster.api.Role;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.StatusMessage.NodeReport;
import tessera.cluster.env.Timeouts;
import tessera.cluster.group.Coordinator.Server;
import tessera.cluster.group.Coordinator.Sighting;
import tessera.cluster.group.ElectionQuorum;
import tessera.cluster.group.Member;
import tessera.cluster.role.NodeContext;
import tessera.store.config.Config;

/**
 * Finds out how this node's group stands. It asks the nodes, and then asks the coordinators about
 * those that did not answer, so that a dead node stays in view until an operator removes it.
 */
public final class ClusterSurvey {
  public static final Duration POLL = Timeouts.DEFAULT.survey().poll();

  /** A primary that has vouched for anyone within this time is at work. */
  private static final Duration AT_WORK = Duration.ofSeconds(1);

  /** The group and the top of the tree. Any others are reached through them. */
  private static final int MOST_POLLED = 24;

  private final NodeContext context;
  private final LocalNode self;
  private final StatusCollector statusCollector;

  /** The coordinators' last word on the missing nodes, which must do while they do not answer. */
  private List<Sighting> sightings = List.of();

  private long sightedNanos;

  public ClusterSurvey(NodeContext context, StatusCollector statusCollector) {
    this.context = context;
    this.self = context.self();
    this.statusCollector = statusCollector;
  }

  public void take(Consumer<ClusterStatus> done) {
    var servers = new CompletableFuture<List<Server>>();
    context.coordination().coordinator().servers(servers::complete);
    Consumer<List<Entry>> finish =
        counted ->
            pollTop(
                nodeReports -> {
                  Map<String, Entry> answered = new TreeMap<>();
                  counted.forEach(entry -> answered.put(entry.name(), entry));
                  nodeReports.forEach(
                      (node, nodeReport) -> answered.put(node.name(), entry(node, nodeReport)));
                  var _ =
                      lookForOthersThan(answered.keySet())
                          .thenCompose(_ -> countUnregistered(answered))
                          .thenAcceptBoth(
                              servers,
                              (all, found) -> done.accept(summarize(all, nodeReports, found)));
                });
    if (isTooLargeToPoll()) {
      statusCollector.take(top(), List.of(), finish);
    } else {
      finish.accept(List.of());
    }
  }

  public void pollTop(Consumer<Map<Member, NodeReport>> done) {
    context.poller().ask(top(), POLL, done);
  }

  /** The roster goes on naming a primary that has died, until another takes over. */
  public Optional<Member> workingPrimary(Map<Member, NodeReport> nodeReports) {
    // A node's silence also starts anew when it learns of a roster, which shows no primary at work.
    boolean heard =
        nodeReports.values().stream()
            .map(
                nodeReport ->
                    nodeReport.role() == Role.PRIMARY
                        ? nodeReport.silentNanos()
                        : nodeReport.lagNanos())
            .anyMatch(nanos -> nanos < AT_WORK.toNanos());
    return heard ? self.primary() : Optional.empty();
  }

  private List<Member> top() {
    return self.others().limit(MOST_POLLED).toList();
  }

  private boolean isTooLargeToPoll() {
    return self.others().count() > MOST_POLLED;
  }

  /**
   * Adds the nodes that the coordinators have lost, but that still take the log. They are sought
   * through the relay tree, so a dead one delays nothing.
   */
  private CompletableFuture<Map<String, Entry>> countUnregistered(Map<String, Entry> answered) {
    List<String> polled = top().stream().map(Member::name).toList();
    boolean allWereAsked =
        isTooLargeToPoll()
            || sightings.stream()
                .map(sighting -> sighting.member().name())
                .allMatch(name -> polled.contains(name) || answered.containsKey(name));
    if (allWereAsked) {
      return CompletableFuture.completedFuture(answered);
    }
    var all = new CompletableFuture<Map<String, Entry>>();
    statusCollector.take(
        top().stream().filter(node -> answered.containsKey(node.name())).toList(),
        top().stream().filter(node -> !answered.containsKey(node.name())).toList(),
        counted -> {
          Map<String, Entry> entries = new TreeMap<>(answered);
          counted.forEach(entry -> entries.putIfAbsent(entry.name(), entry));
          all.complete(entries);
        });
    return all;
  }

  /** Completes on the loop, with whether the sightings have been brought up to date. */
  private CompletableFuture<Boolean> lookForOthersThan(Set<String> answered) {
    if (!context.coordination().isInTouch()) {
      return CompletableFuture.completedFuture(false);
    }
    var looked = new CompletableFuture<Boolean>();
    context
        .coordination()
        .sightings(
            Set.copyOf(answered),
            found -> {
              if (found.isPresent()) {
                sightings = found.get();
                sightedNanos = self.loop().elapsedNanos();
              }
              looked.complete(found.isPresent());
            });
    self.loop().schedule(POLL, () -> looked.complete(false));
    return looked;
  }

  private ClusterStatus summarize(
      Map<String, Entry> answered, Map<Member, NodeReport> nodeReports, List<Server> servers) {
    Map<String, Entry> nodes = new TreeMap<>();
    Map<String, Duration> lastHeard = new HashMap<>();
    for (Sighting sighting : sightings) {
      nodes.put(sighting.member().name(), silent(sighting.member()));
      lastHeard.put(
          sighting.member().name(),
          sighting.age().plusNanos(self.loop().elapsedNanos() - sightedNanos));
    }
    self.others().forEach(node -> nodes.put(node.name(), silent(node)));
    nodes.putAll(answered);
    Optional<Member> primary = workingPrimary(nodeReports);
    List<Member> survivors =
        NodeReport.witnesses(nodeReports).stream()
            .filter(node -> !primary.equals(Optional.of(node)))
            .toList();
    ElectionQuorum quorum = context.weigh(survivors, nodeReports);
    long serving =
        survivors.stream()
            .filter(node -> Objects.requireNonNull(nodeReports.get(node)).serving())
            .count();
    boolean anyCouldClaim =
        survivors.stream()
            .anyMatch(node -> Objects.requireNonNull(nodeReports.get(node)).coordinated());
    String obstacle =
        primary.isEmpty()
            ? "there is no " + leaderName()
            : obstacle(primary.get(), quorum, serving, anyCouldClaim);
    return new ClusterStatus(
        self.epoch(),
        primary.map(Member::name).orElse(null),
        obstacle,
        obstacle == null
            ? new Survival(context, primary.orElseThrow(), nodeReports).tolerance()
            : Tolerance.NONE,
        primary.isPresent() ? List.of() : quorum.waitingFor(),
        self.store().config().map(Config::formats).orElse(null),
        List.copyOf(nodes.values()),
        nodes.keySet().stream()
            .filter(name -> !answered.containsKey(name))
            .map(name -> new Missing(name, lastHeard.get(name)))
            .toList(),
        servers,
        List.of(
            new ClusterStatus.GroupSummary(
                self.group(),
                self.epoch(),
                primary.map(Member::name).orElse(null),
                context.freshness().isServing() ? self.store().stats().listings() : null,
                List.copyOf(nodes.keySet()))));
  }

  private String leaderName() {
    return Role.PRIMARY.nameIn(self.group());
  }

  /** What would keep the other nodes, of which so many serve, from replacing this primary. */
  private @Nullable String obstacle(
      Member primary, ElectionQuorum quorum, long serving, boolean anyCouldClaim) {
    if (!context.coordination().isInTouch()) {
      return "no quorum of the coordinators answers " + self.name();
    }
    if (serving < 2) {
      return "a new "
          + leaderName()
          + " needs a standby, and "
          + (serving == 0 ? "no node" : "only one node")
          + " serves beside "
          + primary.name();
    }
    if (!quorum.suffices()) {
      List<String> absent =
          quorum.waitingFor().stream().filter(name -> !name.equals(primary.name())).toList();
      return "a standby is away, in trouble or has just restarted, and has not been replaced yet"
          + (absent.isEmpty() ? "" : ": " + String.join(", ", absent));
    }
    return anyCouldClaim
        ? null
        : "no node but " + primary.name() + " reaches both the coordinators and the standbys";
  }

  public static Entry entry(Member node, NodeReport nodeReport) {
    String unready = nodeReport.health().unready();
    String stuck = nodeReport.health().hardship();
    String remark = nodeReport.health().remark();
    // A full leader still takes deletes, so it is the worse news that it takes nothing.
    boolean hasStopped =
        nodeReport.role() == Role.PRIMARY && stuck != null && stuck.startsWith("cannot ");
    String hardship =
        nodeReport.shortOfDisk() && !hasStopped
            ? "is short of disk"
            : stuck != null ? stuck : remark != null ? remark : unready;
    return new Entry(
        node.name(),
        nodeReport.role(),
        node.http(),
        nodeReport.serving(),
        nodeReport.lagNanos(),
        nodeReport.parent(),
        nodeReport.trouble() != null ? nodeReport.trouble() : hardship,
        nodeReport.reads(),
        unready != null);
  }

  static Entry silent(Member node) {
    return new Entry(
        node.name(),
        Role.REPLICA,
        node.http(),
        false,
        Long.MAX_VALUE,
        null,
        "does not answer",
        null,
        false);
  }
}
