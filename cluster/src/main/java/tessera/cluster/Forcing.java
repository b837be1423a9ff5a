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
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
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
import tessera.store.Blob;
import tessera.store.log.Epoch;
import tessera.store.log.Jump;
import tessera.store.log.LogId;
import tessera.store.part.PartId;

/**
 * One request to take over without evidence. It gives up only what absent nodes hold, and lost
 * pieces that the operator has named, so it first hears from every node that runs, and its claim
 * then waits for each of those. On the loop.
 */
final class Forcing {
  /** What an operator gives up to go on when no node has a log. */
  private static final String EVERYTHING = "catalogue";

  private static final Duration POLL = Duration.ofSeconds(3);
  private static final int MOST_TRIES = 3;
  private static final Duration RECHECK = Duration.ofMillis(25);
  private static final Duration BETWEEN_POLLS = Duration.ofMillis(250);

  /** Longer than a dead node stays in the registry. */
  private static final Duration ROLL_CALL = Duration.ofSeconds(20);

  private static final Logger LOG = LoggerFactory.getLogger(Forcing.class);

  private final Parts parts;
  private final Self self;
  private final Survey survey;
  private final Supplier<Post> post;
  private final CompletableFuture<String> result;
  private final Set<String> mayGiveUp;
  private long startedAt;

  private boolean salvaged;
  private int tries;

  /** Every node that was never removed. One may run though it cannot reach the coordinators. */
  private List<Member> known = List.of();

  Forcing(
      Parts parts,
      Survey survey,
      Supplier<Post> post,
      Set<String> mayGiveUp,
      CompletableFuture<String> result) {
    this.mayGiveUp = mayGiveUp;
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
    if (salvaged && self.primary().isPresent()) {
      result.complete(self.primary().get().name());
      return;
    }
    if (survey.workingPrimary(opinions).isPresent()
        || (!salvaged && opinions.size() > 1 && parts.coordination().weigh(witnesses).suffices())) {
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
    for (Map.Entry<Member, Opinion> entry : opinions.entrySet()) {
      // An earlier release does not say how far a damaged log goes.
      if (entry.getValue().trouble() != null
          && entry.getValue().log().last().equals(LogId.START)
          && !entry.getKey().equals(self.member())) {
        return Optional.of(describe(entry) + ", and its log is unknown; upgrade it, or stop it");
      }
    }
    Map.Entry<Member, Opinion> best =
        Collections.max(
            opinions.entrySet(),
            Comparator.<Map.Entry<Member, Opinion>, LogId>comparing(
                    entry -> entry.getValue().log().last())
                .thenComparing(entry -> entry.getValue().trouble() == null)
                .thenComparing(entry -> entry.getValue().log(), LogEnd.WORST_FIRST)
                .thenComparing(entry -> entry.getKey().equals(self.member())));
    String elsewhere =
        "; send the request to " + best.getKey().name() + " at " + best.getKey().http();
    if (best.getValue().trouble() != null) {
      return best.getKey().equals(self.member()) && post.get() instanceof Mender
          ? objectionToSalvage()
          : Optional.of(
              describe(best)
                  + ", and has the best log"
                  + elsewhere
                  + ", or stop it to go on without that log");
    }
    if (post.get() instanceof Aside aside) {
      return Optional.of("this node " + aside.trouble() + elsewhere);
    }
    if (best.getValue().log().last().equals(LogId.START) && !mayGiveUp.contains(EVERYTHING)) {
      return Optional.of(
          "every node that runs is empty. Start one that has data, or restore a backup; to go on with no listings, add "
              + option(Stream.of(EVERYTHING)));
    }
    LogEnd log = best.getValue().log();
    if (log.last().compareTo(self.store().last()) > 0
        && log.retainedAfter().isAfter(self.store().committed().position())) {
      return Optional.of("this node is too far behind" + elsewhere);
    }
    return Optional.empty();
  }

  private Optional<String> objectionToSalvage() {
    List<Blob> lost = self.store().repairs().wanted();
    if (lost.isEmpty()) {
      return Optional.of("this node is still checking its files");
    }
    if (lost.stream().map(Blob::name).allMatch(mayGiveUp::contains)) {
      return Optional.empty();
    }
    return Optional.of(
        "no node that runs has a sound copy of %s. Put a backup's file of that name in this node's directory; or, to go on without it and keep the rest, add %s"
            .formatted(
                lost.stream().map(Forcing::describe).collect(Collectors.joining(", ")),
                option(Stream.concat(mayGiveUp.stream(), lost.stream().map(Blob::name)))));
  }

  private static String describe(Map.Entry<Member, Opinion> node) {
    return node.getKey().name() + " " + node.getValue().trouble();
  }

  private static String describe(Blob lost) {
    String content =
        PartId.parse(lost.name())
            .map(
                part ->
                    switch (part.kind()) {
                      case KEYS -> "idempotency keys";
                      case VERSIONS -> "versions";
                      case CHANGES -> "changes, without which their segment goes too";
                      case SEGMENT, IMAGE -> "listings";
                    })
            .orElse("the log, without which all later writes go too");
    return "%s (%d bytes of %s)".formatted(lost.name(), lost.lengthBytes(), content);
  }

  private static String option(Stream<String> names) {
    return "--give-up " + names.distinct().sorted().collect(Collectors.joining(","));
  }

  private void force(List<Member> witnesses) {
    Roster polled = self.roster();
    Post asked = post.get();
    parts
        .coordination()
        .read(
            read -> {
              Optional<Versioned> unchanged =
                  read.filter(
                      found ->
                          found.record().roster().equals(polled)
                              || found.record().roster().isLost());
              if (unchanged.isEmpty() || !post.get().equals(asked) || isTakingOver()) {
                fail(Code.UNAVAILABLE, "the coordinators did not answer, or a takeover has begun");
                return;
              }
              if (asked instanceof Mender) {
                salvage(unchanged.get(), asked);
                return;
              }
              parts.host().claim(unchanged.get(), new Mandate(/* forced= */ true, witnesses));
              awaitPrimaryAfter(self.epoch());
            });
  }

  /** What is left is a new history, which needs an epoch of its own. It is then the best log. */
  private void salvage(Versioned record, Post mender) {
    Roster recorded = record.record().roster();
    Roster claim = recorded.forcedBy(self.member(), Claimant.forcedEpoch(self, recorded));
    parts
        .coordination()
        .compareAndSet(
            record,
            claim,
            outcome -> {
              if (outcome.isEmpty()
                  || !self.epoch().equals(claim.epoch())
                  || !post.get().equals(mender)) {
                fail(Code.UNAVAILABLE, "the coordinators did not answer, or a takeover has begun");
                return;
              }
              LOG.warn("An operator gives up {}", mayGiveUp);
              salvaged = self.store().salvage(mayGiveUp);
              if (salvaged || (self.store().isWrecked() && ++tries < MOST_TRIES)) {
                // Other damage may have come to light, which a peer may be able to mend.
                startedAt = self.now();
                callRoll();
              } else {
                fail(Code.UNAVAILABLE, "that failed, and the log of " + self.name() + " says why");
              }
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
