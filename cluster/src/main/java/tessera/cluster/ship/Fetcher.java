package tessera.cluster.ship;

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
import java.util.stream.Stream;
import tessera.cluster.env.Message.AskChunk;
import tessera.cluster.env.Message.Chunk;
import tessera.cluster.env.Self;
import tessera.cluster.group.Member;
import tessera.store.Blob;
import tessera.store.Blobs;

/**
 * Pulls blobs from a peer, a few chunks ahead, so that a copy goes at the pace of the slower end. A
 * copy that is interrupted goes on where it stopped, from any peer.
 */
public final class Fetcher {
  private static final int AT_ONCE = 3;

  /** With this many files waiting, copies are falling behind, and can no longer give way. */
  private static final int BACKLOG = 3 * AT_ONCE;

  private static final Duration FIRST_TIMEOUT = Duration.ofMillis(500);

  private static final Duration LAST_TIMEOUT = Duration.ofSeconds(8);

  /** What becomes of the blobs that were wanted. */
  public interface Listener {
    /** A blob is held now. */
    void fetched();

    /** The peer does not have the blob. */
    void missing(Blob blob);

    /** The blob had a wrong checksum or found no room. */
    void spoiled(Blob blob);
  }

  private final Self self;
  private final Blobs blobs;
  private final Supplier<Listener> listener;
  private final Window window;
  private final Map<Blob, Transfer> transfers = new LinkedHashMap<>();
  private final Set<Blob> writing = new HashSet<>();

  /** How long the last chunk took. A slow link's next file is not asked for twice. */
  private Duration latestWait = Duration.ZERO;

  public Fetcher(Self self, Blobs blobs, Supplier<Listener> listener) {
    this.self = self;
    this.blobs = blobs;
    this.listener = listener;
    this.window = new Window(self);
  }

  /**
   * Works on the first few of these that are not yet held, and on no others. Call it every tick.
   */
  public void want(Member peer, List<Blob> wanted) {
    want(peer, wanted, List.of());
  }

  /**
   * The same, with further blobs that nothing waits for yet. Those come oldest first, and give way
   * to the log.
   */
  public void want(Member peer, List<Blob> needed, List<Blob> ahead) {
    List<Blob> lacking =
        Stream.concat(needed.stream(), byUrgency(ahead))
            .filter(blob -> !blobs.holds(blob))
            .distinct()
            .toList();
    List<Blob> active = lacking.subList(0, Math.min(AT_ONCE, lacking.size()));
    transfers
        .values()
        .removeIf(transfer -> !transfer.peer.equals(peer) || !active.contains(transfer.blob));
    for (Blob blob : active) {
      Transfer transfer = transfers.computeIfAbsent(blob, _ -> new Transfer(peer, blob));
      transfer.givesWay = !needed.contains(blob) && lacking.size() < BACKLOG;
      transfer.advance();
    }
  }

  /** Whether the peer has sent nothing of some wanted blob for this long. */
  public boolean isStalledFor(Duration time) {
    return transfers.values().stream().anyMatch(transfer -> self.passed(time, transfer.movedAt));
  }

  public void wantNothing() {
    transfers.clear();
  }

  public void onChunk(Member from, Chunk chunk) {
    Transfer transfer = transfers.get(chunk.blob());
    if (transfer == null || !transfer.peer.equals(from)) {
      return;
    }
    if (chunk.bytes().length == 0) {
      listener.get().missing(chunk.blob());
    } else {
      transfer.arrived(chunk);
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
        lacking.stream().skip(1).sorted(Comparator.comparingLong(Fetcher::sizeClass)));
  }

  private static Duration doubled(Duration wait) {
    return Duration.ofNanos(
        Math.clamp(2 * wait.toNanos(), FIRST_TIMEOUT.toNanos(), LAST_TIMEOUT.toNanos()));
  }

  private static long sizeClass(Blob blob) {
    return Long.highestOneBit(blob.lengthBytes() / FileService.CHUNK_BYTES);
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
          } else if (blobs.received(blob) <= before) {
            transfers.remove(blob);
            listener.get().spoiled(blob);
          } else {
            transfer.advance();
          }
        });
  }

  private final class Transfer {
    private final Member peer;
    private final Blob blob;
    private final NavigableMap<Long, byte[]> early = new TreeMap<>();
    private final Map<Long, Long> firstAskedAt = new HashMap<>();
    private boolean givesWay;
    private long askedUpTo;
    private long movedAt = self.now();
    private long askedAt = movedAt;
    private Duration timeout = doubled(latestWait);

    Transfer(Member peer, Blob blob) {
      this.peer = peer;
      this.blob = blob;
    }

    void arrived(Chunk chunk) {
      Long since = firstAskedAt.remove(chunk.offset());
      if (since != null) {
        latestWait = Duration.ofNanos(self.now() - since);
        if (chunk.bytes().length == FileService.CHUNK_BYTES) {
          window.arrivedAfter(latestWait.toNanos());
        }
      }
      early.put(chunk.offset(), chunk.bytes());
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
      if (self.passed(timeout, Math.max(askedAt, movedAt))) {
        // Longer each time, so that repeats do not choke a link that is merely slow.
        timeout = doubled(timeout);
        askedAt = self.now();
        askedUpTo = received;
      }
      askedUpTo = Math.max(askedUpTo, received);
      long chunks = givesWay ? window.chunks() : Window.MOST_CHUNKS;
      while (askedUpTo
          < Math.min(blob.lengthBytes(), received + chunks * FileService.CHUNK_BYTES)) {
        firstAskedAt.putIfAbsent(askedUpTo, self.now());
        self.send(peer, new AskChunk(blob, askedUpTo));
        askedUpTo += FileService.CHUNK_BYTES;
      }
      byte[] next = early.remove(received);
      if (next != null) {
        write(blob, next);
      }
    }
  }
}
