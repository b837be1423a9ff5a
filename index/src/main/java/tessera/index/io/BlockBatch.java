package tessera.index.io;

import java.util.ArrayList;
import java.util.List;

/**
 * Cached blocks that are about to be required, in any segments. The disk is given those that are
 * absent together, as {@link PrefetchBatch} does for cache lines: each wait costs far more than
 * each block. One thread uses it, during its visits.
 */
public final class BlockBatch {
  private record Range(BlockCache.Copy copy, int first, int last) {}

  private record Claim(BlockCache.Copy copy, List<Blocks.Run> runs) {}

  private final List<Range> wanted = new ArrayList<>();

  /** It does nothing unless the bytes are read through the cache. */
  public void add(CheckedBytes bytes, long offset, long length) {
    BlockCache.Copy copy = bytes.visited();
    if (copy != null) {
      add(copy, Blocks.at(offset), Blocks.at(offset + length - 1));
    }
  }

  void add(BlockCache.Copy copy, int first, int last) {
    if (copy.lacksAny(first, last)) {
      wanted.add(new Range(copy, first, last));
    }
  }

  /** Waits for the blocks that no other thread is already reading, and forgets them all. */
  public void fetch() {
    if (wanted.isEmpty()) {
      return;
    }
    List<Claim> claims = new ArrayList<>();
    wanted.forEach(
        each -> claims.add(new Claim(each.copy, each.copy.claim(each.first, each.last))));
    wanted.clear();
    int filled = 0;
    try {
      List<DiskRead> reads = new ArrayList<>();
      claims.forEach(claim -> claim.copy.start(claim.runs, reads));
      DiskRead.all(reads);
      for (; filled < claims.size(); filled++) {
        claims.get(filled).copy.finish(claims.get(filled).runs);
      }
    } finally {
      claims.subList(filled, claims.size()).forEach(claim -> claim.copy.abandon(claim.runs));
    }
    int count =
        claims.stream().flatMap(claim -> claim.runs.stream()).mapToInt(Blocks.Run::count).sum();
    claims.getFirst().copy.makeRoomAfter(count);
  }

  /** Forgets them, since a later visit has no right to them. */
  void clear() {
    wanted.clear();
  }
}
