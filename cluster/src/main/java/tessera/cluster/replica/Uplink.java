package tessera.cluster.replica;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.env.FileMessage;
import tessera.cluster.env.FileMessage.ImageReply;
import tessera.cluster.env.HeartbeatMessage.ProbeReply;
import tessera.cluster.env.IntervalTimer;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.LogMessage.Append;
import tessera.cluster.env.LogMessage.Decline;
import tessera.cluster.env.Message;
import tessera.cluster.env.Outlook;
import tessera.cluster.group.Member;
import tessera.cluster.replication.CopyAttempts;
import tessera.cluster.replication.Outlooks;
import tessera.cluster.replication.SilentChildren;
import tessera.cluster.replication.StateTransfer;
import tessera.cluster.replication.Subscription;
import tessera.cluster.role.NodeContext;
import tessera.store.checkpoint.Image;
import tessera.store.env.DiskFullException;
import tessera.store.id.LogId;
import tessera.store.id.LogPosition;
import tessera.store.part.Blob;

/**
 * A replica's tie to one parent: it follows the parent's log, or copies its state when it cannot.
 */
final class Uplink {
  private static final Logger LOG = LoggerFactory.getLogger(Uplink.class);

  private static final Duration STREAM_SILENT = Duration.ofSeconds(2);
  private static final Duration STREAM_DEAD = Duration.ofSeconds(10);

  /** Longer, because leaving gives up the copy's image and its pin. */
  private static final Duration COPY_SILENT = Duration.ofSeconds(30);

  private final NodeContext context;
  private final LocalNode self;
  private final Member parent;
  private final CopyAttempts copies;
  private final IntervalTimer resubscribing;
  private final IntervalTimer complaints;
  private final UnusedBlobCleaner unusedBlobs;
  private Subscription subscription;
  private @Nullable StateTransfer transfer;
  private List<Blob> offers = List.of();
  private Outlook outlook = Outlook.NONE;
  private List<String> path = List.of();
  private long wellAt;
  private long answeredAt;
  private boolean diverged;

  Uplink(NodeContext context, Member parent, CopyAttempts copies) {
    this.context = context;
    this.self = context.self();
    this.parent = parent;
    this.copies = copies;
    this.resubscribing = new IntervalTimer(self, Duration.ofMillis(50));
    this.complaints = new IntervalTimer(self, Duration.ofSeconds(10));
    this.unusedBlobs = new UnusedBlobCleaner(self);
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
    return transfer != null;
  }

  /** Whether this node has committed a record that the parent's history lacks. */
  boolean hasDiverged() {
    return diverged;
  }

  boolean isWell() {
    return isAnswering() && !ParentSelector.isStale(self.now() - wellAt, path);
  }

  boolean isAnswering() {
    return !ParentSelector.isStale(self.now() - answeredAt, List.of())
        && !self.isUnreachable(parent);
  }

  /** Whether the parent's answers have stopped so lately that it still counts as answering. */
  boolean isFallingSilent() {
    return isAnswering() && self.passed(SilentChildren.SILENT, answeredAt);
  }

  /** Whether the parent answers probes, but its records or its files have stopped coming. */
  boolean isStuck() {
    if (transfer != null) {
      return transfer.isUnansweredFor(COPY_SILENT) || context.fetcher().isStalledFor(COPY_SILENT);
    }
    return context.fetcher().isStalledFor(STREAM_SILENT)
        || (subscription.isOpen() && self.passed(STREAM_SILENT, subscription.heardAt()));
  }

  /** The oldest position that this node needs others to keep. */
  Optional<LogPosition> takePin() {
    if (transfer != null) {
      return transfer.lacksRoom() ? Optional.empty() : transfer.goal().map(LogId::position);
    }
    return subscription.isAccepted()
        ? Optional.of(
            self.store()
                .snapshots()
                .takeOldestUsed()
                .min(self.store().log().committed().position()))
        : Optional.empty();
  }

  void onProbeReply(ProbeReply probeReply, long vouchAgeNanos) {
    path = probeReply.path();
    offers = probeReply.offers();
    outlook = Outlooks.withinRoom(self, probeReply.outlook());
    answeredAt = self.now();
    if (!ParentSelector.isStale(probeReply.lagNanos(), path)) {
      wellAt = Math.max(wellAt, self.now() - vouchAgeNanos);
    }
    if (transfer == null && subscription.isAccepted()) {
      boolean waits = !subscription.upcoming().isEmpty();
      List<Blob> wanted = ahead();
      wanted.addAll(outlook.files());
      unusedBlobs.review(wanted, waits ? Long.MAX_VALUE : context.freshness().lagNanos());
      if (context.freshness().isServing()) {
        copies.succeeded();
      }
    }
    // Ids rise, so this probe went out after the subscription, and the parent has lost that.
    if (probeReply.id() > subscription.session()
        && probeReply.session() != subscription.session()) {
      subscription.close();
    }
  }

