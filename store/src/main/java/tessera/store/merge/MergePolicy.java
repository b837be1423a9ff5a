package tessera.store.merge;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import tessera.index.segment.LiveSegment;
import tessera.store.part.PartId;
import tessera.store.part.Stored;
import tessera.store.part.StoredSegment;

/**
 * Chooses what to merge, as a pure function. Parts fall into tiers by their live bytes, each {@code
 * width} times the one before, and a tier is merged when it has {@code width} parts. So a listing
 * is rewritten about once for each tier, and a tier holds fewer than {@code width} parts at rest.
 *
 * @param dueAt how many parts make a tier due: {@code width}, or more {@linkplain #forBulkLoad in a
 *     bulk load}
 * @param floorBytes parts under this size are all in the lowest tier
 * @param maxInputBytes the most that one merge of several parts may retire. A part of any size may
 *     be rewritten alone, or its deleted listings would stay on the disk for ever.
 * @param roomBytes the largest output for which the disk has room
 */
record MergePolicy(int width, int dueAt, long floorBytes, long maxInputBytes, long roomBytes) {
  /** The share of all bytes that may belong to deleted listings before a part is rewritten. */
  private static final double MAX_DEAD_SHARE = 0.15;

  /** The share of a part that makes its rewrite worth while when writes wait for room. */
  private static final double DEAD_SHARE_WHEN_SHORT = 0.02;

  /** A tier that has fallen behind is merged whole, which saves its listings a later rewrite. */
  private static final int MAX_WIDTHS_AT_ONCE = 4;

  private static final int MAX_TIDIED_AT_ONCE = 64;

  /** Even the smallest part is allowed a journal of this many times the lowest tier's size. */
  private static final int SPARE_PATCH_FLOORS = 16;

  /**
   * A part, and whether a merge already has it.
   *
   * @param excessPatchBytes by how much its journal of patches is larger than its size allows for
   */
  record Candidate(PartId id, long sizeBytes, long liveBytes, long excessPatchBytes, boolean busy) {
    /** A journal of about two patches a listing is worth a rewrite of its segment. */
    private static final long PATCH_BYTES_PER_LISTING = 128;

    static Candidate of(Stored part, boolean busy) {
      long sizeBytes = part.part().lengthBytes();
      long liveBytes = sizeBytes;
      long excessPatchBytes = 0;
      if (part instanceof StoredSegment segment) {
        LiveSegment live = segment.live();
        liveBytes = Math.ceilDiv(sizeBytes * live.liveCount(), live.segment().size());
        excessPatchBytes = live.journalBytes() - PATCH_BYTES_PER_LISTING * live.segment().size();
      }
      return new Candidate(part.id(), sizeBytes, liveBytes, excessPatchBytes, busy);
    }

    double deadShare() {
      return 1 - (double) liveBytes / (double) sizeBytes;
    }
  }

  MergePolicy(int width, long floorBytes, long maxInputBytes) {
    this(width, width, floorBytes, maxInputBytes, Long.MAX_VALUE);
  }

  MergePolicy withRoom(long sizeBytes) {
    return new MergePolicy(width, dueAt, floorBytes, maxInputBytes, sizeBytes);
  }

  /**
   * Makes only the widest merges: a listing is written fewer times, and searches meet more parts.
   */
  MergePolicy forBulkLoad() {
    return new MergePolicy(width, MAX_WIDTHS_AT_ONCE * width, floorBytes, maxInputBytes, roomBytes);
  }

  /** The merges that are due, smallest first. No part is in two. */
  List<List<Candidate>> choose(List<Candidate> parts) {
    List<List<Candidate>> merges = new ArrayList<>();
    List<Candidate> free = new ArrayList<>(parts.stream().filter(part -> !part.busy).toList());
    for (Candidate part : free) {
      if (part.liveBytes == 0) {
        merges.add(List.of(part));
      }
    }
    free.removeIf(part -> part.liveBytes == 0);
    for (List<Candidate> tier : tiers(free).values()) {
      for (int from = 0; tier.size() - from >= dueAt; ) {
        int to = Math.min(tier.size(), from + MAX_WIDTHS_AT_ONCE * width);
        List<Candidate> inputs = fitting(tier.subList(from, to));
        if (inputs.size() < 2) {
          break;
        }
        merges.add(inputs);
        free.removeAll(inputs);
        from += inputs.size();
      }
    }
    mostPatched(free)
        .or(() -> mostWasteful(parts, free))
        .ifPresent(part -> merges.add(List.of(part)));
    return merges;
  }

