package tessera.cluster.replication;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.env.LocalNode;
import tessera.cluster.group.Member;
import tessera.store.part.Blob;

/**
 * Spares a primary's full link. Once merges' files queue up, each has one standby that fetches it
 * from the primary, and the other children fetch it from that one. They need not agree, and any
 * trouble with a sibling leads back to the primary.
 */
final class SiblingSources {
  private static final Logger LOG = LoggerFactory.getLogger(SiblingSources.class);

  /** Only going back to the primary can show that its link has room, and that may fill it again. */
  private static final Duration SHARING = Duration.ofMinutes(10);

  private static final Duration AVOIDED = Duration.ofSeconds(30);

  // A file is queueing if it takes longer than this, and its time at this rate.
  private static final Duration PROMPT = Duration.ofMillis(250);
  private static final long PROMPT_BYTES_PER_MILLI = 32 << 10;

  /**
   * The first to share shortens the queue for the rest, though the link may stay full, so they go
   * by a shorter wait. They do need one, since that sibling may be slow itself.
   */
  private static final Duration PROMPT_ONCE_SHARED = Duration.ofMillis(100);

  // A sibling has this time to fetch a file and pass it on, and the file's time at this rate.
  private static final Duration PATIENCE = Duration.ofSeconds(3);
  private static final long SLOW_BYTES_PER_MILLI = 8 << 10;

  /** It has only this long, and the file's time, if it sends no other meanwhile. */
  private static final Duration IDLE_PATIENCE = Duration.ofMillis(500);

  private final LocalNode self;
  private final Map<Blob, Long> awaitedSince = new HashMap<>();
  private final Map<Member, Long> failedAt = new HashMap<>();
  private final Map<Member, Long> deliveredAt = new HashMap<>();
  private OptionalLong backlogAt = OptionalLong.empty();
  private OptionalLong askedAt = OptionalLong.empty();
  private long parentLateAt;
  private List<Member> sharers = List.of();

  SiblingSources(LocalNode self) {
    this.self = self;
  }

  /** Takes the merges' files that this node lacks. Any other comes from the parent. */
  void review(Member parent, List<Blob> lacking) {
    boolean wasSharing = !sharers.isEmpty();
    awaitedSince.keySet().retainAll(lacking);
    if (failedAt.values().removeIf(at -> self.passed(AVOIDED, at))) {
      restartWaits();
    }
    deliveredAt.values().removeIf(at -> self.passed(IDLE_PATIENCE, at));
    lacking.forEach(blob -> awaitedSince.putIfAbsent(blob, self.now()));
    // A second hop takes time too, which must not keep the sharing going.
    Duration prompt = !wasSharing && isRecent(askedAt) ? PROMPT_ONCE_SHARED : PROMPT;
    if (lacking.stream().anyMatch(blob -> isOverdue(blob, prompt, PROMPT_BYTES_PER_MILLI))) {
      backlogAt = OptionalLong.of(self.now());
    }
    boolean shares =
        isRecent(backlogAt)
            && self.primary().filter(parent::equals).isPresent()
            && self.roster().standbys().size() > 1;
    sharers = shares ? self.roster().standbys() : List.of();
    if (shares && !wasSharing) {
      parentLateAt = self.now();
      restartWaits();
      LOG.info("Merges' files from {} are queueing; taking some from its standbys", parent.name());
    }
  }

  Member sourceOf(Blob blob, Member parent) {
    if (sharers.isEmpty() || !awaitedSince.containsKey(blob)) {
      return parent;
    }
    Member owner = sharers.get(Math.floorMod(blob.checksum(), sharers.size()));
    if (owner.name().equals(self.name())
        || failedAt.containsKey(owner)
        || self.isFar(owner)
        || self.isUnreachable(owner)) {
      if (isOverdue(blob, PROMPT, PROMPT_BYTES_PER_MILLI)) {
        parentLateAt = self.now();
      }
      return parent;
    }
    // While the primary's files are late here, they are late at the sibling too.
    boolean isExcused = deliveredAt.containsKey(owner) || !self.passed(PATIENCE, parentLateAt);
    if (isOverdue(blob, isExcused ? PATIENCE : IDLE_PATIENCE, SLOW_BYTES_PER_MILLI)) {
      avoid(owner);
      return parent;
    }
    return owner;
  }

  private boolean isRecent(OptionalLong at) {
    return at.isPresent() && !self.passed(SHARING, at.getAsLong());
  }

  private void restartWaits() {
    awaitedSince.replaceAll((_, _) -> self.now());
  }

  private boolean isOverdue(Blob blob, Duration least, long bytesPerMilli) {
    return self.passed(
        least.plusMillis(blob.lengthBytes() / bytesPerMilli),
        awaitedSince.getOrDefault(blob, self.now()));
  }

  void noteAskedBySibling() {
    askedAt = OptionalLong.of(self.now());
  }

  void noteChunkFrom(Member sibling) {
    deliveredAt.put(sibling, self.now());
  }

  void avoid(Member sibling) {
    if (failedAt.put(sibling, self.now()) == null) {
      LOG.info("A merge's file did not come from {}; turning to the primary", sibling.name());
    }
  }
}
