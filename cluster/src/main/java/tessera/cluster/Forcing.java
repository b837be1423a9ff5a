package tessera.cluster;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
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
import tessera.cluster.group.FencedNodes;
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
import tessera.store.file.Identity;
import tessera.store.log.Epoch;
import tessera.store.log.LogId;
import tessera.store.part.PartId;
import tessera.store.upkeep.Repairs;

/**
 * One request to take over without evidence. It gives up only what absent nodes hold, and lost
 * pieces that the operator has named, so it first hears from every node that runs, and its claim
 * then waits for each of those. It is refused unless it can stop the old primary. If it fails,
 * every log is as it was. On the loop.
 */
final class Forcing {
  /** What an operator gives up to go on when no node has a log. */
  static final String EVERYTHING = "catalogue";

  private static final String OR_NEW_CLUSTER =
      "; or go on under a new cluster id, with `tessera recover --new-cluster --accept-data-loss --nodes NAME,...`";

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
  private final Caller caller;

  /** The names of the nodes that have answered. */
  private final Set<String> heard = new HashSet<>();

  private long startedAt;
  private boolean salvaged;
  private int tries;

  /** What to do if the claim fails, as it does when the best log does not continue this one. */
  private String retry = "try again";

  Forcing(
      Parts parts,
      Survey survey,
      Supplier<Post> post,
      Set<String> mayGiveUp,
      Caller caller,
      CompletableFuture<String> result) {
    this.caller = caller;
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
                List<Member> known = sightings.get().stream().map(Sighting::member).toList();
                // Nodes that stand aside do not read the record, and may all have missed a claim.
                parts.coordination().read(_ -> callRoll(new Absentees(self, known, mayGiveUp)));
              }
            });
  }

  private void callRoll(Absentees absentees) {
    if (parts.coordination().isLost()) {
      fail(
          Code.INVALID_REQUEST,
          "the coordinators' record is lost, so a group that these nodes do not know may still take writes. Start the nodes that the cluster is waiting for, if any, with their data"
              + OR_NEW_CLUSTER);
      return;
    }
    parts
        .polls()
        .askAll(
            absentees.whomToAsk(),
            POLL,
            opinions ->
                absentees.findThoseThatMayRun(
                    opinions.keySet(), silent -> called(absentees, opinions, silent)));
  }

  private void called(Absentees absentees, Map<Member, Opinion> opinions, Set<String> silent) {
    List<Member> witnesses = Opinion.witnesses(opinions);
    if (survey.workingPrimary(opinions).isPresent()
        || (!salvaged && opinions.size() > 1 && parts.coordination().weigh(witnesses).suffices())) {
      fail(
          Code.INVALID_REQUEST,
          "the cluster is not waiting for any node, so nothing need be given up");
      return;
    }
    if (opinions.entrySet().stream()
        .anyMatch(entry -> parts.fallback().hasOverlooked(entry.getKey(), entry.getValue()))) {
      fail(Code.UNAVAILABLE, "a node with data is back, so nothing was given up; try again");
      return;
    }
    boolean isFirstRound = heard.isEmpty();
    if (heard.addAll(opinions.keySet().stream().map(Member::name).toList()) && !isFirstRound) {
      // It may have a piece that another node lacks.
      startedAt = self.now();
    }
    boolean busy =
        isTakingOver()
            || (!salvaged && parts.fallback().isKept() && !parts.fallback().isKeptForAnother());
    // A node that stands aside may be about to mend its log.
    boolean complete = !busy && silent.isEmpty() && witnesses.size() == opinions.size();
    Optional<String> unfenced = objectionToPassingThePrimary(opinions);
    if (!complete && !self.passed(ROLL_CALL, startedAt)) {
      self.loop().schedule(BETWEEN_POLLS, () -> callRoll(absentees));
    } else if (busy) {
      fail(Code.UNAVAILABLE, "on this node another recovery or a takeover has begun");
    } else if (unfenced.isPresent()) {
      fail(Code.INVALID_REQUEST, unfenced.get());
    } else if (!silent.isEmpty()) {
      fail(
          Code.UNAVAILABLE,
          "%s must answer %s, or be stopped: a node that is paused or cut off may have the best log. Then try again; or, if it is gone for good, go on without its writes by adding %s"
              .formatted(
                  String.join(" and ", silent),
                  self.name(),
                  option(Stream.concat(mayGiveUp.stream(), silent.stream()))));
    } else {
      objection(opinions)
          .ifPresentOrElse(
              why -> fail(Code.INVALID_REQUEST, why),
              () -> ifStillWanted(() -> force(absentees, witnesses)));
    }
  }

  /** An operator who has stopped the command may since have begun to bring the nodes back. */
  private void ifStillWanted(Runnable action) {
    Roster polled = self.roster();
    caller.confirm(
        () ->
            self.loop()
                .execute(
                    () -> {
                      if (self.roster().equals(polled)) {
                        action.run();
                      } else {
                        fail(Code.UNAVAILABLE, "a takeover has begun");
                      }
                    }),
        result::completeExceptionally);
  }

  /**
   * No {@code --give-up} answers this: a group behind a cut looks just like one that has stopped.
   */
  private Optional<String> objectionToPassingThePrimary(Map<Member, Opinion> opinions) {
    var fenced =
        new FencedNodes(
            self.roster(),
            Stream.concat(opinions.keySet().stream(), self.runs().stream()).toList());
    if (fenced.stopsPrimary()) {
      return Optional.empty();
    }
    String why =
        fenced.hasAnyMember()
            ? "the primary may run 0.3.0, and then takes writes with any one standby. Of %s, start the first or all the others"
            : "no member of the group answers with its data, so it may still take writes behind a cut. Start one of %s";
    String group =
        self.roster().members().stream()
            .map(Member::name)
            .distinct()
            .collect(Collectors.joining(", "));
    return Optional.of(why.formatted(group) + ", with the same data and address" + OR_NEW_CLUSTER);
  }

  private Optional<String> objection(Map<Member, Opinion> opinions) {
    if (opinions.size() < 2) {
      return Optional.of("recovery needs a second node, to be the standby");
    }
    Map.Entry<Member, Opinion> best =
        Collections.max(
            opinions.entrySet(),
            Comparator.<Map.Entry<Member, Opinion>, LogId>comparing(
                    entry -> parts.coordination().worthOf(entry.getValue()))
                .thenComparing(entry -> salvaged && entry.getKey().name().equals(self.name()))
                .thenComparing(entry -> entry.getValue().trouble() == null)
                .thenComparing(entry -> entry.getValue().log(), LogEnd.WORST_FIRST)
                .thenComparing(entry -> entry.getKey().equals(self.member())));
    String elsewhere =
        "; send the request to " + best.getKey().name() + " at " + best.getKey().http();
    retry =
        best.getKey().equals(self.member())
            ? "try again"
            : "try again, or" + elsewhere.substring(1);
    if (best.getValue().trouble() != null) {
      return best.getKey().equals(self.member()) && post.get() instanceof Mender
          ? objectionToSalvage()
          : Optional.of(
              describe(best)
                  + ", and has the best log"
                  + elsewhere
                  + ", or stop it to go on without that log");
    }
    Opinion own = opinions.get(self.member());
    if (own == null || post.get() instanceof Aside || parts.fallback().isKeptForAnother()) {
      return Optional.of(
          "this node "
              + Optional.ofNullable(own).map(Opinion::trouble).orElse("is mending its log")
              + elsewhere);
    }
    LogId end = parts.coordination().worthOf(best.getValue());
    if (end.equals(LogId.START) && !mayGiveUp.contains(EVERYTHING)) {
      return Optional.of(
          "every node that runs is empty. Start one that has data, or restore a backup; to go on with no listings, add "
              + option(Stream.of(EVERYTHING)));
    }
    if (end.compareTo(parts.coordination().worthOf(own)) > 0
        && best.getValue().log().retainedAfter().isAfter(self.store().committed().position())) {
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
        "no node that runs has a sound copy of %s. %s; or, to go on without it and keep the rest, add %s"
            .formatted(
                lost.stream().map(Forcing::describe).collect(Collectors.joining(", ")),
                Repairs.OWN_FILES.containsAll(lost)
                    ? "No backup or other node has that file. Put this node's own back and restart it"
                    : "Put a backup's file of that name in this node's directory",
                option(Stream.concat(mayGiveUp.stream(), lost.stream().map(Blob::name)))));
  }

  private static String describe(Map.Entry<Member, Opinion> node) {
    return node.getKey().name() + " " + node.getValue().trouble();
  }

  private static String describe(Blob lost) {
    if (lost.name().equals(Identity.NAME)) {
      return Identity.NAME + " (which says whose log this is, and holds no listing)";
    }
    if (lost.equals(Repairs.CHECKPOINT)) {
      return lost.name() + " (without which this node's whole log goes too)";
    }
    return PartId.parse(lost.name())
        .map(
            part ->
                switch (part.kind()) {
                  case KEYS -> "idempotency keys";
                  case VERSIONS -> "versions";
                  case CHANGES -> "changes, without which their segment goes too";
                  case SEGMENT, IMAGE -> "listings";
                })
        .map(content -> "%s (%d bytes of %s)".formatted(lost.name(), lost.lengthBytes(), content))
        .orElse(lost.name() + " (of the log, without which all later writes go too)");
  }

  private static String option(Stream<String> names) {
    return "--give-up " + names.distinct().sorted().collect(Collectors.joining(","));
  }

  private void force(Absentees absentees, List<Member> witnesses) {
    Roster polled = self.roster();
    Post asked = post.get();
    parts
        .coordination()
        .read(
            read -> {
              Optional<Versioned> unchanged =
                  read.filter(found -> found.record().roster().equals(polled));
              if (unchanged.isEmpty()
                  || !post.get().equals(asked)
                  || isTakingOver()
                  || salvaged != parts.fallback().isKept()) {
                fail(Code.UNAVAILABLE, "the coordinators did not answer, or a takeover has begun");
                return;
              }
              if (asked instanceof Mender) {
                salvage(absentees, unchanged.get(), asked);
                return;
              }
              parts.host().claim(unchanged.get(), new Mandate(/* forced= */ true, witnesses));
              awaitPrimaryAfter(self.epoch(), absentees);
            });
  }

  /** What is left is a new history, which needs an epoch of its own. It is then the best log. */
  private void salvage(Absentees absentees, Versioned record, Post mender) {
    Roster claim = record.record().roster().forcedBy(self.member());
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
              boolean switched = parts.fallback().salvage(mayGiveUp, heard, result);
              salvaged |= switched;
              if (++tries <= MOST_TRIES && (switched || self.store().isWrecked())) {
                // Other damage may have come to light, which a peer may be able to mend.
                callRollAgain(absentees);
              } else {
                fail(Code.UNAVAILABLE, "that failed, and the log of " + self.name() + " says why");
              }
            });
  }

  private void callRollAgain(Absentees absentees) {
    startedAt = self.now();
    callRoll(absentees);
  }

  /** Adopting a log and copying it to a standby take as long as they take. */
  private void awaitPrimaryAfter(Epoch before, Absentees absentees) {
    Optional<Member> primary = self.primary();
    if (primary.isPresent() && self.epoch().isAfter(before)) {
      result.complete(primary.get().name());
    } else if (isTakingOver()) {
      self.loop().schedule(RECHECK, () -> awaitPrimaryAfter(before, absentees));
    } else if (salvaged && parts.fallback().isKept() && post.get() instanceof Mender) {
      // Undoing the salvage would hide this damage again, and the operator could never name it.
      callRollAgain(absentees);
    } else {
      fail(
          Code.UNAVAILABLE,
          "the takeover was given up, and the log of " + self.name() + " says why; " + retry);
    }
  }

  private boolean isTakingOver() {
    return post.get() instanceof Claimant || (post.get().leads() && self.primary().isEmpty());
  }

  private void fail(Code code, String why) {
    result.completeExceptionally(code.because(why));
  }
}
