package tessera.cluster;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tessera.cluster.env.Message.HandOver;
import tessera.cluster.env.Message.LogEnd;
import tessera.cluster.env.Message.Opinion;
import tessera.cluster.env.Self;
import tessera.cluster.group.Evidence;
import tessera.cluster.group.Member;
import tessera.cluster.group.Roster;
import tessera.cluster.post.Aside;
import tessera.cluster.post.Parts;
import tessera.cluster.post.Post;
import tessera.cluster.replica.Mender;
import tessera.index.Refusal.Code;
import tessera.store.Config;
import tessera.store.log.Epoch;
import tessera.store.log.Jump;

/**
 * What an operator asks of a node: how things stand, a handover, or a recovery by force. On the
 * loop.
 */
final class Operator {
  private static final Duration POLL = Duration.ofMillis(400);
  private static final Duration PATIENCE = Duration.ofSeconds(15);
  private static final Duration RECHECK = Duration.ofMillis(25);

  /** A primary that has vouched for anyone within this time is at work. */
  private static final Duration AT_WORK = Duration.ofSeconds(1);

  /** The group and the top of the tree. Any others are reached through them. */
  private static final int MOST_POLLED = 24;

  private final Parts parts;
  private final Census census;
  private final Self self;
  private final Supplier<Post> post;

  Operator(Parts parts, Census census, Supplier<Post> post) {
    this.census = census;
    this.parts = parts;
    this.self = parts.self();
    this.post = post;
  }

  NodeStatus status() {
    long lagNanos = parts.freshness().lagNanos();
    OptionalLong lagMillis =
        lagNanos == Long.MAX_VALUE ? OptionalLong.empty() : OptionalLong.of(lagNanos / 1_000_000);
    return new NodeStatus(
        self.name(),
        post.get().role(),
        self.epoch(),
        parts.freshness().isServing(),
        lagMillis,
        self.store().stats(),
        self.store().inventory());
  }

  void cluster(CompletableFuture<ClusterStatus> result) {
    Consumer<List<ClusterStatus.Entry>> finish =
        counted -> pollTop(opinions -> result.complete(summarize(counted, opinions)));
    if (self.others().count() > MOST_POLLED) {
      census.take(top(), finish);
    } else {
      finish.accept(List.of());
    }
  }

  void handOver(@Nullable String name, CompletableFuture<String> result) {
    pollTop(
        opinions ->
            workingPrimary(opinions)
                .ifPresentOrElse(
                    primary -> handOverFrom(primary, name, result),
                    () ->
                        result.completeExceptionally(
                            Code.UNAVAILABLE.because("there is no primary to hand over"))));
  }

  private void handOverFrom(
      Member primary, @Nullable String name, CompletableFuture<String> result) {
    List<Member> standbys = self.roster().standbys();
    Optional<Member> successor =
        standbys.stream()
            .filter(standby -> name == null || standby.name().equals(name))
            .findFirst();
    if (primary.name().equals(name)) {
      result.complete(name);
    } else if (successor.isEmpty()) {
      result.completeExceptionally(
          Code.INVALID_REQUEST.because(
              "successor: "
                  + name
                  + " is not one of the standbys "
                  + standbys.stream().map(Member::name).toList()));
    } else {
      HandOver request = new HandOver(successor.get());
      if (primary.equals(self.member())) {
        post.get().onMessage(self.member(), request);
      } else {
        self.send(primary, request);
      }
      awaitPrimaryAfter(self.epoch(), self.now(), result);
    }
  }

  void forceRecovery(CompletableFuture<String> result) {
    pollAll(
        opinions -> {
          Optional<String> objection = objectionToForce(opinions);
          if (objection.isPresent()) {
            result.completeExceptionally(Code.INVALID_REQUEST.because(objection.get()));
            return;
          }
          if (post.get() instanceof Mender) {
            parts.host().startOver("an operator is forcing a recovery, and no node is sound");
            forceRecovery(result);
            return;
          }
          Roster polled = self.roster();
          parts
              .coordination()
              .read(
                  read -> {
                    if (read.isEmpty()
                        || !read.get().record().roster().equals(polled)
                        || post.get() instanceof Aside) {
                      result.completeExceptionally(
                          Code.UNAVAILABLE.because(
                              "the coordinators did not answer, or a takeover has begun"));
                      return;
                    }
                    parts.host().claim(read.get(), true);
                    awaitPrimaryAfter(polled.epoch(), self.now(), result);
                  });
        });
  }

