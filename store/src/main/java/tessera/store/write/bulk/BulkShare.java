package tessera.store.write.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tessera.index.Refusal.Code.TOO_LARGE;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.index.Refusal;
import tessera.index.listing.Listing;
import tessera.index.listing.Operation;
import tessera.index.memory.HeapBudget;
import tessera.index.schema.Schema;
import tessera.index.search.request.ListingFilter;
import tessera.index.segment.IdFinder;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.SegmentAccess;
import tessera.index.write.RowSegments;
import tessera.store.config.Tuning;
import tessera.store.file.Jobs;
import tessera.store.manifest.Manifest;
import tessera.store.round.Verdict;
import tessera.store.write.Batch;
import tessera.store.write.DeleteCollector;
import tessera.store.write.DependentOperation;
import tessera.store.write.DiskState;
import tessera.store.write.ListingId;
import tessera.store.write.WorkLimit;
import tessera.store.write.bulk.Targets.Target;
import tessera.store.write.flush.Flush;
import tessera.store.write.flush.ListingChange;
import tessera.store.write.flush.OverlayCollector;
import tessera.store.write.flush.Updater;
import tessera.store.write.version.Versioning;

/**
 * One job's share of a bulk batch: a range of its {@link Targets}. What a line does to a listing
 * depends on no other listing, so each is taken through the whole batch by itself, and all that is
 * kept of it is what the commit needs.
 */
final class BulkShare {
  // So much for each listing is no Effort, since the number of listings has a limit of its own.
  private static final int FREE_LINES = 8;
  private static final int FREE_CONDITIONS = 32;

  /** Takes each listing that has to be indexed again. */
  @FunctionalInterface
  interface Indexer {
    void add(Listing listing);

    /** Takes a doc without reading it, if it has what the batch made of the doc as it is now. */
    default boolean addIfKnown(ListingId id, LiveSegment live, int doc) {
      return false;
    }
  }

  /** A refusal for one listing, with that listing's place in the order in which they are taken. */
  static final class Refused extends RuntimeException implements Jobs.Ranked {
    private static final long serialVersionUID = 1;

    final Refusal refusal;
    final int place;

    private Refused(Refusal refusal, Target target) {
      super(null, null, false, false);
      this.refusal = refusal;
      this.place =
          target.lines().stream()
              .filter(line -> line.where() == null)
              .mapToInt(line -> line.operation().line())
              .findFirst()
              .orElse(Verdict.Refused.AFTER_ALL_LINES);
    }

    @Override
    public boolean precedes(Exception other) {
      return other instanceof Refused refused
          && Verdict.Refused.ORDER.compare(verdict(), refused.verdict()) < 0;
    }

    private Verdict.Refused verdict() {
      return new Verdict.Refused(refusal.code(), refusal.detail(), place, /* isInvalid= */ false);
    }
  }

  /** By line, the ids that the answer lists. */
  final SortedMap<Integer, String> missing = new TreeMap<>();

  final SortedMap<Integer, String> stale = new TreeMap<>();

  /** For each {@linkplain FilterSelection#filterCount filter}, how many of these it selected. */
  final int[] matched;

  final DeleteCollector removals;
  final DeleteCollector rowRemovals;
  final OverlayCollector patchings;
  final List<RowSegments.Row> rows = new ArrayList<>();

  private final Targets targets;
  private final Manifest base;
  private final int from;
  private final int to;
  private final int stepSize;
  private final boolean keepsFilters;
  private final long maxRowBytes;
  private final DiskState disk;
  private final WorkLimit work = new WorkLimit();
  private long rowBytes;

  /** Once there is one, the other listings are only judged. */
  private @Nullable Refused refused;

  private BulkShare(Targets targets, int index, int count, int stepSize, DiskState disk) {
    this.disk = disk;
    this.targets = targets;
    this.stepSize = stepSize;
    keepsFilters = index == 0 && !targets.isDraft();
    base = targets.base();
    from = (int) ((long) targets.size() * index / count);
    to = (int) ((long) targets.size() * (index + 1) / count);
    maxRowBytes = Flush.MAX_BATCH_RESULT_BYTES / count;
    matched = new int[targets.selection().filterCount()];
    removals = new DeleteCollector(base.segments());
    rowRemovals = new DeleteCollector(base.versions());
    patchings = new OverlayCollector(base.segments());
  }

