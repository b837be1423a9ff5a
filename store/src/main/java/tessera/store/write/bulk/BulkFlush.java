package tessera.store.write.bulk;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.index.memory.HeapBudget;
import tessera.index.segment.SegmentAccess;
import tessera.index.write.Document;
import tessera.index.write.RowSegments;
import tessera.store.config.Tuning;
import tessera.store.keys.KeyRunWriter;
import tessera.store.keys.Receipt;
import tessera.store.log.Edit;
import tessera.store.log.RecordTooLargeException;
import tessera.store.manifest.Manifest;
import tessera.store.part.Part;
import tessera.store.part.PartId;
import tessera.store.round.Verdict;
import tessera.store.write.Batch;
import tessera.store.write.DiskState;
import tessera.store.write.ListingId;
import tessera.store.write.flush.Flush;
import tessera.store.write.flush.ListingChanges;
import tessera.store.write.flush.Receipts;
import tessera.store.write.version.Versioning;

/**
 * Turns one bulk batch into one commit on top of a manifest, as a {@link Flush} does for others.
 * The commit is physical like any other, and so no node but the primary runs a filter. It changes
 * nothing outside itself.
 */
public final class BulkFlush {
  /**
   * What is left beside a {@link PrebuiltSegment} may be so much more, or it might never be enough.
   */
  private static final int REMAINDER_FACTOR = 8;

  /** Thrown when so much must be indexed that other writes should not wait for it. */
  static final class TooMuchToIndex extends RuntimeException {
    private static final long serialVersionUID = 1;

    TooMuchToIndex() {
      super(null, null, false, false);
    }
  }

  /**
   * What one job made of its share.
   *
   * @param prebuiltDocs those of the {@link PrebuiltSegment} that it keeps
   * @param matched for each {@linkplain FilterSelection#filterCount filter}, what it adds to the
   *     count
   * @param missing by line, the ids that the answer lists
   */
  record Made(
      Map<Part, byte[]> parts,
      List<Edit.Removal> removals,
      List<Edit.Patching> patchings,
      int[] prebuiltDocs,
      int[] matched,
      Map<Integer, String> missing,
      Map<Integer, String> stale) {
    static Made ofCounts(int[] matched) {
      return new Made(Map.of(), List.of(), List.of(), new int[0], matched, Map.of(), Map.of());
    }

    Made with(List<Edit.Removal> otherRemovals, List<Edit.Patching> otherPatchings, int[] docs) {
      return new Made(parts, otherRemovals, otherPatchings, docs, matched, missing, stale);
    }
  }

  /** All that is to be logged and answered. */
  public record Result(
      Edit.Commit commit, List<byte[]> payload, Receipt receipt, Verdict.Accepted verdict) {}

  private final Manifest base;
  private final Batch batch;
  private final @Nullable PrebuiltSegment prebuilt;
  private final Tuning tuning;
  private final long servedMillis;
  private final DiskState disk;

  /** How much of the heap the jobs may take between them to index listings, and have taken. */
  private final long mostIndexingBytes;

  private final AtomicLong indexingBytes = new AtomicLong();

  BulkFlush(
      Manifest base,
      Batch batch,
      @Nullable PrebuiltSegment prebuilt,
      Tuning tuning,
      long servedMillis,
      DiskState disk) {
    this.disk = disk;
    this.base = base;
    this.batch = batch;
    this.prebuilt = prebuilt;
    this.tuning = tuning;
    this.servedMillis = servedMillis;
    long inlineBytes = tuning.bulkInlineBytes() * (prebuilt == null ? 1 : REMAINDER_FACTOR);
    mostIndexingBytes = Math.min(inlineBytes, HeapBudget.OF_THIS_JVM.indexingBytes());
  }

  /** The jobs that apply the batch, which may overlap. Each may throw a refusal of it. */
  List<Callable<Made>> jobs(Targets targets, Function<PartId.Kind, PartId> newId) {
    List<Callable<Made>> jobs = new ArrayList<>();
    for (BulkShare share : BulkShare.of(targets, Flush.MAX_JOBS, tuning, disk)) {
      PartId segmentId = newId.apply(PartId.Kind.SEGMENT);
      PartId versionsId = newId.apply(PartId.Kind.VERSIONS);
      jobs.add(
          () -> {
            List<Document> documents = new ArrayList<>();
            Made made = run(share, documents::add, versionsId);
            if (!documents.isEmpty()) {
              byte[] segment = ListingChanges.build(documents, base);
              made.parts.put(Part.inline(segmentId, segment), segment);
            }
            return made;
          });
    }
    return jobs;
  }