  private Optional<String> objectionToForce(Map<Member, Opinion> opinions) {
    if (opinions.size() < 2) {
      return Optional.of("recovery needs a second node, to be the standby");
    }
    if (workingPrimary(opinions).isPresent()
        || new Evidence(self.roster(), Opinion.witnesses(opinions)).suffices()) {
      return Optional.of("the cluster is not waiting for any node, so nothing need be given up");
    }
    for (Map.Entry<Member, Opinion> entry : opinions.entrySet()) {
      if (entry.getValue().reads().newest().log() < Jump.BY_EPOCH.logFormat()) {
        return Optional.of(
            "upgrade "
                + entry.getKey().name()
                + " first, or stop it: its release cannot replay this recovery");
      }
    }
    Map.Entry<Member, Opinion> best =
        Collections.max(
            opinions.entrySet(),
            Comparator.<Map.Entry<Member, Opinion>, Boolean>comparing(
                    entry -> entry.getValue().trouble() == null)
                .thenComparing(entry -> entry.getValue().log(), LogEnd.WORST_FIRST));
    String elsewhere =
        "; send the request to " + best.getKey().name() + " at " + best.getKey().http();
    if (post.get() instanceof Aside aside && best.getValue().trouble() == null) {
      return Optional.of("this node " + aside.trouble() + elsewhere);
    }
    LogEnd log = best.getValue().log();
    if (log.last().compareTo(self.store().last()) > 0
        && log.retainedAfter().isAfter(self.store().committed().position())) {
      return Optional.of("this node is too far behind" + elsewhere);
    }
    return Optional.empty();
  }

  private void awaitPrimaryAfter(Epoch epoch, long since, CompletableFuture<String> result) {
    Optional<Member> primary = self.primary();
    if (primary.isPresent() && self.epoch().isAfter(epoch)) {
      result.complete(primary.get().name());
    } else if (self.passed(PATIENCE, since)) {
      result.completeExceptionally(Code.UNAVAILABLE.because("no new primary has taken over yet"));
    } else {
      self.loop().schedule(RECHECK, () -> awaitPrimaryAfter(epoch, since, result));
    }
  }

  private List<Member> top() {
    return self.others().limit(MOST_POLLED).toList();
  }

  private void pollTop(Consumer<Map<Member, Opinion>> done) {
    parts.polls().ask(top(), POLL, done);
  }

  private void pollAll(Consumer<Map<Member, Opinion>> done) {
    parts.polls().ask(self.others().toList(), POLL, done);
  }

  /** The roster goes on naming a primary that has died, until another takes over. */
  private Optional<Member> workingPrimary(Map<Member, Opinion> opinions) {
    boolean heard =
        opinions.values().stream().anyMatch(opinion -> opinion.silentNanos() < AT_WORK.toNanos());
    return heard ? self.primary() : Optional.empty();
  }

  static ClusterStatus.Entry entry(Member node, Opinion opinion) {
    return new ClusterStatus.Entry(
        node.name(),
        opinion.role(),
        node.http(),
        opinion.serving(),
        opinion.lagNanos(),
        opinion.parent(),
        opinion.trouble() == null && opinion.shortOfDisk() ? "is short of disk" : opinion.trouble(),
        opinion.reads());
  }

  private ClusterStatus summarize(
      List<ClusterStatus.Entry> counted, Map<Member, Opinion> opinions) {
    Map<String, ClusterStatus.Entry> nodes = new TreeMap<>();
    self.others()
        .forEach(
            node ->
                nodes.put(
                    node.name(),
                    new ClusterStatus.Entry(
                        node.name(),
                        Role.REPLICA,
                        node.http(),
                        false,
                        Long.MAX_VALUE,
                        null,
                        null,
                        null)));
    counted.forEach(entry -> nodes.put(entry.name(), entry));
    opinions.forEach((node, opinion) -> nodes.put(node.name(), entry(node, opinion)));
    Optional<Member> primary = workingPrimary(opinions);
    List<Member> survivors =
        Opinion.witnesses(opinions).stream()
            .filter(node -> !primary.equals(Optional.of(node)))
            .toList();
    Evidence evidence = new Evidence(self.roster(), survivors);
    boolean canFailOver =
        primary.isPresent()
            && evidence.suffices()
            && survivors.stream()
                    .filter(node -> Objects.requireNonNull(opinions.get(node)).serving())
                    .count()
                >= 2
            && parts.coordination().isInTouch();
    List<String> waitingFor = primary.isPresent() ? List.of() : evidence.waitingFor();
    return new ClusterStatus(
        self.epoch(),
        primary.map(Member::name).orElse(null),
        canFailOver,
        waitingFor,
        self.store().config().map(Config::formats).orElse(null),
        List.copyOf(nodes.values()));
  }
}