  /** At least one share, and no more than so many. */
  static List<BulkShare> of(Targets targets, int most, Tuning tuning, DiskState disk) {
    int stepSize = tuning.bulkStepListings();
    int count = Math.clamp(targets.size() / stepSize, 1, most);
    return IntStream.range(0, count)
        .mapToObj(index -> new BulkShare(targets, index, count, stepSize, disk))
        .toList();
  }

  /**
   * Applies the batch to its listings. For a job.
   *
   * @throws Refused if the batch must be refused for one of them
   * @throws Refusal if it must be for another reason
   */
  BulkShare run(Indexer indexer) {
    Versioning.requireFiltersAboveFloor(targets.batch(), base);
    if (keepsFilters) {
      keepFilters();
    }
    return SegmentAccess.of(
        Targets.segmentsOf(base),
        readers -> {
          for (int first = from; first < to; first += stepSize) {
            new Step(first, readers).run(indexer);
          }
          if (refused != null) {
            throw refused;
          }
          return this;
        });
  }

  private void keepFilters() {
    Versioning versioning = new Versioning(base, disk);
    Versioning.Pending versions = versioning.new Pending(targets.filters(disk));
    versions.keepFilters();
    versions.accept();
    hold(HeapBudget.BUILD_COPIES * versions.sizeBytes());
    rows.addAll(versioning.rows());
    versioning.addRemovalsTo(rowRemovals);
  }

  /** Which selected listing is met first depends on merges, and which is named must not. */
  private void note(Refused found) {
    if (refused == null || found.precedes(refused)) {
      refused = found;
    }
    Refusal.Code code = found.refusal.code();
    if (found.place != Verdict.Refused.AFTER_ALL_LINES || code == TOO_LARGE || code.retryable()) {
      throw refused;
    }
  }

  /** Counts heap that stays in use until the commit is logged, or throws {@code overloaded}. */
  void hold(long bytes) {
    targets.hold(bytes);
  }

  /** Few enough listings that their versions can be held at once. */
  private final class Step {
    private final List<Target> own;
    private final List<LiveSegment> readers;
    private final Updater updater;
    private final Versioning versioning;
    private final Versioning.Pending versions;

    /** How many lines have been put to the present listing. */
    private int linesRun;

    private long overlayBytes;

    Step(int first, List<LiveSegment> readers) {
      own =
          IntStream.range(first, Math.min(to, first + stepSize))
              .mapToObj(index -> targets.get(index, readers))
              .toList();
      this.readers = readers;
      updater = new Updater(base, readers);
      versioning = new Versioning(base, disk);
      versions = versioning.new Pending(targets.filters(disk));
    }

    void run(Indexer indexer) {
      if (!base.versions().isEmpty()) {
        List<ListingId> ids = own.stream().filter(Step::needsVersions).map(Target::id).toList();
        versioning.begin(Stream.of(versioning.lookUpAll(ids)));
      }
      for (Target target : own) {
        if (!isKnown(target, indexer)) {
          try {
            ListingChange change = apply(target);
            if (refused == null) {
              keep(change, indexer);
            }
          } catch (Refusal refusal) {
            note(new Refused(refusal, target));
          }
        }
        if (refused == null && rowBytes + versions.sizeBytes() > maxRowBytes) {
          throw TOO_LARGE.because(
              "the versions that this batch changes come to more than %d MiB; narrow its filters"
                  .formatted(Flush.MAX_BATCH_RESULT_BYTES >> 20));
        }
      }
      if (refused != null) {
        return;
      }
      versions.accept();
      rowBytes += versions.sizeBytes();
      hold(HeapBudget.BUILD_COPIES * (versions.sizeBytes() + overlayBytes));
      rows.addAll(versioning.rows());
      versioning.addRemovalsTo(rowRemovals);
    }

