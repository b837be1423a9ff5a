package tessera.cluster.replication;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import tessera.cluster.env.FileMessage.AskChunk;
import tessera.cluster.env.FileMessage.Chunk;
import tessera.cluster.env.LocalNode;
import tessera.cluster.group.Member;
import tessera.store.blob.MergeDelta;
import tessera.store.part.Blob;
import tessera.store.part.Blobs;

/**
 * Pulls blobs from a peer, a few chunks ahead, so that a copy goes at the pace of the slower end. A
 * copy that is interrupted goes on where it stopped, from any peer.
 *
 * <p>A node that follows the log has a merge's inputs, so it asks for {@link MergeDelta}s. If
 * anything goes wrong with those, it asks for the same blob in whole chunks.
 */
public final class BlobFetcher {
  private static final int AT_ONCE = 3;

  /** With this many files waiting, copies are falling behind, and can no longer give way. */
  private static final int BACKLOG = 3 * AT_ONCE;

  /**
   * A file that gives way comes at 256 MiB a second at most. Flat out it takes over a core from
   * searches, for seconds on end.
   */
  private static final long NANOS_PER_CHUNK = Duration.ofSeconds(1).toNanos() / 512;

  /** A transfer may be looked at only once a tick, and then makes up for this much time. */
  private static final long MOST_CREDIT_NANOS = Duration.ofMillis(30).toNanos();

  /** The chunks of a file that are on their way from a far zone: 120 MB/s at 70 ms. */
  private static final int FAR_CHUNKS = 16;

  private static final Duration FIRST_TIMEOUT = Duration.ofMillis(500);

  private static final Duration LAST_TIMEOUT = Duration.ofSeconds(8);

  private static final Duration SILENT_SIBLING = Duration.ofMillis(300);
  private static final Duration SIBLING_POLL = Duration.ofMillis(15);

  /** What becomes of the blobs that were wanted. */
  public interface Listener {
    /** A blob is held now. */
    void fetched();

    /** The peer does not have the blob. */
    void missing(Blob blob);

    /** The blob had a wrong checksum or found no room. */
    void spoiled(Blob blob);
  }

  private final LocalNode self;
  private final Blobs blobs;
  private final Supplier<Listener> listener;
  private final UnaryOperator<Blob> atPeer;
  private final ChunkWindow parentsWindow;
  private final ChunkWindow siblingsWindow;
  private final SiblingSources siblings;
  private final Map<Blob, Transfer> transfers = new LinkedHashMap<>();
  private final Set<Blob> writing = new HashSet<>();

  // The lacking blobs of which some chunk came by a delta, and those for which none may.
  private final Set<Blob> partlyByDelta = new HashSet<>();
  private final Set<Blob> withoutDeltas = new HashSet<>();

  /** How long the last chunk took. A slow link's next file is not asked for twice. */
  private Duration latestWait = Duration.ZERO;

  public BlobFetcher(LocalNode self, Blobs blobs, Supplier<Listener> listener) {
    this(self, blobs, listener, UnaryOperator.identity());
  }

  /** From a peer that has other names for the files. */
  public BlobFetcher(
      LocalNode self, Blobs blobs, Supplier<Listener> listener, UnaryOperator<Blob> atPeer) {
    this.atPeer = atPeer;
    this.self = self;
    this.blobs = blobs;
    this.listener = listener;
    this.parentsWindow = new ChunkWindow(self);
    this.siblingsWindow = new ChunkWindow(self);
    this.siblings = new SiblingSources(self);
  }

  /**
   * Works on the first few of these that are not yet held, and on no others. Call it every tick.
   */
  public void want(Member peer, List<Blob> wanted) {
    want(peer, wanted, List.of(), false, false);
  }

  /** The same, for a copy of the whole index, which gives way to the peer's answers to shoppers. */
  public void wantCopy(Member peer, List<Blob> wanted) {
    want(peer, wanted, List.of(), false, true);
  }

  /**
   * The same, for the outputs of merges in the peer's log, and for further ones that nothing waits
   * for yet. Those come oldest first, and give way to the log.
   */
  public void wantMerged(Member peer, List<Blob> needed, List<Blob> ahead) {
    want(peer, needed, ahead, true, false);
  }

