package tessera.cluster.replica;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.env.Message;
import tessera.cluster.env.Message.Append;
import tessera.cluster.env.Message.Decline;
import tessera.cluster.env.Message.Imaged;
import tessera.cluster.env.Message.Pulse;
import tessera.cluster.env.Pace;
import tessera.cluster.env.Self;
import tessera.cluster.group.Member;
import tessera.cluster.post.Parts;
import tessera.cluster.ship.Copy;
import tessera.cluster.ship.Subscription;
import tessera.store.Blob;
import tessera.store.Image;
import tessera.store.env.DiskFullException;
import tessera.store.log.LogId;
import tessera.store.log.Position;

/**
 * A replica's tie to one parent: it follows the parent's log, or copies its state when it cannot.
 */
final class Uplink {
  private static final Logger LOG = LoggerFactory.getLogger(Uplink.class);

  private static final Duration STREAM_SILENT = Duration.ofSeconds(2);
  private static final Duration STREAM_DEAD = Duration.ofSeconds(10);

  /** Longer, because leaving gives up the copy's image and its pin. */
  private static final Duration COPY_SILENT = Duration.ofSeconds(30);

  private final Parts parts;
  private final Self self;
  private final Member parent;
  private final Pace resubscribing;
  private final Pace complaints;
  private final Spares spares;
  private Subscription subscription;
  private @Nullable Copy copy;
  private List<Blob> offers = List.of();
  private List<String> path = List.of();
  private long wellAt;
  private long answeredAt;
  private boolean diverged;

  Uplink(Parts parts, Member parent) {
    this.parts = parts;
    this.self = parts.self();
    this.parent = parent;
    this.resubscribing = new Pace(self, Duration.ofMillis(50));
    this.complaints = new Pace(self, Duration.ofSeconds(10));
    this.spares = new Spares(self);
    this.wellAt = self.now();
    this.answeredAt = wellAt;
    this.subscription = subscribe();
  }

  Member parent() {
    return parent;
  }

  List<String> path() {
    return path;
  }

  List<Blob> offers() {
    return offers;
  }

  boolean isCopying() {
    return copy != null;
  }

  /** Whether this node has committed a record that the parent's history lacks. */
  boolean hasDiverged() {
    return diverged;
  }

  boolean isWell() {
    return isAnswering() && !ParentSearch.isStale(self.now() - wellAt, path);
  }

  boolean isAnswering() {
    return !ParentSearch.isStale(self.now() - answeredAt, List.of()) && !self.isUnreachable(parent);
  }

  /** Whether the parent answers probes, but its records or its files have stopped coming. */
  boolean isStuck() {
    if (copy != null) {
      return copy.isUnansweredFor(COPY_SILENT) || parts.fetcher().isStalledFor(COPY_SILENT);
    }
    return parts.fetcher().isStalledFor(STREAM_SILENT)
        || (subscription.isOpen() && self.passed(STREAM_SILENT, subscription.heardAt()));
  }

  /** The oldest position that this node needs others to keep. */
  Optional<Position> takePin() {
    if (copy != null) {
      return copy.goal().map(LogId::position);
    }
    return subscription.isAccepted()
        ? Optional.of(
            self.store().snapshots().takeOldestUsed().min(self.store().committed().position()))
        : Optional.empty();
  }

  void onPulse(Pulse pulse, long vouchAgeNanos) {
    path = pulse.path();
    offers = pulse.offers();
    answeredAt = self.now();
    if (!ParentSearch.isStale(pulse.lagNanos(), path)) {
      wellAt = Math.max(wellAt, self.now() - vouchAgeNanos);
    }
    if (copy == null && subscription.isAccepted()) {
      boolean waits = subscription.upcoming().findAny().isPresent();
      spares.review(ahead(), waits ? Long.MAX_VALUE : parts.freshness().lagNanos());
    }
    // Ids rise, so this probe went out after the subscription, and the parent has lost that.
    if (pulse.id() > subscription.session() && pulse.session() != subscription.session()) {
      subscription.close();
    }
  }

