package tessera.store.write.version;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.listing.FieldVersions;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.SegmentAccess;
import tessera.store.config.VersionFloor;
import tessera.store.context.StoreContext;
import tessera.store.env.DiskFullException;
import tessera.store.env.Loop.Lane;
import tessera.store.log.Edit;
import tessera.store.manifest.LogTail;
import tessera.store.manifest.Manifest;
import tessera.store.manifest.VersionRetention;
import tessera.store.part.PartId;
import tessera.store.segment.StoredSegment;
import tessera.store.write.DeleteCollector;

/**
 * Removes the rows that are {@linkplain VersionRetention forgotten}, so that merges free their
 * room. A job finds them, and a commit with no batch removes them, which a full disk allows.
 *
 * <p>Rows lie in the order of their deletes, which is only roughly that of their versions. So it
 * notes a sample of the versions in each block of rows, and reads a block again when the floor
 * passes the least.
 */
public final class VersionSweeper {
  private static final int BLOCK_ROWS = 4096;

  /** A removal takes about a byte of the log, so this bounds a record. */
  private static final int MOST_ROWS_AT_ONCE = 16 * BLOCK_ROWS;

  private static final int SAMPLED_ROWS_PER_PART = 128;

  /** It lies below every floor, so its block is due. */
  private static final VersionSample UNREAD = VersionSample.of(LongStream.of(Long.MIN_VALUE));

  private record Block(StoredSegment part, int index) {
    int from() {
      return index * BLOCK_ROWS;
    }

    int to() {
      return Math.min(from() + BLOCK_ROWS, part.live().segment().size());
    }
  }

  /** Absent listings come first in a part, so the block that {@code isLast} ends them. */
  private record Scan(
      PartId part, int block, int[] forgotten, VersionSample remembered, boolean isLast) {}

  private record Findings(List<Scan> scans, Map<PartId, long[]> surveys) {}

  private final StoreContext context;
  private final LogTail tail;
  private final Runnable onReady;
  private final Map<PartId, VersionSample[]> samples = new HashMap<>();

  /** The versions of evenly spaced rows of each part, whether or not their listings exist. */
  private final Map<PartId, long[]> surveys = new HashMap<>();

  private List<Scan> unlogged = List.of();
  private boolean scanning;

  /** Whether the last job had to leave blocks that are due. */
  private boolean hasMore;

  /** {@code onReady} runs when rows have come to wait for {@link #logReady}. */
  public VersionSweeper(StoreContext context, LogTail tail, Runnable onReady) {
    this.context = context;
    this.tail = tail;
    this.onReady = onReady;
  }

  /** Starts to read the blocks that may hold forgotten rows. */
  public void plan() {
    Manifest state = tail.committed();
    if (scanning
        || !unlogged.isEmpty()
        || (state.config().limits().floor().equals(VersionFloor.INITIAL)
            && state.deletesKeptFromMillis() == 0)) {
      return;
    }
    samples.keySet().retainAll(state.versions().stream().map(StoredSegment::id).collect(toSet()));
    surveys.keySet().retainAll(samples.keySet());
    List<Block> due = dueBlocks(state);
    if (due.isEmpty()) {
      return;
    }
    scanning = true;
    context
        .jobs()
        .run(
            Lane.MERGE,
            due.stream().map(block -> block.part.extent().file()).distinct().toList(),
            () -> read(due, state),
            found -> {
              scanning = false;
              unlogged = found.scans;
              surveys.putAll(found.surveys);
              onReady.run();
            },
            failure -> {
              scanning = false;
              context.absorb(failure);
            });
  }

  /** Call it between flushes, which may remove the same rows. */
  public void logReady(long servedMillis) {
    if (unlogged.isEmpty() || !tail.isSound() || tail.isFull()) {
      return;
    }
    Manifest staged = tail.staged();
    List<Edit.Removal> removals = removalsIn(staged.versions());
    try {
      if (!removals.isEmpty()) {
        tail.append(withoutBatch(staged, servedMillis, removals), List.of());
      }
    } catch (DiskFullException evenWithBallast) {
      return;
    }
    for (Scan scan : unlogged) {
      VersionSample[] known = Objects.requireNonNull(samples.get(scan.part));
      known[scan.block] = scan.remembered;
      if (scan.isLast) {
        Arrays.fill(known, scan.block + 1, known.length, VersionSample.EMPTY);
      }
    }
    unlogged = List.of();
    if (hasMore) {
      plan();
    }
  }

  /** A commit that takes no seq. Like any other, it drops the keys that have lasted their time. */
  public static Edit.Commit withoutBatch(
      Manifest base, long servedMillis, List<Edit.Removal> removals) {
    return new Edit.Commit(
        base.seq() + 1, base.seq(), servedMillis, List.of(), Optional.empty(), removals, List.of());
  }