  private void want(
      Member peer, List<Blob> needed, List<Blob> ahead, boolean byDelta, boolean allGiveWay) {
    List<Blob> lacking =
        needed.isEmpty() && ahead.isEmpty()
            ? List.of()
            : Stream.concat(needed.stream(), byUrgency(ahead))
                .filter(blob -> !blobs.holds(blob))
                .distinct()
                .toList();
    partlyByDelta.retainAll(lacking);
    withoutDeltas.retainAll(lacking);
    siblings.review(peer, byDelta ? lacking : List.of());
    for (Transfer transfer : transfers.values()) {
      if (transfer.isFromSibling && self.passed(SILENT_SIBLING, transfer.movedAt)) {
        siblings.avoid(transfer.peer);
      }
    }
    Map<Blob, Member> active = new LinkedHashMap<>();
    Map<Member, Integer> queued = new HashMap<>();
    for (Blob blob : lacking) {
      Member source = needed.contains(blob) ? peer : siblings.sourceOf(blob, peer);
      if (queued.merge(source, 1, Integer::sum) <= AT_ONCE) {
        active.put(blob, source);
      }
    }
    transfers
        .values()
        .removeIf(
            transfer ->
                !transfer.peer.equals(active.get(transfer.blob))
                    || transfer.isFromSibling == transfer.peer.equals(peer));
    for (Map.Entry<Blob, Member> each : active.entrySet()) {
      Blob blob = each.getKey();
      Member source = each.getValue();
      Transfer transfer =
          transfers.computeIfAbsent(blob, _ -> new Transfer(source, !source.equals(peer), blob));
      transfer.isNeeded = needed.contains(blob);
      // A follower's source waits for no copy, so the follower's log is about to.
      boolean isPressing = transfer.isNeeded || lacking.size() >= BACKLOG || self.follows();
      transfer.givesWay = allGiveWay || !isPressing;
      transfer.byDelta = byDelta && !withoutDeltas.contains(blob);
      if (!transfer.givesWay || allGiveWay) {
        blobs.hurry(blob);
      }
      transfer.advance();
    }
  }

  /** Whether the peer has sent nothing of some wanted blob for this long. */
  public boolean isStalledFor(Duration time) {
    return transfers.values().stream()
        .anyMatch(transfer -> !transfer.isFromSibling && self.passed(time, transfer.movedAt));
  }

  public void wantNothing() {
    transfers.clear();
  }

  /** A standby that asks another for a merge's file has found the primary's link full. */
  public void noteAsk(Member from, AskChunk ask) {
    if (ask.byDelta() && self.roster().standbys().containsAll(List.of(from, self.member()))) {
      siblings.noteAskedBySibling();
    }
  }

  public void onChunk(Member from, Chunk chunk) {
    Transfer transfer = transfers.get(chunk.blob());
    if (transfer == null || !transfer.peer.equals(from)) {
      return;
    }
    if (chunk.bytes().length > 0 || chunk.delta() != null) {
      transfer.arrived(chunk);
    } else if (transfer.isFromSibling) {
      transfer.askAgainSoon();
    } else {
      listener.get().missing(chunk.blob());
    }
  }

  /**
   * Small files go before far larger ones. But the oldest always has a turn, or on a full link it
   * would wait until its record came, and then stall the log.
   */
  private Stream<Blob> byUrgency(List<Blob> oldestFirst) {
    List<Blob> lacking = oldestFirst.stream().filter(blob -> !blobs.holds(blob)).toList();
    return Stream.concat(
        lacking.stream().limit(1),
        lacking.stream().skip(1).sorted(Comparator.comparingLong(BlobFetcher::sizeClass)));
  }

  private static Duration doubled(Duration wait) {
    return Duration.ofNanos(
        Math.clamp(2 * wait.toNanos(), FIRST_TIMEOUT.toNanos(), LAST_TIMEOUT.toNanos()));
  }

  private static long sizeClass(Blob blob) {
    return Long.highestOneBit(blob.lengthBytes() / Blobs.CHUNK_BYTES);
  }

  private void follow(Chunk chunk, MergeDelta delta) {
    Blob blob = chunk.blob();
    writing.add(blob);
    partlyByDelta.add(blob);
    self.store()
        .deltas()
        .follow(
            blob,
            chunk.offset(),
            delta,
            chunk.bytes(),
            made -> {
              writing.remove(blob);
              if (made.isEmpty()) {
                giveUpDeltas(blob);
              } else if (transfers.containsKey(blob) && blobs.received(blob) == chunk.offset()) {
                write(blob, made.get());
              }
            });
  }

  /** The next call that wants the blob starts a transfer of whole chunks. */
  private void giveUpDeltas(Blob blob) {
    withoutDeltas.add(blob);
    transfers.remove(blob);
  }

