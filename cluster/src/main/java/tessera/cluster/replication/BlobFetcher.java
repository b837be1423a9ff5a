package tessera.cluster.replication;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import tessera.cluster.env.FileMessage.AskChunk;
import tessera.cluster.env.FileMessage.Chunk;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.Outlook;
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
 *
 * <p>The chunks of one blob travel, are assembled and are written at the same time.
 */
public final class BlobFetcher {
  private static final int AT_ONCE = 3;

  /** So many of an {@link Outlook}'s files come beside those. */
  private static final int FURTHER_AT_ONCE = 2;

  /** Chunks that take longer show a full link, which an outlook's files must not fill further. */
  private static final Duration FULL_LINK = Duration.ofMillis(250);

  /** So many chunks are assembled ahead of the file's end, and written by one job. */
  private static final int RUN_CHUNKS = 8;

  /** How often a delta that nothing waits for looks whether its sources have come. */
  private static final Duration SOURCES_POLL = Duration.ofMillis(5);

  /** With this many files waiting, copies are falling behind, and can no longer give way. */
  private static final int BACKLOG = 3 * AT_ONCE;

  /**
   * A file that gives way comes at 256 MiB a second at most. Flat out it takes over a core from
   * searches, for seconds on end.
   */
  private static final long NANOS_PER_CHUNK = Duration.ofSeconds(1).toNanos() / 512;

  /** A transfer may be looked at only once a tick, and then makes up for this much time. */
  private static final long MOST_CREDIT_NANOS = Duration.ofMillis(30).toNanos();

