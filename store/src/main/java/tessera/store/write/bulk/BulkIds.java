package tessera.store.write.bulk;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefArray;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.Counter;
import tessera.index.segment.Segment;
import tessera.index.segment.SegmentAccess;
import tessera.store.changes.IdRunWriter;
import tessera.store.log.Edit;
import tessera.store.part.Part;
import tessera.store.part.PartId;
import tessera.store.round.Verdict;
import tessera.store.segment.StoredSegment;
import tessera.store.write.Batch;
import tessera.store.write.bulk.BulkFlush.Made;
import tessera.store.write.flush.Flush;

/**
 * The runs of the ids that a bulk batch changes: those at the positions which its commit deletes or
 * patches, and those that its other lines name. Its jobs may overlap.
 */
final class BulkIds {
  /** What an id takes beside its bytes while it is sorted. */
  private static final int BYTES_PER_ID = 12;

  private final Targets targets;
  private final Function<PartId.Kind, PartId> newId;
  private final PartId ofLines;
  private final AtomicLong heapBytes = new AtomicLong();
  private final Map<Part, byte[]> runs =
      new ConcurrentSkipListMap<>(Comparator.comparingLong(part -> part.id().number()));

  BulkIds(Targets targets, Function<PartId.Kind, PartId> newId) {
    this.targets = targets;
    this.newId = newId;
    this.ofLines = newId.apply(PartId.Kind.IDS);
  }

  /** The same jobs, each of which goes on to make the run of its share. */
  List<Callable<Made>> noting(List<Callable<Made>> jobs) {
    List<Callable<Made>> longer = new ArrayList<>();
    for (Callable<Made> job : jobs) {
      PartId id = newId.apply(PartId.Kind.IDS);
      longer.add(() -> note(job.call(), id));
    }
    return longer;
  }

  /**
   * Once those have ended, all the runs. There are none if the ids were too many for the heap, and
   * the commit then ends the history of changes. For a job.
   */
  Map<Part, byte[]> finish(Verdict.Accepted verdict) throws IOException {
    Set<Integer> idle =
        Stream.concat(verdict.stale().stream(), verdict.missing().stream())
            .map(Verdict.LineId::line)
            .collect(toSet());
    var ids = new BytesRefArray(Counter.newCounter());
    for (Batch.Line line : targets.batch().lines) {
      // A patch or a restore may bring back a put that a filter has kept out.
      if (line.where() == null
          && !line.restoresFilter()
          && !idle.contains(line.operation().line())) {
        ids.append(new BytesRef(line.id().bytes()));
      }
    }
    targets.broughtBack().forEach(id -> ids.append(new BytesRef(id.bytes())));
    add(ofLines, ids);
    return areTooMany() ? Map.of() : runs;
  }

  private Made note(Made made, PartId id) throws IOException {
    var ids = new BytesRefArray(Counter.newCounter());
    for (Edit.Removal removal : made.removals()) {
      read(removal.segment(), IntStream.of(removal.positions())::forEach, ids);
    }
    for (Edit.Patching patching : made.patchings()) {
      read(patching.segment(), patching.patches()::forEachDoc, ids);
    }
    if (ids.size() > 0 && !areTooMany()) {
      add(id, ids);
    }
    return made;
  }

  /** The commit's own segments are passed over: their listings were put, or replace others. */
  private void read(PartId part, Consumer<IntConsumer> docs, BytesRefArray into) {
    StoredSegment stored = targets.base().segment(part).orElse(null);
    if (stored != null && part.kind() == PartId.Kind.SEGMENT) {
      targets.hold(
          SegmentAccess.of(
              List.of(stored.live()), readers -> read(readers.getFirst().segment(), docs, into)));
    }
  }

  /** Returns how much more of the heap the ids take. */
  private long read(Segment segment, Consumer<IntConsumer> docs, BytesRefArray into) {
    var id = new BytesRefBuilder();
    Counter taken = Counter.newCounter();
    docs.accept(
        doc -> {
          if (!areTooMany()) {
            segment.id(doc, id);
            into.append(id.get());
            taken.addAndGet(id.length() + BYTES_PER_ID);
            heapBytes.addAndGet(id.length() + BYTES_PER_ID);
          }
        });
    return taken.get();
  }

  private boolean areTooMany() {
    return heapBytes.get() > Flush.MAX_BATCH_RESULT_BYTES;
  }

  private void add(PartId id, BytesRefArray ids) throws IOException {
    byte[] run = IdRunWriter.build(ids);
    runs.put(Part.inline(id, run), run);
  }
}
