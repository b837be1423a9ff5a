package tessera.cluster.primary;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;
import static java.util.function.Predicate.not;
import static java.util.stream.Collectors.groupingBy;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.env.IntervalTimer;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.NodePoller;
import tessera.cluster.group.Member;
import tessera.cluster.group.Roster;
import tessera.cluster.health.HealthPolicy;
import tessera.cluster.role.NodeContext;

/**
 * Finds the zones that are far from the primary, by timing questions to their nodes. The relay tree
 * and the choice of standbys follow from that, and nothing that is needed for safety.
 *
 * <p>A busy node answers late too. So only the quickest of many answers from several nodes counts,
 * and only by how much it exceeds the nearest zone's, which has the primary's own delays in it.
 * Distance delays all answers alike, and load does not, so a zone becomes far only by more than its
 * answers scatter.
 */
final class FarZoneDetector {
  private static final Logger LOG = LoggerFactory.getLogger(FarZoneDetector.class);

  // A zone becomes far at the first of these, and near again below the second.
  private static final long FAR_NANOS = Duration.ofMillis(20).toNanos();
  private static final long NEAR_NANOS = Duration.ofMillis(12).toNanos();

  /** The first question of a series may have to open the connections. */
  private static final int QUESTIONS_PER_SERIES = 4;

  private static final int FEWEST_SERIES = 2;
  private static final int MOST_SERIES = 4;
  private static final int NODES_PER_ZONE = 4;

  /** So many nodes make a group whose commits outlast a loss without crossing the distance. */
  private static final int HOME_NODES = 3;

  private static final Duration PATIENCE = Duration.ofSeconds(1);
  private static final Duration BETWEEN_SERIES = Duration.ofMillis(250);
  private static final Duration REMEASURED = Duration.ofSeconds(3);

  private static final class Zone {
    final Deque<Long> answerNanos = new ArrayDeque<>();
    long askedAt = -REMEASURED.toNanos();
    int turn;

    void add(List<Long> series) {
      answerNanos.addAll(series);
      while (answerNanos.size() > MOST_SERIES * QUESTIONS_PER_SERIES) {
        answerNanos.removeFirst();
      }
    }

    boolean isMeasured() {
      return answerNanos.size() >= FEWEST_SERIES * QUESTIONS_PER_SERIES;
    }

    /** By how much the median answer trails the quickest. */
    long scatterNanos() {
      List<Long> sorted = answerNanos.stream().sorted().toList();
      return sorted.get(sorted.size() / 2) - sorted.getFirst();
    }
  }

  private final LocalNode self;
  private final NodePoller poller;
  private final HealthPolicy health;
  private final IntervalTimer measuring;
  private final Map<String, Zone> zones = new TreeMap<>();

  /** The last primary's zone, while that may be home though nobody has said so. */
  private @Nullable String formerZone;

  private boolean closed;

  FarZoneDetector(NodeContext context, Roster claim) {
    this.self = context.self();
    this.poller = context.poller();
    this.health = context.health();
    if (self.farZones().isEmpty() && !claim.forcedIn().equals(claim.epoch())) {
      formerZone = claim.members().stream().findFirst().map(Member::zone).orElse(null);
    }
    this.measuring = new IntervalTimer(self, BETWEEN_SERIES);
    // What the last primary found holds until it is measured again, unless the near nodes were
    // given up.
    if (self.isFar(self.member()) && self.roster().forcedIn().equals(self.epoch())) {
      self.setFarZones(List.of());
    }
  }

  /** A primary that is itself far only stands in, and keeps what it knows of the way home. */
  void tick() {
    if (self.isFar(self.member()) || !measuring.isDue()) {
      return;
    }
    Map<String, List<Member>> nodes =
        self.registry().stream()
            .filter(node -> !node.name().equals(self.name()))
            .collect(groupingBy(Member::zone));
    zones.keySet().retainAll(nodes.keySet());
    if (nodes.size() < 2) {
      return;
    }
    nodes.keySet().forEach(name -> zones.computeIfAbsent(name, _ -> new Zone()));
    Map.Entry<String, Zone> next =
        Collections.min(zones.entrySet(), comparingLong(entry -> entry.getValue().askedAt));
    Zone zone = next.getValue();
    if (self.passed(REMEASURED, zone.askedAt)
        || !zones.values().stream().allMatch(Zone::isMeasured)) {
      List<Member> members = requireNonNull(nodes.get(next.getKey()));
      zone.askedAt = self.now();
      Member node =
          members.get(Math.floorMod(zone.turn++, Math.min(NODES_PER_ZONE, members.size())));
      ask(zone, node, new ArrayList<>());
    }
  }

  void close() {
    closed = true;
  }

  private void ask(Zone zone, Member node, List<Long> series) {
    long askedNanos = self.loop().nanos();
    poller.ask(
        List.of(node),
        PATIENCE,
        nodeReports -> {
          if (closed || !nodeReports.containsKey(node)) {
            return;
          }
          series.add(self.loop().nanos() - askedNanos);
          if (series.size() < QUESTIONS_PER_SERIES) {
            ask(zone, node, series);
            return;
          }
          zone.add(series);
          judge();
        });
  }

  private void judge() {
    // A far zone comes no nearer for being the only one that is left.
    long nearestNanos =
        zones.entrySet().stream()
            .filter(entry -> !self.farZones().contains(entry.getKey()))
            .flatMap(entry -> entry.getValue().answerNanos.stream())
            .min(Long::compare)
            .orElse(0L);
    List<String> far =
        zones.entrySet().stream()
            .filter(entry -> isFar(entry.getKey(), entry.getValue(), nearestNanos))
            .map(Map.Entry::getKey)
            .toList();
    if (isAwayFromHome(far)) {
      far =
          self.registry().stream()
              .map(Member::zone)
              .filter(not(far::contains))
              .distinct()
              .sorted()
              .toList();
      LOG.info("This primary has taken over away from home; the far zones are {}", far);
      self.setFarZones(far);
    } else if (!far.equals(self.farZones())) {
      LOG.info("The zones that are far from the primary are now {}", far);
      self.setFarZones(far);
    }
  }

  /** A far node may take over before anyone has measured its distance. */
  private boolean isAwayFromHome(List<String> far) {
    if (formerZone == null
        || health.isNamedLeader()
        || !zones.values().stream().allMatch(Zone::isMeasured)) {
      return false;
    }
    long distant = self.registry().stream().filter(node -> far.contains(node.zone())).count();
    if (far.contains(formerZone) && self.registry().size() - distant >= HOME_NODES) {
      formerZone = null;
      return false;
    }
    return far.contains(formerZone) && distant >= HOME_NODES;
  }

  private boolean isFar(String name, Zone zone, long nearestNanos) {
    boolean wasFar = self.farZones().contains(name);
    if (!zone.isMeasured()) {
      return wasFar;
    }
    return !name.equals(self.member().zone())
        && Collections.min(zone.answerNanos) - nearestNanos
            >= (wasFar ? NEAR_NANOS : FAR_NANOS + zone.scatterNanos());
  }
}