  /** Absent listings' newest versions, in the blocks that it has read and this floor leaves. */
  Stream<VersionSample> rememberedFrom(long floor) {
    return samples.values().stream()
        .flatMap(Arrays::stream)
        .filter(sample -> sample.least() >= floor);
  }

  /**
   * Whether versions in this range are known to be many, or to outnumber any lower ones. Higher
   * ones, such as those of deletes for all time, count for nothing.
   */
  boolean isUsual(long least, long most) {
    double margin = 0;
    double leastRows = 0;
    for (StoredSegment part : tail.committed().versions()) {
      long[] survey = surveys.getOrDefault(part.id(), new long[] {Long.MIN_VALUE});
      long lower = LongStream.of(survey).filter(each -> each < least).count();
      long hits = LongStream.of(survey).filter(each -> each >= least && each <= most).count();
      double rowsPerHit = (double) part.live().liveCount() / Math.max(1, survey.length);
      margin += (double) (hits - lower) * rowsPerHit;
      // A single hit may be the only such row.
      leastRows += hits == 0 ? 0 : Math.min(1, rowsPerHit) + (double) (hits - 1) * rowsPerHit;
    }
    return margin > 0 || leastRows >= VersionFloor.MANY_VERSIONS || (margin == 0 && leastRows == 0);
  }

  private List<Block> dueBlocks(Manifest state) {
    long floor = VersionRetention.of(state).floor();
    List<Block> due = new ArrayList<>();
    int rows = 0;
    for (StoredSegment part : state.versions()) {
      VersionSample[] known = samples.computeIfAbsent(part.id(), _ -> unread(part));
      for (int index = 0; index < known.length && rows < MOST_ROWS_AT_ONCE; index++) {
        if (known[index].least() < floor) {
          due.add(new Block(part, index));
          rows += due.getLast().to() - due.getLast().from();
        }
      }
    }
    hasMore = rows >= MOST_ROWS_AT_ONCE;
    return due;
  }

  private static VersionSample[] unread(StoredSegment part) {
    VersionSample[] blocks =
        new VersionSample[Math.ceilDiv(part.live().segment().size(), BLOCK_ROWS)];
    Arrays.fill(blocks, UNREAD);
    return blocks;
  }

  /** A part that was merged meanwhile is passed over. Its output is unread. */
  private List<Edit.Removal> removalsIn(List<StoredSegment> parts) {
    DeleteCollector removals = new DeleteCollector(parts);
    List<PartId> ids = parts.stream().map(StoredSegment::id).toList();
    for (Scan scan : unlogged) {
      int index = ids.indexOf(scan.part);
      if (index >= 0) {
        IntStream.of(scan.forgotten)
            .filter(parts.get(index).live()::isLive)
            .forEach(position -> removals.add(index, position));
      }
    }
    return removals.edits().toList();
  }

  private static Findings read(List<Block> due, Manifest state) {
    Map<PartId, long[]> surveys = new HashMap<>();
    for (Block block : due) {
      surveys.computeIfAbsent(
          block.part.id(),
          _ ->
              SegmentAccess.of(List.of(block.part.live()), read -> survey(read.getFirst(), state)));
    }
    return new Findings(due.stream().map(block -> scan(block, state)).toList(), surveys);
  }

  private static long[] survey(LiveSegment rows, Manifest state) {
    int step = Math.ceilDiv(rows.liveCount(), SAMPLED_ROWS_PER_PART);
    LongStream.Builder versions = LongStream.builder();
    BytesRefBuilder row = new BytesRefBuilder();
    for (int at = 0, live = 0; at < rows.segment().size(); at++) {
      if (rows.isLive(at) && live++ % step == step / 2) {
        rows.segment().stored(at, row);
        versions.add(FieldVersions.decode(row.get(), state.schema()).newest());
      }
    }
    return versions.build().toArray();
  }

  private static Scan scan(Block block, Manifest state) {
    return SegmentAccess.of(
        List.of(block.part.live()), read -> scan(block, read.getFirst(), state));
  }

  private static Scan scan(Block block, LiveSegment rows, Manifest state) {
    VersionRetention retention = VersionRetention.of(state);
    IntStream.Builder forgotten = IntStream.builder();
    LongStream.Builder remembered = LongStream.builder();
    BytesRefBuilder row = new BytesRefBuilder();
    int at = block.from();
    for (; at < block.to() && rows.segment().rank(at) != VersionTable.NOT_DELETED; at++) {
      if (rows.isLive(at)) {
        rows.segment().stored(at, row);
        FieldVersions versions = FieldVersions.decode(row.get(), state.schema());
        if (retention.forgets(rows.segment().rank(at), versions)) {
          forgotten.add(at);
        } else {
          remembered.accept(versions.newest());
        }
      }
    }
    return new Scan(
        block.part.id(),
        block.index,
        forgotten.build().toArray(),
        VersionSample.of(remembered.build()),
        at < block.to());
  }
}
