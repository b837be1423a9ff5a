package tessera.store.merge;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.PatchPolicy;
import tessera.store.part.PartId;
import tessera.store.part.StoredPart;
import tessera.store.segment.StoredSegment;
import tessera.store.space.DiskSpace;

/**
 * Chooses what to merge, as a pure function. A part is merged with the smaller ones near its size
 * once they add up to its <em>width</em> in parts like it. So a listing is rewritten once each time
 * that its part grows by the width, and parts at rest are fewer than the width at each such step.
 *
 * <p>A large segment costs a search several times what a small one does, while a step costs about
 * the same to write at any size. So the width narrows as parts grow.
 *
 * @param width that of small parts
 * @param leastWidth that of the largest parts
 * @param mostAtOnce the most parts in one merge. Those that have fallen behind are merged together,
 *     which saves their listings a later rewrite.
 * @param maxDeadShare the share of all bytes that deleted listings may have before a part is
 *     rewritten
 * @param floorBytes smaller parts count as this large
 * @param maxInputBytes the most that one merge of several parts may retire. A part of any size may
 *     be rewritten alone, or its deleted listings would stay on the disk for ever.
 * @param roomBytes the largest output for which the disk has room
 */
record MergePolicy(
    int width,
    double leastWidth,
    int mostAtOnce,
    double maxDeadShare,
    long floorBytes,
    long maxInputBytes,
    long roomBytes) {
  private static final double USUAL_DEAD_SHARE = 0.2;
  private static final double DEAD_SHARE_UNDER_STRAIN = 0.3;

  /** The share of a part that makes its rewrite worth while when writes wait for room. */
  private static final double DEAD_SHARE_WHEN_SHORT = 0.02;

  private static final int MAX_WIDTHS_AT_ONCE = 4;

  private static final double LEAST_WIDTH_FOR_SEARCHES = 2.5;

  /** From this size on the width halves each time that a part grows sixteenfold. */
  private static final double NARROWING_BYTES = 256 << 10;

  /**
   * A part joins the merge of one that is up to this many times as large. A smaller one would only
   * linger for as long as that takes.
   */
  private static final int SPAN = 12;

  /** A merge of parts up to this many times {@link #floorBytes} ends within a moment. */
  private static final int QUICK_FLOORS = 256;

  private static final double LIGHT_STREAM = 0.25;

  private static final int MAX_TIDIED_AT_ONCE = 64;

  /** Even the smallest part is allowed a journal of this many times {@link #floorBytes}. */
  private static final int SPARE_PATCH_FLOORS = 16;

  /**
   * A part, and whether a merge already has it.
   *
   * @param outputBytes what it adds to a merge: its live bytes, and its patches
   * @param excessPatchBytes by how much its journal of patches is larger than its size allows for
   */
  record Candidate(
      PartId id,
      long sizeBytes,
      long liveBytes,
      long outputBytes,
      long excessPatchBytes,
      boolean busy) {
    static Candidate of(StoredPart part, DeletedBytes weights, DiskSpace space, boolean busy) {
      long sizeBytes = part.part().lengthBytes();
      long liveBytes = sizeBytes;
      long excessPatchBytes = 0;
      if (part instanceof StoredSegment segment) {
        LiveSegment live = segment.live();
        liveBytes = weights.liveBytes(segment);
        excessPatchBytes =
            live.journalBytes() - PatchPolicy.journalBytesWorthRewrite(live.segment().size());
      }
      long outputBytes = liveBytes == 0 ? 0 : liveBytes + space.mergedBytesOf(part.journalBytes());
      return new Candidate(part.id(), sizeBytes, liveBytes, outputBytes, excessPatchBytes, busy);
    }

    double deadShare() {
      return 1 - (double) liveBytes / (double) sizeBytes;
    }
  }

  MergePolicy(int width, long floorBytes, long maxInputBytes) {
    this(
        width,
        width,
        MAX_WIDTHS_AT_ONCE * width,
        USUAL_DEAD_SHARE,
        floorBytes,
        maxInputBytes,
        Long.MAX_VALUE);
  }

  /**
   * The most that one merge of segments may retire. Its output is loaded beside its inputs, so in a
   * large index it is kept to a fifth of the whole.
   */
  static long mostInputBytesOf(long indexBytes) {
    return Math.clamp(indexBytes / 5, 6L << 30, 12L << 30);
  }

  MergePolicy withRoom(long sizeBytes) {
    return new MergePolicy(
        width, leastWidth, mostAtOnce, maxDeadShare, floorBytes, maxInputBytes, sizeBytes);
  }

  /**
   * Merges large parts sooner: a listing is written more times, and searches meet fewer parts.
   *
   * @param strain see {@link FlushLoad}. A heavier stream is rewritten fewer times.
   */
  MergePolicy forSearches(double strain) {
    return reshaped(
        width,
        Math.min(width, LEAST_WIDTH_FOR_SEARCHES * strain),
        Math.min(DEAD_SHARE_UNDER_STRAIN, USUAL_DEAD_SHARE * strain));
  }

  /**
   * Merges small parts sooner if the stream is light, as a partition's is. It has as many flushes
   * as a full one, and they cost little to write again.
   *
   * @param share of the usual stream
   */
  MergePolicy forStream(double share, int lightWidth) {
    return share < LIGHT_STREAM && width > lightWidth
        ? reshaped(lightWidth, Math.min(leastWidth, lightWidth), maxDeadShare)
        : this;
  }

  /**
   * Makes far wider merges: a listing is written fewer times, and searches meet more parts. They
   * still narrow, since the inputs of a large one are searched for long after the load has ended.
   */
  MergePolicy forBulkLoad() {
    return reshaped(mostAtOnce, width, maxDeadShare);
  }

  /** The merges that are due, each with its largest part first. No part is in two. */
  List<List<Candidate>> choose(List<Candidate> parts) {
    List<List<Candidate>> merges = new ArrayList<>();
    List<Candidate> free = new ArrayList<>(parts.stream().filter(part -> !part.busy).toList());
    for (Candidate part : free) {
      if (part.liveBytes == 0) {
        merges.add(List.of(part));
      }
    }
    free.removeIf(part -> part.liveBytes == 0);
    // Smallest first, so that a large merge cannot take the room of the others.
    for (List<Candidate> group : due(free, this::fitting).reversed()) {
      List<Candidate> inputs = withStragglers(group, free);
      merges.add(inputs);
      free.removeAll(inputs);
    }
    mostPatched(free)
        .or(() -> mostWasteful(parts, free))
        .ifPresent(part -> merges.add(rewriteOf(part, free)));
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
    return Optional.of(affordable(small)).filter(inputs -> inputs.size() > 1);
  }

  /**
   * For a disk that is short: one merge that frees room, though it is not due.
   *
   * @param isStranded whether a part keeps a whole log file on the disk
   */
  Optional<List<Candidate>> freeRoom(List<Candidate> parts, Predicate<Candidate> isStranded) {
    List<Candidate> free =
        parts.stream().filter(part -> !part.busy && part.outputBytes <= roomBytes).toList();
    List<Candidate> stranded = free.stream().filter(isStranded).limit(MAX_TIDIED_AT_ONCE).toList();
    if (!stranded.isEmpty()) {
      return Optional.of(stranded.subList(0, Math.max(1, affordable(stranded).size())));
    }
    return free.stream()
        .filter(part -> part.deadShare() > DEAD_SHARE_WHEN_SHORT)
        .max(Comparator.comparingDouble(Candidate::deadShare))
        .map(List::of);
  }

  /** How many more parts there are than merges that had kept up would leave. */
  int debt(List<Candidate> parts) {
    return due(parts, UnaryOperator.identity()).stream()
        .mapToInt(inputs -> Math.max(0, inputs.size() - width))
        .sum();
  }

  /** Classes sizes, so that merges of each class can have their own allowance. */
  int tierOf(long liveBytes) {
    int tier = 0;
    for (long rest = liveBytes / floorBytes; rest > 0; rest /= width) {
      tier++;
    }
    return tier;
  }

  private MergePolicy reshaped(int bottomWidth, double topWidth, double deadShare) {
    return new MergePolicy(
        bottomWidth, topWidth, mostAtOnce, deadShare, floorBytes, maxInputBytes, roomBytes);
  }

  /**
   * The groups that are due, largest first.
   *
   * @param limit gives the start of a group that one merge may take
   */
  private List<List<Candidate>> due(List<Candidate> parts, UnaryOperator<List<Candidate>> limit) {
    List<Candidate> sorted = mergeable(parts);
    List<List<Candidate>> groups = new ArrayList<>();
    for (int from = 0; from < sorted.size(); ) {
      List<Candidate> near = nearFirst(sorted.subList(from, sorted.size()));
      List<Candidate> group = isDue(near) ? limit.apply(near) : List.of();
      if (group.size() > 1) {
        groups.add(group);
      }
      from += Math.max(1, group.size());
    }
    return groups;
  }

  /** The parts that are small enough to merge with another, largest first. */
  private List<Candidate> mergeable(List<Candidate> parts) {
    return parts.stream()
        .filter(part -> part.sizeBytes <= maxInputBytes / 2)
        .sorted(Comparator.comparingLong(Candidate::liveBytes).reversed())
        .toList();
  }

  private List<Candidate> nearFirst(List<Candidate> largestFirst) {
    long leastBytes = weight(largestFirst.getFirst()) / SPAN;
    return largestFirst.stream().takeWhile(part -> weight(part) >= leastBytes).toList();
  }

  /** A part that is half as large as the first counts whole, since no two are quite alike. */
  private boolean isDue(List<Candidate> largestFirst) {
    double largestBytes = (double) weight(largestFirst.getFirst());
    double likeLargest = 0;
    for (Candidate part : largestFirst) {
      double share = (double) weight(part) / largestBytes;
      likeLargest += share >= 0.5 ? 1 : share;
    }
    double narrowing = Math.sqrt(Math.sqrt(largestBytes / NARROWING_BYTES));
    return likeLargest >= Math.clamp(width / narrowing, leastWidth, width);
  }

  private long weight(Candidate part) {
    return Math.max(floorBytes, part.liveBytes);
  }

  /** A part that must be rewritten takes along the smaller ones near its size, if they fit. */
  private List<Candidate> rewriteOf(Candidate part, List<Candidate> free) {
    Stream<Candidate> smaller =
        mergeable(free).stream().filter(other -> other.liveBytes < part.liveBytes);
    List<Candidate> inputs = fitting(nearFirst(Stream.concat(Stream.of(part), smaller).toList()));
    return inputs.isEmpty() ? List.of(part) : inputs;
  }

  /**
   * A quick merge takes along all smaller parts. The odd tiny flush in a stream of large ones would
   * otherwise stay until it had a whole width of its like.
   */
  private List<Candidate> withStragglers(List<Candidate> group, List<Candidate> free) {
    long largestBytes = weight(group.getFirst());
    if (largestBytes > QUICK_FLOORS * floorBytes) {
      return group;
    }
    Stream<Candidate> stragglers =
        mergeable(free).stream().filter(part -> weight(part) < largestBytes / SPAN);
    return fitting(Stream.concat(group.stream(), stragglers).toList());
  }

  private List<Candidate> fitting(List<Candidate> wanted) {
    return affordable(wanted.subList(0, Math.min(wanted.size(), mostAtOnce)));
  }

  /** As many of these as one merge may take, which leaves half of the room to other writes. */
  private List<Candidate> affordable(List<Candidate> wanted) {
    int count = 0;
    for (long bytes = 0, outputBytes = 0; count < wanted.size(); count++) {
      bytes += wanted.get(count).sizeBytes;
      outputBytes += wanted.get(count).outputBytes;
      if (bytes > maxInputBytes || outputBytes > roomBytes / 2) {
        break;
      }
    }
    return List.copyOf(wanted.subList(0, count));
  }

  private Optional<Candidate> mostPatched(List<Candidate> free) {
    return free.stream()
        .filter(
            part ->
                part.outputBytes <= roomBytes
                    && part.excessPatchBytes > SPARE_PATCH_FLOORS * floorBytes)
        .max(Comparator.comparingLong(Candidate::excessPatchBytes));
  }

  /** Judged over the whole index: a small part soon sheds its deletes in an ordinary merge. */
  private Optional<Candidate> mostWasteful(List<Candidate> parts, List<Candidate> free) {
    long sizeBytes = parts.stream().mapToLong(Candidate::sizeBytes).sum();
    long deadBytes = free.stream().mapToLong(part -> part.sizeBytes - part.liveBytes).sum();
    if (deadBytes < floorBytes || deadBytes <= maxDeadShare * (double) sizeBytes) {
      return Optional.empty();
    }
    return free.stream()
        .filter(part -> part.outputBytes <= roomBytes && part.deadShare() > maxDeadShare)
        .max(Comparator.comparingLong(part -> part.sizeBytes - part.liveBytes));
  }
}