  /** The same for a {@link BulkDraft}. They index nothing. */
  List<Callable<BulkDraft.Piece>> draftJobs(Targets targets, Function<PartId.Kind, PartId> newId) {
    List<Callable<BulkDraft.Piece>> jobs = new ArrayList<>();
    for (BulkShare share : BulkShare.of(targets, BulkSegmentBuilder.MAX_JOBS, tuning, disk)) {
      PartId versionsId = newId.apply(PartId.Kind.VERSIONS);
      jobs.add(
          () -> {
            List<ListingId> toIndex = new ArrayList<>();
            Made made =
                run(share, each -> toIndex.add(new ListingId(each.listing().id())), versionsId);
            return new BulkDraft.Piece(made, share.rows, toIndex);
          });
    }
    return jobs;
  }

  /** Puts together what those made. For a job. */
  Result result(List<Made> made, PartId keysId, @Nullable BulkIds ids) throws IOException {
    List<Part> segments = new ArrayList<>();
    List<byte[]> payload = new ArrayList<>();
    List<Edit.Removal> removals = new ArrayList<>();
    List<Edit.Patching> patchings = new ArrayList<>();
    for (Made each : made) {
      segments.addAll(each.parts.keySet());
      payload.addAll(each.parts.values());
      removals.addAll(each.removals);
      patchings.addAll(each.patchings);
    }
    if (prebuilt != null) {
      segments.add(prebuilt.file().part());
      removals.add(prebuilt.removal(made.stream().map(Made::prebuiltDocs)));
    }
    Verdict.Accepted verdict = verdict(made);
    if (ids != null) {
      Map<Part, byte[]> runs = ids.finish(verdict);
      segments.addAll(runs.keySet());
      payload.addAll(runs.values());
    }
    Receipt receipt = Receipts.of(batch, base.seq() + 1, List.of(verdict));
    Optional<Part> keys = Optional.empty();
    if (batch.key != null) {
      payload.add(KeyRunWriter.build(new TreeMap<>(Map.of(batch.key, receipt)), servedMillis));
      keys = Optional.of(Part.inline(keysId, payload.getLast()));
    }
    // A dry run logs nothing, and so would not meet that limit otherwise.
    RecordTooLargeException.check(payload.stream().mapToLong(part -> part.length).sum());
    long seq = receipt.seq();
    return new Result(
        new Edit.Commit(seq, seq, servedMillis, segments, keys, removals, patchings),
        payload,
        receipt,
        verdict);
  }

  private Made run(BulkShare share, Consumer<Document> toIndex, PartId versionsId)
      throws IOException {
    BulkShare.Indexer inline =
        listing -> {
          Document document = Document.of(listing, base.schema());
          if (indexingBytes.addAndGet(document.buildBytes()) > mostIndexingBytes) {
            throw new TooMuchToIndex();
          }
          share.hold(document.buildBytes());
          toIndex.accept(document);
        };
    List<Edit.Patching> patchings = new ArrayList<>();
    int[] prebuiltDocs = {};
    if (prebuilt == null) {
      share.run(inline);
    } else {
      PrebuiltSegment.Reuse reuse =
          SegmentAccess.of(
              List.of(prebuilt.live()),
              readers -> {
                var own = new PrebuiltSegment.Reuse(prebuilt, readers.getFirst(), base, inline);
                share.run(own);
                return own;
              });
      reuse.patchings().forEach(patchings::add);
      prebuiltDocs = reuse.keptDocs();
    }
    patchings.addAll(share.patchings.edits());
    Map<Part, byte[]> parts = new LinkedHashMap<>();
    if (!share.rows.isEmpty()) {
      share.rows.sort(RowSegments.RANK_ORDER);
      byte[] rows = Versioning.build(share.rows, base.config().formats().segment());
      parts.put(Part.inline(versionsId, rows), rows);
    }
    List<Edit.Removal> removals =
        Stream.concat(share.removals.edits(), share.rowRemovals.edits()).toList();
    return new Made(
        parts, removals, patchings, prebuiltDocs, share.matched, share.missing, share.stale);
  }

  private Verdict.Accepted verdict(List<Made> shares) {
    SortedMap<Integer, String> missing = new TreeMap<>();
    SortedMap<Integer, String> stale = new TreeMap<>();
    int[] matched = new int[shares.getFirst().matched.length];
    for (Made share : shares) {
      missing.putAll(share.missing);
      stale.putAll(share.stale);
      Arrays.setAll(matched, line -> matched[line] + share.matched[line]);
    }
    boolean hasVersions = batch.lines.stream().anyMatch(Batch.Line::hasVersions);
    List<Integer> counts = IntStream.of(matched).boxed().toList();
    int lines = (int) batch.lines.stream().filter(line -> line.where() != null).count();
    return new Verdict.Accepted(
        listed(missing),
        listed(stale),
        hasVersions,
        counts.subList(0, lines),
        counts.size() == lines ? null : counts.subList(lines, counts.size()));
  }

  private static List<Verdict.LineId> listed(SortedMap<Integer, String> idsByLine) {
    return idsByLine.entrySet().stream()
        .map(each -> new Verdict.LineId(each.getKey(), each.getValue()))
        .toList();
  }
}
