package tessera.store.write.flush;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tessera.index.Refusal;
import tessera.index.listing.Listing;
import tessera.index.listing.Operation;
import tessera.index.memory.HeapBudget;
import tessera.index.memory.HeapPool;
import tessera.store.keys.IdempotencyKey;
import tessera.store.keys.KeyRunWriter;
import tessera.store.keys.Receipt;
import tessera.store.log.Edit;
import tessera.store.manifest.Manifest;
import tessera.store.part.Part;
import tessera.store.part.PartId;
import tessera.store.round.Verdict.Accepted;
import tessera.store.round.Verdict.LineId;
import tessera.store.write.Batch;
import tessera.store.write.DependentOperation;
import tessera.store.write.DiskState;
import tessera.store.write.ListingId;
import tessera.store.write.WorkLimit;
import tessera.store.write.version.VersionTable;
import tessera.store.write.version.Versioning;

/**
 * Turns batches into one commit on top of a manifest. Several jobs look up their ids and keys, one
 * resolves them, and several make the commit. It changes nothing outside itself.
 */
public final class Flush {
  /** Short patches can rewrite long listings, so a body's size does not bound its record's. */
  public static final long MAX_BATCH_RESULT_BYTES = HeapBudget.OF_THIS_JVM.changedListingBytes();

  /** No further batch joins a flush that has this much to index. */
  private static final long FULL_BYTES = 16 << 20;

  /**
   * Building is most of a flush. Beyond this many bytes of listings, some 7 ms of it, it is split.
   */
  private static final long SPLIT_BYTES = 384 << 10;

  /** The most bytes of listings for one of its segments, unless there would be too many. */
  private static final long SEGMENT_BYTES = 2 << 20;

  private static final int USUAL_BUILDERS = 4;
  private static final int LINES_PER_LOOK_UP = 256;
  private static final int KEYS_PER_LOOK_UP = 512;
  public static final int MAX_JOBS = 8;

  /** What became of a batch. */
  public sealed interface Verdict {
    /** It is in this commit, unless it was withheld. */
    record Applied(Receipt receipt, Accepted lines) implements Verdict {}

    /** Its key, perhaps with a refusal, is in this commit or an earlier one. */
    record Remembered(Receipt receipt) implements Verdict {}

    /** It has a {@code line} if one of them was being applied. */
    record Refused(Refusal refusal, OptionalInt line) implements Verdict {}
  }

  /** What one job found in the base: a share of the lines' versions, or of the keys' receipts. */
  record Found(Map<ListingId, VersionTable.Found> versions, Map<IdempotencyKey, Receipt> receipts) {
    /** Of a job that has given its results to {@link ListingChanges}. */
    static final Found NOTHING = new Found(Map.of(), Map.of());
  }

  /** What one job made for the commit. */
  sealed interface Made {}

  /** An inline part, with its bytes. */
  private record Built(Part part, byte[] bytes) implements Made {
    Built(PartId id, byte[] bytes) {
      this(Part.inline(id, bytes), bytes);
    }
  }

  /** What changes in the base's parts. */
  private record Amendments(List<Edit.Removal> removals, List<Edit.Patching> patchings)
      implements Made {}

  private final Manifest base;
  private final List<Batch> batches;
  private final IntPredicate isWithheld;
  private final Versioning versioning;
  private final FlushMemory memory;
  private final List<Batch.Line> lines = new ArrayList<>();
  private final ListingChanges listings;
  private final SortedMap<IdempotencyKey, Receipt> receipts = new TreeMap<>();
  private final Map<IdempotencyKey, Receipt> receiptsInBase = new HashMap<>();
  private final List<Verdict> verdicts = new ArrayList<>();
  private List<ListingChange> live = List.of();
  private long seq;
  private long effortSpent;

  /** A batch that {@code isWithheld}, by its index, is judged but changes nothing. */
  Flush(
      Manifest base,
      List<Batch> batches,
      IntPredicate isWithheld,
      HeapPool.Account heap,
      DiskState disk) {
    this.memory = new FlushMemory(heap);
    this.isWithheld = isWithheld;
    this.versioning = new Versioning(base, disk);
    this.base = base;
    this.batches = batches;
    this.seq = base.seq();
    batches.forEach(batch -> lines.addAll(batch.lines));
    listings = new ListingChanges(base, lines, idHashes(), memory);
  }

  /** Whether its look-ups are too short to be worth waking a thread for each. */
  boolean isSmall() {
    return lines.size() <= 2 * LINES_PER_LOOK_UP;
  }