    private static boolean needsVersions(Target target) {
      return target.lines().stream().anyMatch(Versioning::needsEntry);
    }

    /** With one line and no versions, a listing alone decides what the batch makes of it. */
    private boolean isKnown(Target target, Indexer indexer) {
      ListingChange original = target.original();
      if (target.lines().size() > 1
          || needsVersions(target)
          || !indexer.addIfKnown(target.id(), readers.get(original.segment()), original.doc())) {
        return false;
      }
      count(target, 0);
      removals.add(original.segment(), original.doc());
      return true;
    }

    private void count(Target target, int filter) {
      matched[filter]++;
      targets.noteMatch(target, filter);
    }

    private ListingChange apply(Target target) {
      ListingChange now = target.original();
      int filter = -1;
      linesRun = 0;
      for (Batch.Line line : target.lines()) {
        ListingFilter where = line.where();
        if (where == null) {
          now = apply(line, now, true);
        } else if (selects(++filter, where, target, now)) {
          count(target, filter);
          now = apply(line.of(target.id()), now, false);
        } else if (spares(targets.selectingLines() + filter, line.near(), target, now)) {
          count(target, targets.selectingLines() + filter);
        } else if (!now.exists() && versions.selectsHeldPut(line.of(target.id()))) {
          count(target, filter);
          now = apply(line.of(target.id()), now, false);
          if (now.exists()) {
            targets.noteBroughtBack(target);
          }
        }
      }
      return now;
    }

    /** The index has the answer for a listing that no line has changed. */
    private boolean selects(int filter, ListingFilter where, Target target, ListingChange now) {
      if (!now.exists() || now.equals(target.original())) {
        return now.exists() && targets.selects(filter, now);
      }
      work.test(Math.max(0, where.conditionCount() - FREE_CONDITIONS));
      return where.holdsFor(workOfNextLine().read(updater.listingOf(now)));
    }

    private boolean spares(
        int filter, @Nullable ListingFilter near, Target target, ListingChange now) {
      return near != null && selects(filter, near, target, now);
    }

    private WorkLimit workOfNextLine() {
      return ++linesRun > FREE_LINES ? work : new WorkLimit();
    }

    private ListingChange apply(Batch.Line sent, ListingChange now, boolean isNamed) {
      WorkLimit own = workOfNextLine();
      own.spend(now.workToApply(sent, readers));
      DependentOperation rule = sent.rule();
      Batch.Line line = sent;
      if (rule != null && rule.readsListing()) {
        work.test(Math.max(0, rule.conditionCount() - FREE_CONDITIONS));
        Listing listing = now.exists() ? own.read(updater.listingOf(now)) : null;
        line = rule.resolve(sent, listing, base.schema());
      }
      Operation operation = line.operation();
      Operation admitted = versions.admit(line, now.exists() ? () -> updater.listingOf(now) : null);
      own.handleVersions(versions.takeRowBytes());
      if (isNamed && Versioning.isStale(operation, admitted)) {
        stale.put(operation.line(), new String(operation.id(), UTF_8));
      }
      if (!now.exists() && versions.neededListing(operation)) {
        if (isNamed) {
          missing.put(operation.line(), new String(operation.id(), UTF_8));
        }
        return now;
      }
      if (admitted == null) {
        return now;
      }
      if (admitted.equals(operation)) {
        return updater.apply(line, now);
      }
      work.amend(operation, admitted, base.schema());
      return updater.apply(Batch.line(admitted, base.schema()), now);
    }

    private void keep(ListingChange change, Indexer indexer) {
      if (change.inPlace() && change.sizeBytes() <= targets.mostOverlayBytes()) {
        patchings.add(change);
        overlayBytes += change.sizeBytes();
        return;
      }
      if (change.segment() != IdFinder.NOWHERE) {
        removals.add(change.segment(), change.doc());
      }
      if (change.exists()) {
        Listing listing = updater.listingOf(change);
        work.analyse(listing, base.schema());
        Schema next = base.nextSchema();
        if (next != null) {
          work.analyse(listing.under(next), next);
        }
        indexer.add(listing);
      }
    }
  }
}