  /** For an idle store: one merge of the small parts, if there are several. */
  Optional<List<Candidate>> tidy(List<Candidate> parts, Predicate<Candidate> isSmall) {
    List<Candidate> small =
        parts.stream()
            .filter(isSmall.and(part -> !part.busy))
            .sorted(Comparator.comparingLong(Candidate::sizeBytes))
            .limit(MAX_TIDIED_AT_ONCE)
            .toList();
    return Optional.of(fitting(small)).filter(inputs -> inputs.size() > 1);
  }

  /**
   * For a disk that is short: one merge that frees room, though it is not due.
   *
   * @param isStranded whether a part keeps a whole log file on the disk
   */
  Optional<List<Candidate>> freeRoom(List<Candidate> parts, Predicate<Candidate> isStranded) {
    List<Candidate> free =
        parts.stream().filter(part -> !part.busy && part.liveBytes <= roomBytes).toList();
    List<Candidate> stranded = free.stream().filter(isStranded).limit(MAX_TIDIED_AT_ONCE).toList();
    if (!stranded.isEmpty()) {
      return Optional.of(stranded.subList(0, Math.max(1, fitting(stranded).size())));
    }
    return free.stream()
        .filter(part -> part.deadShare() > DEAD_SHARE_WHEN_SHORT)
        .max(Comparator.comparingDouble(Candidate::deadShare))
        .map(List::of);
  }

  /** How many more parts there are than merges that had kept up would leave. */
  int debt(List<Candidate> parts) {
    return tiers(parts).values().stream().mapToInt(tier -> Math.max(0, tier.size() - dueAt)).sum();
  }

  int tierOf(long liveBytes) {
    int tier = 0;
    for (long rest = liveBytes / floorBytes; rest > 0; rest /= width) {
      tier++;
    }
    return tier;
  }

  /** The parts that are small enough to merge with another, smallest first in each tier. */
  private Map<Integer, List<Candidate>> tiers(List<Candidate> parts) {
    Map<Integer, List<Candidate>> tiers = new TreeMap<>();
    parts.stream()
        .filter(part -> part.sizeBytes <= maxInputBytes / 2)
        .sorted(Comparator.comparingLong(Candidate::liveBytes))
        .forEach(
            part ->
                tiers.computeIfAbsent(tierOf(part.liveBytes), _ -> new ArrayList<>()).add(part));
    return tiers;
  }

  /** As many of these as one merge may take, which leaves half of the room to other writes. */
  private List<Candidate> fitting(List<Candidate> wanted) {
    int count = 0;
    for (long bytes = 0, liveBytes = 0; count < wanted.size(); count++) {
      bytes += wanted.get(count).sizeBytes;
      liveBytes += wanted.get(count).liveBytes;
      if (bytes > maxInputBytes || liveBytes > roomBytes / 2) {
        break;
      }
    }
    return List.copyOf(wanted.subList(0, count));
  }

  private Optional<Candidate> mostPatched(List<Candidate> free) {
    return free.stream()
        .filter(
            part ->
                part.liveBytes <= roomBytes
                    && part.excessPatchBytes > SPARE_PATCH_FLOORS * floorBytes)
        .max(Comparator.comparingLong(Candidate::excessPatchBytes));
  }

  /** Judged over the whole index: a small part soon sheds its deletes in its tier's merge. */
  private Optional<Candidate> mostWasteful(List<Candidate> parts, List<Candidate> free) {
    long sizeBytes = parts.stream().mapToLong(Candidate::sizeBytes).sum();
    long deadBytes = free.stream().mapToLong(part -> part.sizeBytes - part.liveBytes).sum();
    if (deadBytes < floorBytes || deadBytes <= MAX_DEAD_SHARE * (double) sizeBytes) {
      return Optional.empty();
    }
    return free.stream()
        .filter(part -> part.liveBytes <= roomBytes && part.deadShare() > MAX_DEAD_SHARE)
        .max(Comparator.comparingLong(part -> part.sizeBytes - part.liveBytes));
  }
}