  /** The jobs that find where each line's id is live and which keys are known. They may overlap. */
  List<Callable<Found>> lookUps() {
    List<Callable<Found>> jobs = new ArrayList<>();
    int count =
        isSmall()
            ? Math.min(1, lines.size())
            : Math.min(MAX_JOBS, lines.size() / LINES_PER_LOOK_UP);
    for (int i = 0; i < count; i++) {
      int share = i;
      jobs.add(
          () -> {
            listings.lookUp(share, count);
            return Found.NOTHING;
          });
    }
    if (!base.versions().isEmpty()) {
      for (List<Batch.Line> share : shares(lines, count)) {
        jobs.add(() -> new Found(versioning.lookUp(share), Map.of()));
      }
    }
    for (List<Batch> share : shares(batches, Math.ceilDiv(batches.size(), KEYS_PER_LOOK_UP))) {
      jobs.add(() -> new Found(Map.of(), Receipts.lookUp(share, base)));
    }
    return jobs;
  }

  /**
   * Applies batches in order until it is full. Each that it takes gets a verdict.
   *
   * @param found what {@link #lookUps} made, in their order
   */
  Flush resolve(List<Found> found) {
    return listings.whileReading(() -> applyBatches(found));
  }

  private Flush applyBatches(List<Found> found) {
    found.forEach(share -> receiptsInBase.putAll(share.receipts));
    versioning.begin(found.stream().map(Found::versions));
    for (int i = 0, from = 0; i < batches.size() && !isFull(); i++) {
      Batch batch = batches.get(i);
      verdicts.add(judge(batch, from, !isWithheld.test(i) && !batch.isDryRun()));
      from += batch.lines.size();
    }
    live = listings.toIndex();
    return this;
  }

  private int[] idHashes() {
    IntBuffer all = IntBuffer.allocate(lines.size());
    batches.forEach(batch -> all.put(batch.idHashes));
    return all.array();
  }

  private boolean isFull() {
    return listings.sizeBytes() + versioning.sizeBytes() >= FULL_BYTES
        || listings.isFull()
        || effortSpent > WorkLimit.LIMIT / 4;
  }

  public List<Verdict> verdicts() {
    return verdicts;
  }

  /** Whether any batch took a seq, or has a refusal to be remembered. */
  public boolean hasCommit() {
    return takesSeq() || !receipts.isEmpty();
  }

  /** If not, its commit leaves the snapshot as it is. */
  private boolean takesSeq() {
    return seq > base.seq();
  }

  /** The jobs that make its commit, which may overlap. */
  List<Callable<Made>> builds(
      Function<PartId.Kind, PartId> newId, long servedMillis, boolean notesIds) {
    List<Callable<Made>> builds = new ArrayList<>();
    for (List<ListingChange> share : shares(live, segmentCount())) {
      PartId id = newId.apply(PartId.Kind.SEGMENT);
      builds.add(() -> new Built(id, listings.build(share)));
    }
    if (versioning.hasRows()) {
      PartId id = newId.apply(PartId.Kind.VERSIONS);
      builds.add(() -> new Built(id, versioning.build()));
    }
    if (notesIds) {
      PartId id = newId.apply(PartId.Kind.IDS);
      builds.add(() -> new Built(id, listings.buildIdRun()));
    }
    if (!receipts.isEmpty()) {
      PartId id = newId.apply(PartId.Kind.KEYS);
      builds.add(() -> new Built(id, KeyRunWriter.build(receipts, servedMillis)));
    }
    builds.add(this::amendments);
    return builds;
  }

  /** The commit, given what {@link #builds} made, in their order. */
  Edit.Commit commit(List<Made> made, long servedMillis) {
    List<Part> parts = built(made).map(Built::part).toList();
    Optional<Part> keys = receipts.isEmpty() ? Optional.empty() : Optional.of(parts.getLast());
    List<Part> segments = keys.isEmpty() ? parts : parts.subList(0, parts.size() - 1);
    Amendments amended = (Amendments) made.getLast();
    return new Edit.Commit(
        base.seq() + 1, seq, servedMillis, segments, keys, amended.removals, amended.patchings);
  }

  /** The bytes of that commit's parts. */
  static List<byte[]> payload(List<Made> made) {
    return built(made).map(Built::bytes).toList();
  }

  private static Stream<Built> built(List<Made> made) {
    return made.stream().filter(Built.class::isInstance).map(Built.class::cast);
  }

  private Amendments amendments() {
    if (!takesSeq()) {
      return new Amendments(List.of(), List.of());
    }
    return new Amendments(
        Stream.concat(listings.removals().edits(), versioning.removals(base.versions()).edits())
            .toList(),
        listings.patchings());
  }

  /**
   * The next flush waits for the builders, so a large one has several. Beyond those, fewer segments
   * to merge save more time than more threads would.
   */
  private int segmentCount() {
    long sizeBytes = listings.sizeBytes();
    long forSpeed =
        sizeBytes <= SPLIT_BYTES ? 1 : Math.clamp(sizeBytes / SPLIT_BYTES, 2, USUAL_BUILDERS);
    return (int) Math.max(forSpeed, Math.ceilDiv(sizeBytes, SEGMENT_BYTES));
  }

