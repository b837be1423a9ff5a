package tessera.cluster.follow;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.cluster.env.FileMessage.Chunk;
import tessera.cluster.env.FollowMessage;
import tessera.cluster.env.IntervalTimer;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.Message;
import tessera.cluster.env.Outlook;
import tessera.cluster.group.Member;
import tessera.cluster.replication.BlobFetcher;
import tessera.store.id.GroupId;
import tessera.store.part.Blob;

/**
 * In a split: one group's dealings with the builder that pulls its stream for all, so that each
 * byte crosses the link once. Whatever that cannot give comes from the source.
 */
final class Borrower implements BlobFetcher.Listener {
  private static final Duration ASK = Duration.ofMillis(25);
  private static final Duration SILENT = Duration.ofSeconds(1);
  private static final Duration FILE_STALLED = Duration.ofSeconds(5);

  /** Asking a silent one holds the stream up for a second each time. */
  private static final Duration AFTER_SILENCE = Duration.ofSeconds(10);

  private static final Duration AFTER_REFUSAL = Duration.ofMillis(500);

  private final LocalNode self;

  private final GroupId group;
  private final Runnable onFile;
  private final BlobFetcher fetcher;
  private final IntervalTimer asking;

  /** The files that must come from the source. */
  private final Set<Blob> declined = new HashSet<>();

  private Set<Blob> held = Set.of();
  private @Nullable Member lender;
  private long avoidedUntil;
  private long answeredAt;

  Borrower(LocalNode self, GroupId group, Runnable onFile) {
    this.self = self;

    this.group = group;
    this.onFile = onFile;
    this.fetcher = new BlobFetcher(self, self.store().blobs(), () -> this);
    this.asking = new IntervalTimer(self, ASK);
    this.answeredAt = self.now();
  }

  void tick() {
    long own = self.store().identity().clusterId();
    Member leader = self.directory().watchLeader(group).map(node -> node.foreign(own)).orElse(null);
    if (!Objects.equals(leader, lender)) {
      lender = leader;
      held = Set.of();
      avoidedUntil = self.now();
      answeredAt = self.now();
    }
    if (fetcher.isStalledFor(FILE_STALLED)) {
      declined.addAll(held);
      held = Set.of();
    }
  }

  /** Whom to ask for records. */
  Optional<Member> lender() {
    return Optional.ofNullable(lender).filter(_ -> self.now() >= avoidedUntil);
  }

  void avoidLender(boolean wasSilent) {
    avoidedUntil = self.now() + (wasSilent ? AFTER_SILENCE : AFTER_REFUSAL).toNanos();
  }

  /**
   * Fetches those that the lender has, and gives the needed ones that it will not have.
   *
   * @param awaited those of the needed for which the log waits
   */
  List<Blob> fetch(List<Blob> needed, List<Blob> awaited, List<Blob> ahead, boolean areOfAnImage) {
    List<Blob> wanted =
        Stream.concat(needed.stream(), ahead.stream())
            .filter(blob -> !self.store().blobs().holds(blob))
            .toList();
    declined.retainAll(Set.copyOf(needed));
    if (wanted.isEmpty()) {
      answeredAt = self.now();
    } else if (lender != null && asking.isDue()) {
      self.send(lender, new FollowMessage.AskLoan(wanted));
    }
    if (lender == null || self.passed(SILENT, answeredAt)) {
      fetcher.wantNothing();
      return needed;
    }
    List<Blob> ready =
        wanted.stream().filter(it -> held.contains(it) && !declined.contains(it)).toList();
    if (areOfAnImage) {
      fetcher.wantCopy(lender, ready);
    } else {
      fetcher.wantMerged(
          lender, awaited.stream().filter(ready::contains).toList(), ready, Outlook.NONE);
    }
    return needed.stream().filter(declined::contains).toList();
  }

  void onMessage(Member from, Message message) {
    if (!from.equals(lender)) {
      return;
    }
    if (message instanceof Chunk chunk) {
      fetcher.onChunk(from, chunk);
    } else if (message instanceof FollowMessage.Loan loan) {
      answeredAt = self.now();
      held = Set.copyOf(loan.held());
      declined.addAll(loan.declined());
    }
  }

  @Override
  public void fetched() {
    onFile.run();
  }

  @Override
  public void missing(Blob blob) {
    spoiled(blob);
  }

  @Override
  public void spoiled(Blob blob) {
    declined.add(blob);
  }
}
