package tessera.cluster;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tessera.cluster.env.Coordinator.Sighting;
import tessera.cluster.env.Coordinator.Versioned;
import tessera.cluster.env.Message.LogEnd;
import tessera.cluster.env.Message.Opinion;
import tessera.cluster.env.Self;
import tessera.cluster.group.Member;
import tessera.cluster.group.Roster;
import tessera.cluster.post.Aside;
import tessera.cluster.post.Mandate;
import tessera.cluster.post.Parts;
import tessera.cluster.post.Post;
import tessera.cluster.primary.Claimant;
import tessera.cluster.replica.Mender;
import tessera.index.Refusal.Code;
import tessera.store.log.Epoch;
import tessera.store.log.Jump;

/**
 * One request to take over without evidence. It gives up only what absent nodes hold, so it first
 * hears from every node that runs, and its claim then waits for each of those. On the loop.
 */
final class Forcing {
  private static final Duration POLL = Duration.ofSeconds(3);
  private static final Duration RECHECK = Duration.ofMillis(25);
  private static final Duration BETWEEN_POLLS = Duration.ofMillis(250);

  /** Longer than a dead node stays in the registry. */
  private static final Duration ROLL_CALL = Duration.ofSeconds(20);

  private final Parts parts;
  private final Self self;
  private final Survey survey;
  private final Supplier<Post> post;
  private final CompletableFuture<String> result;
  private final long startedAt;

  /** Every node that was never removed. One may run though it cannot reach the coordinators. */
  private List<Member> known = List.of();

  Forcing(Parts parts, Survey survey, Supplier<Post> post, CompletableFuture<String> result) {
    this.parts = parts;
    this.self = parts.self();
    this.survey = survey;
    this.post = post;
    this.result = result;
    this.startedAt = self.now();
  }

  void start() {
    parts
        .coordination()
        .coordinator()
        .sightings(
            Set.of(self.name()),
            sightings -> {
              if (sightings.isEmpty() || !parts.coordination().isInTouch()) {
                fail(Code.UNAVAILABLE, "the coordinators did not answer");
              } else {
                known = sightings.get().stream().map(Sighting::member).toList();
                callRoll();
              }
            });
  }

  private void callRoll() {
    List<Member> asked = Stream.concat(self.everyone(), known.stream()).distinct().toList();
    parts.polls().askAll(asked, POLL, this::called);
  }

  private void called(Map<Member, Opinion> opinions) {
    List<Member> witnesses = Opinion.witnesses(opinions);
    if (survey.workingPrimary(opinions).isPresent()
        || (opinions.size() > 1 && parts.coordination().weigh(witnesses).suffices())) {
      fail(
          Code.INVALID_REQUEST,
          "the cluster is not waiting for any node, so nothing need be given up");
      return;
    }
    List<String> silent =
        self.registry().stream()
            .filter(node -> opinions.keySet().stream().noneMatch(node::sharesAddressWith))
            .map(Member::name)
            .toList();
    // A node that stands aside may be about to mend its log.
    boolean complete = silent.isEmpty() && witnesses.size() == opinions.size();
    if (!complete && !self.passed(ROLL_CALL, startedAt)) {
      self.loop().schedule(BETWEEN_POLLS, this::callRoll);
    } else if (!silent.isEmpty()) {
      fail(
          Code.UNAVAILABLE,
          "%s must answer %s, or be stopped: a node that runs may have the best log"
              .formatted(String.join(" and ", silent), self.name()));
    } else {
      objection(opinions)
          .ifPresentOrElse(why -> fail(Code.INVALID_REQUEST, why), () -> force(witnesses));
    }
  }

  private Optional<String> objection(Map<Member, Opinion> opinions) {
    if (opinions.size() < 2) {
      return Optional.of("recovery needs a second node, to be the standby");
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

  private void force(List<Member> witnesses) {
    if (post.get() instanceof Mender) {
      parts.host().startOver("an operator is forcing a recovery, and no node is sound");
      callRoll();
      return;
    }
    Roster polled = self.roster();
    parts
        .coordination()
        .read(
            read -> {
              Optional<Versioned> unchanged =
                  read.filter(
                      found ->
                          found.record().roster().equals(polled)
                              || found.record().roster().isLost());
              if (unchanged.isEmpty() || post.get() instanceof Aside || isTakingOver()) {
                fail(Code.UNAVAILABLE, "the coordinators did not answer, or a takeover has begun");
                return;
              }
              parts.host().claim(unchanged.get(), new Mandate(/* forced= */ true, witnesses));
              awaitPrimaryAfter(self.epoch());
            });
  }

  /** Adopting a log and copying it to a standby take as long as they take. */
  private void awaitPrimaryAfter(Epoch before) {
    Optional<Member> primary = self.primary();
    if (primary.isPresent() && self.epoch().isAfter(before)) {
      result.complete(primary.get().name());
    } else if (isTakingOver()) {
      self.loop().schedule(RECHECK, () -> awaitPrimaryAfter(before));
    } else {
      fail(
          Code.UNAVAILABLE,
          "the takeover was given up, and the log of " + self.name() + " says why; try again");
    }
  }

  private boolean isTakingOver() {
    return post.get() instanceof Claimant || (post.get().leads() && self.primary().isEmpty());
  }

  private void fail(Code code, String why) {
    result.completeExceptionally(code.because(why));
  }
}
