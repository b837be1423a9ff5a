package tessera.cluster.replication;

import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import tessera.cluster.env.FileMessage;
import tessera.cluster.env.FileMessage.AskFileList;
import tessera.cluster.env.FileMessage.AskImage;
import tessera.cluster.env.FileMessage.ImageReply;
import tessera.cluster.env.IntervalTimer;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.LogMessage.Decline;
import tessera.cluster.group.Member;
import tessera.store.StoreStats;
import tessera.store.checkpoint.Image;
import tessera.store.id.LogId;
import tessera.store.part.Blob;

/**
 * Brings a node that is behind its parent's reclaim point to a state that the parent keeps: see
 * {@link CopyAttempts}.
 *
 * <p>It fetches the parent's large files in rounds, without a pin, until little is lacking. Only
 * the last round, which fetches the rest of one image, holds anything back on other nodes.
 */
public final class StateTransfer {
  /** The last round may be as large as this many log files: 256 MiB as a rule. */
  private static final int LAST_ROUND_LOG_FILES = 8;

  private static final int MOST_UNPINNED_ROUNDS = 8;
  private static final Duration REPEAT = Duration.ofSeconds(1);

  /** Making an image takes longer with the index. A peer gets a second more for so much of it. */
  private static final long IMAGED_BYTES_PER_SECOND = 256 << 20;

  private sealed interface Stage {}

  private record Asking(long id, boolean forImage, long since, IntervalTimer timer)
      implements Stage {}

  private record Unpinned(List<Blob> blobs) implements Stage {}

  private record Pinned(Image image) implements Stage {}

  private final LocalNode self;
  private final Member peer;
  private final CopyAttempts attempts;
  private Stage stage;
  private int rounds;
  private long listedBytes;
  private long replayBytes;
  private boolean refused;

  public StateTransfer(LocalNode self, Member peer, CopyAttempts attempts) {
    this.self = self;
    this.peer = peer;
    this.attempts = attempts;
    this.stage = asking(false);
    attempts.begin();
  }

  /** The blobs to fetch now, largest and so longest-lived first. */
  public List<Blob> wanted() {
    return lacking(round());
  }

  /** Whether the copy would fit the disk in place of this node's own state, but not beside it. */
  public boolean needsTheRoomOfTheOldState() {
    StoreStats own = self.store().stats();
    return lacksRoom()
        && (self.store().recovery().hasFallback()
            || (own.segments() > 0 && bytesOf(round()) < own.freeBytes() + own.diskBytes()));
  }

  /** In the last round, the state that is being copied. It must not be reclaimed meanwhile. */
  public Optional<LogId> goal() {
    return stage instanceof Pinned pinned ? Optional.of(pinned.image().at()) : Optional.empty();
  }

  /** Moves on if it can, and gives the image once all of it is here. */
  public Optional<Image> advance() {
    if (percentBack() > 0 && lacksRoomWith(replayBytes)) {
      // Judged now, since a node that has installed a state has no way on but through its log.
      attempts.failed();
      stage = asking(false);
    }
    if (stage instanceof Unpinned && wanted().isEmpty()) {
      stage = asking(false);
    }
    if (stage instanceof Asking asking && asking.timer().isDue()) {
      self.send(
          peer,
          asking.forImage()
              ? new AskImage(asking.id(), percentBack())
              : new AskFileList(asking.id(), percentBack()));
    }
    return stage instanceof Pinned pinned && wanted().isEmpty()
        ? Optional.of(pinned.image())
        : Optional.empty();
  }

  public void onFileList(FileMessage.FileList fileList) {
    if (stage instanceof Asking asking
        && asking.id() == fileList.id()
        && self.canRead(fileList.formats())) {
      // Whatever the peer has retired would otherwise fill the disk for as long as the copy lasts.
      self.store().images().dropSparesOtherThan(fileList.blobs());
      listedBytes = bytesOf(fileList.blobs());
      replayBytes = requireNonNullElse(fileList.replayBytes(), 0L);
      long lackingBytes = bytesOf(lacking(fileList.blobs()));
      boolean last =
          lackingBytes <= LAST_ROUND_LOG_FILES * self.tuning().logFileBytes()
              || ++rounds > MOST_UNPINNED_ROUNDS;
      stage = last ? asking(true) : new Unpinned(fileList.blobs());
    }
  }

  /** Whether the peer has refused an image, or has let a question wait for about this long. */
  public boolean isUnansweredFor(Duration time) {
    return stage instanceof Asking asking
        && (refused
            || self.passed(
                time.plusSeconds(listedBytes / IMAGED_BYTES_PER_SECOND), asking.since()));
  }

  /** Says whether this refuses the image. It goes on asking, for want of a better peer. */
  public boolean onDecline(Decline decline) {
    boolean isAnswer = stage instanceof Asking asking && asking.id() == decline.session();
    refused |= isAnswer;
    return isAnswer;
  }

  public void onImageReply(ImageReply imageReply) {
    if (stage instanceof Asking asking
        && asking.id() == imageReply.id()
        && self.canRead(imageReply.formats())) {
      stage = new Pinned(imageReply.image());
      refused = false;
      attempts.gotImage();
    }
  }

  /**
   * The peer has reclaimed a blob of this round. An image is useless without it, but any other
   * round goes on: in a large catalogue some file is always retired before its turn, and starting
   * again would use up the rounds while most is still lacking.
   */
  public void onMissing(Blob gone) {
    if (stage instanceof Unpinned round) {
      stage = new Unpinned(round.blobs().stream().filter(blob -> !blob.equals(gone)).toList());
    } else if (stage instanceof Pinned) {
      attempts.failed();
      stage = asking(false);
    }
  }

  /** A node must know the image of a forced recovery for one, to keep its log beside it. */
  private int percentBack() {
    return self.roster().isOfUnfinishedRecovery(self.roster().forcedIn())
        ? 0
        : attempts.percentBack();
  }

  /** Whether the rest of this round does not fit the disk. */
  public boolean lacksRoom() {
    return lacksRoomWith(0);
  }

  private boolean lacksRoomWith(long moreBytes) {
    StoreStats own = self.store().stats();
    List<Blob> wanted = wanted();
    long arrivedBytes = wanted.stream().mapToLong(self.store().blobs()::received).sum();
    return !wanted.isEmpty()
        && bytesOf(wanted) - arrivedBytes + moreBytes > own.freeBytes() + own.pinnedBytes();
  }

  private List<Blob> round() {
    return switch (stage) {
      case Asking _ -> List.of();
      case Unpinned unpinned -> unpinned.blobs();
      case Pinned pinned -> pinned.image().blobs();
    };
  }

  private static long bytesOf(List<Blob> blobs) {
    return blobs.stream().mapToLong(Blob::lengthBytes).sum();
  }

  private Stage asking(boolean forImage) {
    return new Asking(self.nextId(), forImage, self.now(), new IntervalTimer(self, REPEAT));
  }

  private List<Blob> lacking(List<Blob> blobs) {
    return blobs.stream()
        .filter(blob -> !self.store().blobs().holds(blob))
        .sorted(Comparator.comparingLong(Blob::lengthBytes).reversed())
        .toList();
  }
}