  /**
   * The chunks of a file that are on their way from a far zone: 120 MB/s at 70 ms. There are twice
   * as many while deltas halve them.
   */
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
    want(peer, wanted, List.of(), Outlook.NONE, false, false);
  }

  /** The same, for a copy of the whole index, which gives way to the peer's answers to shoppers. */
  public void wantCopy(Member peer, List<Blob> wanted) {
    want(peer, wanted, List.of(), Outlook.NONE, false, true);
  }

  /**
   * The same, for the outputs of merges in the peer's log, and for further ones that nothing waits
   * for yet. Those come oldest first, and give way to the log. Beside them it works on the first
   * few of the outlook's files whose sources are here.
   */
  public void wantMerged(Member peer, List<Blob> needed, List<Blob> ahead, Outlook outlook) {
    want(peer, needed, ahead, outlook, true, false);
  }

  private void want(
      Member peer,
      List<Blob> needed,
      List<Blob> ahead,
      Outlook outlook,
      boolean byDelta,
      boolean allGiveWay) {
    List<Blob> lacking =
        needed.isEmpty() && ahead.isEmpty()
            ? List.of()
            : Stream.concat(needed.stream(), byUrgency(ahead))
                .filter(blob -> !blobs.holds(blob))
                .distinct()
                .toList();
    List<Blob> foreseen = outlook.files();
    partlyByDelta.removeIf(blob -> !lacking.contains(blob) && !foreseen.contains(blob));
    withoutDeltas.removeIf(blob -> !lacking.contains(blob) && !foreseen.contains(blob));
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
    Outlook further = outlook.only(blob -> !active.containsKey(blob) && !blobs.holds(blob));
    Map<Blob, Member> sources = new HashMap<>(active);
    further.files().forEach(blob -> sources.put(blob, peer));
    transfers
        .values()
        .removeIf(
            transfer ->
                !transfer.peer.equals(sources.get(transfer.blob))
                    || transfer.isFromSibling == transfer.peer.equals(peer));
    for (Map.Entry<Blob, Member> each : active.entrySet()) {
      Blob blob = each.getKey();
      Member source = each.getValue();
      Transfer transfer =
          transfers.computeIfAbsent(blob, _ -> new Transfer(source, !source.equals(peer), blob));
      transfer.isNeeded = needed.contains(blob);
      transfer.isFurther = false;
      transfer.readableBytes = blob.lengthBytes();
      // A follower's source waits for no copy, so the follower's log is about to.
      boolean isPressing = transfer.isNeeded || lacking.size() >= BACKLOG || self.follows();
      transfer.givesWay = allGiveWay || !isPressing;
      transfer.byDelta = byDelta && !withoutDeltas.contains(blob);
      if (!transfer.givesWay || allGiveWay) {
        blobs.hurry(blob);
      }
      transfer.advance();
    }
    wantFurther(peer, further);
  }

  /** One that waits for its sources leaves its turn to the next, and keeps what it has. */
  private void wantFurther(Member peer, Outlook further) {
    Map<Blob, Long> readableBytes = new LinkedHashMap<>();
    further.logged().forEach(blob -> readableBytes.put(blob, blob.lengthBytes()));
    further.arriving().forEach(each -> readableBytes.put(each.blob(), each.readableBytes()));
    int turns = FURTHER_AT_ONCE;
    for (Map.Entry<Blob, Long> each : readableBytes.entrySet()) {
      Blob blob = each.getKey();
      Transfer transfer = transfers.computeIfAbsent(blob, _ -> new Transfer(peer, false, blob));
      transfer.isNeeded = false;
      transfer.isFurther = true;
      transfer.readableBytes = turns > 0 ? each.getValue() : 0;
      transfer.givesWay = !further.logged().contains(blob) && !self.follows();
      transfer.byDelta = !withoutDeltas.contains(blob);
      if (!transfer.givesWay) {
        blobs.hurry(blob);
      }
      transfer.advance();
      turns -= transfer.lackedSourcesAt.isEmpty() && blobs.received(blob) < each.getValue() ? 1 : 0;
    }
  }

  /** Whether the peer has sent nothing of some wanted blob for this long. */
  public boolean isStalledFor(Duration time) {
    return transfers.values().stream()
        .filter(transfer -> !transfer.isFromSibling && !transfer.isFurther)
        .anyMatch(transfer -> self.passed(time, transfer.movedAt));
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

  /** The next call that wants the blob starts a transfer of whole chunks. */
  private void giveUpDeltas(Blob blob) {
    withoutDeltas.add(blob);
    transfers.remove(blob);
  }

  private void write(Blob blob, List<byte[]> chunks) {
    long before = blobs.received(blob);
    writing.add(blob);
    blobs.write(
        blob,
        chunks,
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
    private final Set<Long> assembling = new HashSet<>();

    /** When it last found that the sources of its next delta are not here. */
    private OptionalLong lackedSourcesAt = OptionalLong.empty();

    /** It asks for no chunk beyond this. */
    private long readableBytes;

    private int latestChunkBytes = Blobs.CHUNK_BYTES;
    private boolean isNeeded;

    /** Whether only an outlook asks for it. */
    private boolean isFurther;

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
      latestChunkBytes = chunk.bytes().length;
      early.putIfAbsent(chunk.offset(), chunk);
      movedAt = self.now();
      advance();
    }

    void advance() {
      if (blobs.holds(blob)) {
        return;
      }
      long received = blobs.received(blob);
      early.headMap(received).clear();
      if (writing.contains(blob) || early.containsKey(received) || received >= readableBytes) {
        movedAt = self.now();
      }
      // One that gives way leaves the link to others while it works.
      if (!givesWay || (!writing.contains(blob) && assembling.isEmpty())) {
        askFrom(received);
      }
      List<Chunk> run = runFrom(received);
      List<byte[]> ready =
          run.stream().takeWhile(chunk -> chunk.delta() == null).map(Chunk::bytes).toList();
      if (!ready.isEmpty() && !writing.contains(blob)) {
        write(blob, ready);
      }
      assemble(run);
    }

    /** The first few of the chunks that have come, up to a gap. */
    private List<Chunk> runFrom(long offset) {
      List<Chunk> run = new ArrayList<>();
      for (Chunk next = early.get(offset);
          next != null && run.size() < RUN_CHUNKS;
          next = early.get(next.offset() + Blobs.CHUNK_BYTES)) {
        run.add(next);
      }
      return run;
    }

    /** How many chunks may be on their way. */
    private long windowChunks(long received) {
      // The first shows whether the sources are here, and the rest would only wait on the heap.
      if (isFurther && received == 0) {
        return 1;
      }
      if (self.isFarFrom(peer)) {
        return latestChunkBytes <= Blobs.CHUNK_BYTES / 2 ? 2 * FAR_CHUNKS : FAR_CHUNKS;
      }
      if (isFurther && latestWait.compareTo(FULL_LINK) > 0) {
        return 1;
      }
      return givesWay ? window.chunks() : ChunkWindow.MOST_CHUNKS;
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
      long chunks = windowChunks(received);
      // One that has arrived takes no room on the link, so the next can travel while it is written.
      chunks += early.containsKey(received) ? 1 : 0;
      long limit =
          Math.min(readableBytes, received + (peerLacksIt ? 1 : chunks) * Blobs.CHUNK_BYTES);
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
    private void assemble(List<Chunk> run) {
      if (!isNeeded
          && byDelta
          && lackedSourcesAt.isPresent()
          && !self.passed(SOURCES_POLL, lackedSourcesAt.getAsLong())) {
        return;
      }
      lackedSourcesAt = OptionalLong.empty();
      for (Chunk chunk : run) {
        MergeDelta delta = chunk.delta();
        if (delta == null || assembling.contains(chunk.offset())) {
          continue;
        }
        if (byDelta && self.store().deltas().canFollow(delta)) {
          follow(chunk, delta);
        } else if (isNeeded || !byDelta) {
          giveUpDeltas(blob);
          return;
        } else {
          lackedSourcesAt = OptionalLong.of(self.now());
          return;
        }
      }
    }

    private void follow(Chunk chunk, MergeDelta delta) {
      long offset = chunk.offset();
      assembling.add(offset);
      partlyByDelta.add(blob);
      self.store()
          .deltas()
          .follow(
              blob,
              offset,
              delta,
              chunk.bytes(),
              made -> {
                assembling.remove(offset);
                if (!equals(transfers.get(blob))) {
                  return;
                }
                if (made.isEmpty()) {
                  giveUpDeltas(blob);
                } else {
                  early.put(offset, new Chunk(blob, offset, made.get(), null));
                  advance();
                }
              });
    }
  }
}