  /** So many even shares, unless that is too many. */
  static <T> List<List<T>> shares(List<T> all, int wanted) {
    int count = Math.min(wanted, Math.min(MAX_JOBS, all.size()));
    return IntStream.range(0, count)
        .mapToObj(i -> all.subList(all.size() * i / count, all.size() * (i + 1) / count))
        .toList();
  }

  private Verdict judge(Batch batch, int firstLine, boolean applies) {
    IdempotencyKey key = batch.key;
    if (key != null) {
      Receipt first = receipts.getOrDefault(key, receiptsInBase.get(key));
      if (first != null) {
        return new Verdict.Remembered(first);
      }
    }
    if (batch.refusal != null) {
      return refuse(batch, batch.refusal, OptionalInt.empty());
    }
    Draft draft;
    try {
      draft = new Draft(batch);
    } catch (Refusal refusal) {
      return refuse(batch, refusal, OptionalInt.empty());
    }
    int done = 0;
    try {
      for (; done < batch.lines.size(); done++) {
        draft.apply(firstLine + done);
      }
      if (applies) {
        draft.changes.accept();
      } else {
        draft.changes.requireAcceptable();
      }
    } catch (Refusal refusal) {
      return refuse(
          batch,
          refusal,
          batch.lines.stream().skip(done).mapToInt(line -> line.operation().line()).findFirst());
    } finally {
      effortSpent += draft.work.spent();
    }
    Receipt receipt =
        new Receipt(
                batch.digest,
                seq + 1,
                idsOf(draft.missing),
                draft.hasVersions ? idsOf(draft.stale) : null)
            .rejecting(batch.rejected);
    if (applies) {
      draft.versions.accept();
      seq++;
      if (key != null) {
        receipts.put(key, receipt);
      }
    }
    return new Verdict.Applied(
        receipt, new Accepted(draft.missing, draft.stale, draft.hasVersions));
  }

  private static List<String> idsOf(List<LineId> listed) {
    return listed.isEmpty() ? List.of() : listed.stream().map(LineId::id).toList();
  }

  private Verdict refuse(Batch batch, Refusal refusal, OptionalInt line) {
    if (batch.key == null || refusal.code().retryable()) {
      return new Verdict.Refused(refusal, line);
    }
    Receipt receipt = Receipt.of(batch.digest, refusal);
    receipts.put(batch.key, receipt);
    return new Verdict.Remembered(receipt);
  }

  /** One batch as it is applied: its pending changes, and what its answer will list. */
  private final class Draft {
    final WorkLimit work = new WorkLimit();
    final ListingChanges.Pending changes = listings.new Pending(work);
    final List<LineId> missing = new ArrayList<>();
    final List<LineId> stale = new ArrayList<>();
    final Versioning.Pending versions;
    boolean hasVersions;

    Draft(Batch batch) {
      versions = versioning.new Pending(versioning.filtersFor(batch));
      versions.keepFilters();
    }

    void apply(int index) {
      Batch.Line line = lines.get(index);
      if (line.restoresFilter()) {
        hasVersions = true;
        return;
      }
      ListingChange now = changes.find(index);
      DependentOperation rule = line.rule();
      if (rule != null && rule.readsListing()) {
        work.test(rule.conditionCount());
        line =
            rule.resolve(
                line, now.exists() ? work.read(listings.listingOf(now)) : null, base.schema());
      }
      Operation sent = line.operation();
      Operation admitted = versions.admit(line, now.exists() ? () -> listingFor(sent, now) : null);
      work.handleVersions(versions.takeRowBytes());
      hasVersions |= line.hasVersions();
      if (Versioning.isStale(sent, admitted)) {
        stale.add(new LineId(sent.line(), new String(sent.id(), UTF_8)));
      }
      if (!now.exists() && versions.neededListing(sent)) {
        missing.add(new LineId(sent.line(), new String(sent.id(), UTF_8)));
      } else if (admitted != null) {
        changes.apply(index, admitted);
      }
      if (changes.sizeBytes() + versions.sizeBytes() > MAX_BATCH_RESULT_BYTES) {
        throw Refusal.Code.TOO_LARGE.because(
            "line %d: the listings that this batch changes come to more than %d MiB; split it"
                .formatted(sent.line(), MAX_BATCH_RESULT_BYTES >> 20));
      }
      memory.expect(changes.sizeBytes() + versions.sizeBytes());
    }

    private Listing listingFor(Operation operation, ListingChange now) {
      Listing listing = listings.listingOf(now);
      return operation instanceof Operation.Delete ? work.readToDelete(listing) : listing;
    }
  }
}