  private void write(Blob blob, byte[] bytes) {

    long before = blobs.received(blob);
    writing.add(blob);
    blobs.write(
        blob,
        bytes,
        () -> {
          writing.remove(blob);
          Transfer transfer = transfers.get(blob);
          if (transfer == null) {
            return;
          }
          if (blobs.holds(blob)) {
            transfers.remove(blob);
            listener.get().fetched();
          } else if (blobs.received(blob) > before) {
            transfer.advance();
          } else if (partlyByDelta.remove(blob)) {
            // The fault may lie in this node's copy of an input, and not with the peer.
            self.store().deltas().forget(blob);
            giveUpDeltas(blob);
          } else if (transfer.isFromSibling) {
            transfers.remove(blob);
            siblings.avoid(transfer.peer);
          } else {
            transfers.remove(blob);
            listener.get().spoiled(blob);
          }
        });
  }

  private final class Transfer {
    private final Member peer;
    private final boolean isFromSibling;
    private final ChunkWindow window;
    private final Blob blob;
    private final NavigableMap<Long, Chunk> early = new TreeMap<>();
    private final Map<Long, Long> firstAskedAt = new HashMap<>();
    private boolean isNeeded;
    private boolean givesWay;
    private boolean byDelta;
    private boolean peerLacksIt;
    private long askedUpTo;
    private long movedAt = self.now();
    private long askedAt = movedAt;
    private long nextAskAt = movedAt - MOST_CREDIT_NANOS;
    private Duration timeout = doubled(latestWait);

    Transfer(Member peer, boolean isFromSibling, Blob blob) {
      this.isFromSibling = isFromSibling;
      this.window = isFromSibling ? siblingsWindow : parentsWindow;
      this.peer = peer;
      this.blob = blob;
    }

    void askAgainSoon() {
      peerLacksIt = true;
      movedAt = self.now();
      askedUpTo = 0;
      firstAskedAt.clear();
    }

    void arrived(Chunk chunk) {
      peerLacksIt = false;
      if (isFromSibling) {
        siblings.noteChunkFrom(peer);
      }
      if (chunk.delta() != null && !byDelta) {
        return;
      }
      Long since = firstAskedAt.remove(chunk.offset());
      if (since != null) {
        latestWait = Duration.ofNanos(self.now() - since);
        if (chunk.bytes().length == Blobs.CHUNK_BYTES) {
          window.arrivedAfter(latestWait.toNanos());
        }
      }
      early.put(chunk.offset(), chunk);
      movedAt = self.now();
      advance();
    }

    void advance() {
      if (writing.contains(blob)) {
        movedAt = self.now();
        return;
      }
      if (blobs.holds(blob)) {
        return;
      }
      long received = blobs.received(blob);
      early.headMap(received).clear();
      Chunk next = early.get(received);
      if (next != null) {
        movedAt = self.now();
      }
      askFrom(received);
      if (next != null) {
        take(next);
      }
    }

    private void askFrom(long received) {
      if (peerLacksIt && !self.passed(SIBLING_POLL, movedAt)) {
        return;
      }
      if (self.passed(timeout, Math.max(askedAt, movedAt))) {
        // Longer each time, so that repeats do not choke a link that is merely slow.
        timeout = doubled(timeout);
        askedAt = self.now();
        askedUpTo = received;
      }
      askedUpTo = Math.max(askedUpTo, received);
      long chunks =
          self.isFarFrom(peer) ? FAR_CHUNKS : givesWay ? window.chunks() : ChunkWindow.MOST_CHUNKS;
      // One that has arrived takes no room on the link, so the next can travel while it is written.
      chunks += early.containsKey(received) ? 1 : 0;
      long limit =
          Math.min(blob.lengthBytes(), received + (peerLacksIt ? 1 : chunks) * Blobs.CHUNK_BYTES);
      nextAskAt = Math.max(nextAskAt, self.now() - MOST_CREDIT_NANOS);
      while (askedUpTo < limit && !(givesWay && nextAskAt > self.now())) {
        nextAskAt += givesWay ? NANOS_PER_CHUNK : 0;
        firstAskedAt.putIfAbsent(askedUpTo, self.now());
        self.send(peer, new AskChunk(atPeer.apply(blob), askedUpTo, byDelta));
        askedUpTo += Blobs.CHUNK_BYTES;
      }
    }

    /**
     * A delta waits while the log has yet to bring its sources. Once the log waits for the blob, it
     * will bring no more.
     */
    private void take(Chunk next) {
      MergeDelta delta = next.delta();
      if (delta == null) {
        early.remove(next.offset());
        write(blob, next.bytes());
      } else if (byDelta && self.store().deltas().canFollow(delta)) {
        early.remove(next.offset());
        follow(next, delta);
      } else if (isNeeded || !byDelta) {
        giveUpDeltas(blob);
      }
    }
  }
}