  void onMessage(Message message) {
    switch (message) {
      case Append append -> {
        subscription.onAppend(append);
        diverged &= !subscription.isAccepted();
      }
      case Decline decline when decline.session() == subscription.session() && transfer == null ->
          declined(decline.reason());
      case Decline decline when transfer != null -> {
        if (transfer.onDecline(decline) && complaints.isDue()) {
          LOG.warn(
              "{} cannot make a copy, as when its disk is full; looking for another parent",
              parent.name());
        }
      }
      case FileMessage.FileList fileList when transfer != null -> transfer.onFileList(fileList);
      case ImageReply imageReply when transfer != null -> transfer.onImageReply(imageReply);
      default -> {}
    }
  }

  void onMissing(Blob blob) {
    if (transfer != null) {
      transfer.onMissing(blob);
    } else if (subscription.awaited().equals(Optional.of(blob))) {
      // The parent has reclaimed it since it sent the record, and will say so when asked again.
      subscription.close();
    }
  }

  /** Acknowledgements belong to one epoch, so the stream starts again. */
  void onNewEpoch() {
    outlook = Outlook.NONE;
    subscription.close();
    offers = List.of();
  }

  /** Takes whatever step is possible now. */
  void advance() {
    if (transfer != null) {
      advance(transfer);
      return;
    }
    if (self.passed(STREAM_DEAD, subscription.heardAt()) || !subscription.suitsTheDistance()) {
      subscription.close();
    }
    if (!subscription.isOpen() && resubscribing.isDue()) {
      subscription = subscribe();
    }
    subscription.retry();
    context
        .fetcher()
        .wantMerged(
            parent, subscription.awaited().map(List::of).orElse(List.of()), ahead(), outlook);
  }

  void close() {
    subscription.close();
    context.fetcher().wantNothing();
  }

  private List<Blob> ahead() {
    List<Blob> ahead = new ArrayList<>(subscription.upcoming());
    ahead.addAll(offers);
    return ahead;
  }

  private Subscription subscribe() {
    return new Subscription(
        self, context.assembler(), parent, false, context.transitions()::committed);
  }

  private void advance(StateTransfer underWay) {
    Optional<LogId> goal = underWay.goal().filter(self.store().log()::contains);
    if (goal.isPresent()) {
      // Installing the image would drop the records after it, which may be committed.
      transfer = null;
      self.store().log().commit(goal.get().position());
      context.transitions().committed();
      return;
    }
    if (underWay.needsTheRoomOfTheOldState() && complaints.isDue()) {
      // A node never gives up a sound log by itself: it may be the last that a recovery can use.
      LOG.error(
          "The copy from {} has no room beside this node's old data. Add space, or restart this node on an empty directory",
          parent.name());
    }
    Optional<Image> image = underWay.advance();
    context.fetcher().wantCopy(parent, underWay.wanted());
    if (image.isEmpty()) {
      return;
    }
    try {
      if (image.get().at().position().isAfter(self.store().log().committed().position())) {
        if (self.roster().isOfUnfinishedRecovery(image.get().at().epoch())) {
          context.fallback().keepIfForced();
        }
        context.transitions().install(image.get());
      }
      transfer = null;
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
            self.store().log().committed());
        diverged = false;
        transfer = new StateTransfer(self, parent, copies);
      }
      case DIVERGED -> diverge();
      case PASSED_OVER -> {
        // Until a group is listed the takeover may fail, and the next may adopt this log.
        if (self.primary().isPresent() && !context.fallback().isKept() && !wasGivenUp()) {
          subscription.uncopiedWrite().ifPresent(self.store().recovery().doubtedCopies()::keep);
        }
        diverge();
      }
    }
  }

  private boolean wasGivenUp() {
    LogId committed = self.store().log().committed();
    return self.roster().forcedIn().isAfter(committed.epoch()) || self.holdsOnlyASalvage();
  }

  private void diverge() {
    LogId committed = self.store().log().committed();
    if (wasGivenUp()) {
      context.fallback().replaceLog("a forced recovery gave up record " + committed);
      return;
    }
    diverged = true;
    context.freshness().forget();
    resubscribing.postpone(Duration.ofSeconds(1));
    if (complaints.isDue()) {
      LOG.error(
          "Refusing reads: this log ends at {}, and is committed to {}, but {} has another history",
          self.store().log().last(),
          committed,
          parent.name());
    }
  }
}
