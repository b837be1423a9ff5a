package tessera.store.merge;

import java.util.List;
import tessera.index.segment.LiveSegment;
import tessera.index.terms.TermDictionary;
import tessera.store.manifest.Manifest;
import tessera.store.memory.MemoryBudget;
import tessera.store.merge.MergePolicy.Candidate;
import tessera.store.part.StoredPart;
import tessera.store.segment.StoredSegment;

/** Keeps within the budget the part of merges' {@link MergeScratch} that cannot be spilled. */
record MergeMemory(MemoryBudget budget) {
  /** Where each listing goes, and the tables of the largest step. */
  private static final long BYTES_PER_LISTING = 64;

  /** The table of the terms' hashes, which is filled in no order. */
  private static final long BYTES_PER_TERM = 6;

  /** Writes would soon wait for a merge that takes no more than this. */
  private static final long SMALL_BYTES = 16 << 20;

  /** What a merge of these parts needs. */
  static long neededBytes(List<? extends StoredPart> parts) {
    long bytes = 0;
    for (StoredPart part : parts) {
      if (part instanceof StoredSegment stored) {
        LiveSegment live = stored.live();
        bytes += BYTES_PER_LISTING * live.segment().size();
        bytes +=
            BYTES_PER_TERM * TermDictionary.BLOCK_TERMS * live.segment().dictionary().blockCount();
      }
    }
    return bytes;
  }

  /** The most that one merge may read of segments like these, which take so many bytes. */
  long mostInputBytes(List<StoredSegment> all, long allBytes) {
    double share = (double) budget.mergeBytes() / (double) Math.max(1, neededBytes(all));
    long fittingBytes = share >= 1 ? Long.MAX_VALUE : (long) (share * (double) allBytes);
    return Math.min(fittingBytes, MergePolicy.mostInputBytesOf(allBytes));
  }

  /** Whether a merge may start beside these. One that is too large for any company runs alone. */
  boolean admits(List<Candidate> inputs, Manifest state, List<Merge> others) {
    long bytes =
        neededBytes(inputs.stream().flatMap(each -> state.segment(each.id()).stream()).toList());
    long runningBytes =
        others.stream().mapToLong(Merge::neededBytes).filter(each -> each > SMALL_BYTES).sum();
    return bytes <= SMALL_BYTES
        || runningBytes == 0
        || runningBytes + bytes <= budget.mergeBytes() / 2 * 3;
  }
}
