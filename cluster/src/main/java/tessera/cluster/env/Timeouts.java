package tessera.cluster.env;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;

import java.time.Duration;
import tessera.store.DiskHealth;

/**
 * The timeouts that only work in a certain order, which the constructors check. One that stands
 * alone is kept with its use. All nodes of a cluster must agree on them, so they are no settings.
 */
public record Timeouts(
    Tree tree,
    Failover failover,
    Lease lease,
    Handover handover,
    Registry registry,
    Watch watch,
    Backup backup,
    Forwarding forwarding,
    Survey survey) {
  public static final Timeouts DEFAULT =
      new Timeouts(
          new Tree(
              /* heartbeat= */ ofMillis(100),
              /* perLevel= */ ofMillis(200),
              /* staleVouch= */ ofMillis(600),
              /* quietChild= */ ofMillis(300),
              /* silentChild= */ ofSeconds(1),
              /* goneChild= */ ofSeconds(3),
              /* pinNews= */ ofMillis(400),
              /* pinsInDoubt= */ ofMillis(1500)),
          new Failover(
              /* silence= */ ofMillis(1500),
              /* silenceAfterHangUp= */ ofMillis(300),
              /* unconfirmed= */ ofSeconds(1),
              /* stuck= */ ofSeconds(15)),
          new Lease(
              /* renewal= */ ofSeconds(5), /* term= */ ofSeconds(30), /* margin= */ ofSeconds(3)),
          new Handover(
              /* recordLeftAlone= */ ofSeconds(1),
              /* limit= */ ofSeconds(5),
              /* shutdown= */ ofSeconds(6),
              /* heldWrite= */ ofSeconds(8),
              /* request= */ ofSeconds(15)),
          new Registry(
              /* poll= */ ofSeconds(2),
              /* maintenanceAfter= */ ofSeconds(3),
              /* session= */ ofSeconds(15),
              /* rollCall= */ ofSeconds(20)),
          new Watch(
              /* longestWait= */ ofMillis(100),
              /* pace= */ ofMillis(150),
              /* silent= */ ofMillis(600)),
          new Backup(
              /* catchUp= */ ofSeconds(5),
              /* untilHeld= */ ofSeconds(20),
              /* request= */ ofSeconds(25),
              /* renewal= */ ofSeconds(10),
              /* idle= */ ofMinutes(1)),
          new Forwarding(/* reminder= */ ofSeconds(3), /* timeout= */ ofSeconds(10)),
          new Survey(
              /* poll= */ ofMillis(400),
              /* askAnother= */ ofMillis(500),
              /* wholeTree= */ ofMillis(1500),
              /* otherGroup= */ ofMillis(2500)));

  public Timeouts {
    requireHeartbeats(3, tree.heartbeat, failover.silenceAfterHangUp, failover.unconfirmed);
    requireRising(
        "a node leaves a stale parent before it blames the primary",
        tree.staleVouch,
        failover.silence);
  }

  /**
   * Between parents and children of the relay tree.
   *
   * @param perLevel what a level may add to a vouch's age
   * @param quietChild after this its pins are in doubt
   * @param pinNews for so long news of pins is repeated
   */
  public record Tree(
      Duration heartbeat,
      Duration perLevel,
      Duration staleVouch,
      Duration quietChild,
      Duration silentChild,
      Duration goneChild,
      Duration pinNews,
      Duration pinsInDoubt) {
    public Tree {
      requireHeartbeats(2, heartbeat, perLevel);
      requireHeartbeats(3, heartbeat, quietChild, pinNews);
      requireRising("a child is doubted before it is dropped", quietChild, silentChild, goneChild);
      requireRising("two sound levels leave a vouch fresh", perLevel.multipliedBy(2), staleVouch);
      requireRising("pins are reported until a stale parent is noticed", staleVouch, pinsInDoubt);
    }
  }

  /**
   * Of a primary that fails.
   *
   * @param silence after this another node takes over
   * @param unconfirmed after this it is sent no writes, and takes none
   * @param stuck after so long without a commit it gives way
   */
  public record Failover(
      Duration silence, Duration silenceAfterHangUp, Duration unconfirmed, Duration stuck) {
    public Failover {
      requireRising("a hang-up hastens a takeover", silenceAfterHangUp, silence);
      requireRising("writes stop before a takeover leaves them in doubt", unconfirmed, silence);
      requireRising("a standby blames its own disk first", DiskHealth.HUNG, stuck);
    }
  }

  /** The primary's, which a forced recovery waits out with a margin. */
  public record Lease(Duration renewal, Duration term, Duration margin) {
    public Lease {
      requireRising("a lease outlasts a missed renewal", renewal.multipliedBy(2), term);
      requireRising("the margin allows for clocks that differ by 5%", term.dividedBy(20), margin);
    }
  }

  /** Of a primary that gives way. It takes writes again at the limit. */
  public record Handover(
      Duration recordLeftAlone,
      Duration limit,
      Duration shutdown,
      Duration heldWrite,
      Duration request) {
    public Handover {
      requireRising("a shutdown waits for its handover", recordLeftAlone, limit, shutdown);
      requireRising("writes, and then the operator, outwait a handover", limit, heldWrite, request);
    }
  }

  /** Of the coordinators' list of nodes, which keeps a dead one for a session. */
  public record Registry(
      Duration poll, Duration maintenanceAfter, Duration session, Duration rollCall) {
    public Registry {
      requireRising("maintenance adds no calls to a node's own", poll, maintenanceAfter, session);
      requireRising("a forced recovery outwaits a dead node's entry", session, rollCall);
    }
  }

  /** Of the asks by which a node learns the seqs of its row. */
  public record Watch(Duration longestWait, Duration pace, Duration silent) {
    public Watch {
      requireRising("an idle node answers before it is asked again", longestWait, pace, silent);
    }
  }

  /** Of a backup across partitions. */
  public record Backup(
      Duration catchUp, Duration untilHeld, Duration request, Duration renewal, Duration idle) {
    public Backup {
      requireRising("each asker outwaits the node that it asks", catchUp, untilHeld, request);
      requireRising("an image is held until it is renewed", untilHeld.plus(renewal), idle);
    }
  }

  /**
   * Of a batch that a node has sent on to the primary.
   *
   * @param reminder so often the primary says that it is still at work on it
   */
  public record Forwarding(Duration reminder, Duration timeout) {
    public Forwarding {
      requireRising("a batch outlasts a lost reminder", reminder.multipliedBy(2), timeout);
    }
  }

  /** Of gathering the cluster's status: by a poll of a small group, or down the relay tree. */
  public record Survey(
      Duration poll, Duration askAnother, Duration wholeTree, Duration otherGroup) {
    public Survey {
      requireRising("a small group answers before another of its nodes is asked", poll, askAnother);
      requireRising("a group's own survey ends before its asker gives up", wholeTree, otherGroup);
    }
  }

  private static void requireHeartbeats(int count, Duration heartbeat, Duration... spans) {
    for (Duration span : spans) {
      if (span.dividedBy(heartbeat) < count) {
        throw new IllegalArgumentException(span + " must span " + count + " heartbeats");
      }
    }
  }

  private static void requireRising(String rule, Duration... times) {
    for (int i = 1; i < times.length; i++) {
      if (times[i - 1].compareTo(times[i]) >= 0) {
        throw new IllegalArgumentException(
            "%s must be less than %s, so that %s".formatted(times[i - 1], times[i], rule));
      }
    }
  }
}