  void onMessage(Message message) {
    switch (message) {
      case Append append -> {
        subscription.onAppend(append);
        diverged &= !subscription.isAccepted();
      }
      case Decline decline when decline.session() == subscription.session() && copy == null ->
          declined(decline.reason());
      case Decline decline when copy != null -> {
        if (copy.onDecline(decline) && complaints.isDue()) {
          LOG.warn(
              "{} cannot make a copy, as when its disk is full; looking for another parent",
              parent.name());
        }
      }
      case Message.Listing listing when copy != null -> copy.onListing(listing);
      case Imaged imaged when copy != null -> copy.onImaged(imaged);
      default -> {}
    }
  }

  void onMissing(Blob blob) {
    if (copy != null) {
      copy.onMissing(blob);
    } else if (subscription.awaited().equals(Optional.of(blob))) {
      // The parent has reclaimed it since it sent the record, and will say so when asked again.
      subscription.close();
    }
  }

  /** Acknowledgements belong to one epoch, so the stream starts again. */
  void onNewEpoch() {
    subscription.close();
    offers = List.of();
  }

  /** Takes whatever step is possible now. */
  void advance() {
    if (copy != null) {
      advance(copy);
      return;
    }
    if (self.passed(STREAM_DEAD, subscription.heardAt()) || !subscription.suitsTheDistance()) {
      subscription.close();
    }
    if (!subscription.isOpen() && resubscribing.isDue()) {
      subscription = subscribe();
    }
    subscription.retry();
    parts.fetcher().wantMerged(parent, subscription.awaited().stream().toList(), ahead());
  }

  void close() {
    subscription.close();
    parts.fetcher().wantNothing();
  }

  private List<Blob> ahead() {
    return Stream.concat(subscription.upcoming(), offers.stream()).toList();
  }

  private Subscription subscribe() {
    return new Subscription(self, parts.assembly(), parent, false, parts.host()::committed);
  }

  private void advance(Copy underWay) {
    Optional<LogId> goal = underWay.goal().filter(self.store()::contains);
    if (goal.isPresent()) {
      // Installing the image would drop the records after it, which may be committed.
      copy = null;
      self.store().commit(goal.get().position());
      parts.host().committed();
      return;
    }
    if (underWay.needsTheRoomOfTheOldState() && complaints.isDue()) {
      // A node never gives up a sound log by itself: it may be the last that a recovery can use.
      LOG.error(
          "The copy from {} has no room beside this node's old data. Add space, or restart this node on an empty directory",
          parent.name());
    }
    Optional<Image> image = underWay.advance();
    parts.fetcher().wantCopy(parent, underWay.wanted());
    if (image.isEmpty()) {
      return;
    }
    try {
      if (image.get().at().position().isAfter(self.store().committed().position())) {
        if (self.roster().isOfUnfinishedRecovery(image.get().at().epoch())) {
          parts.fallback().keepIfForced();
        }
        parts.host().install(image.get());
      }
      copy = null;
    } catch (DiskFullException full) {
      if (complaints.isDue()) {
        LOG.warn("No room to finish the copy from {}", parent.name());
      }
    }
  }

  private void declined(Decline.Reason reason) {
    subscription.close();
    switch (reason) {
      case RECLAIMED -> {
        LOG.info(
            "Copying from {}, which no longer has the records after {}",
            parent.name(),
            self.store().committed());
        diverged = false;
        copy = new Copy(self, parent);
      }
      case DIVERGED -> diverge();
    }
  }

  private void diverge() {
    LogId committed = self.store().committed();
    if (self.roster().forcedIn().isAfter(committed.epoch()) || self.holdsOnlyASalvage()) {
      parts.fallback().keepIfForced();
      parts.host().startOver("a forced recovery gave up record " + committed);
      return;
    }
    diverged = true;
    parts.freshness().forget();
    resubscribing.postpone(Duration.ofSeconds(1));
    if (complaints.isDue()) {
      LOG.error(
          "Refusing reads: record {} is committed here, but {} has another history",
          committed,
          parent.name());
    }
  }
}
