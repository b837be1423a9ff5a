package tessera.store.write.flush;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tessera.index.Refusal;
import tessera.index.listing.Listing;
import tessera.index.listing.Operation;
import tessera.index.segment.IdFinder;
import tessera.index.segment.ListingReader;
import tessera.index.segment.LiveSegment;
import tessera.index.write.Document;
import tessera.index.write.RescanLimit;
import tessera.store.manifest.Manifest;
import tessera.store.write.Batch;
import tessera.store.write.ListingId;
import tessera.store.write.WorkLimit;

/**
 * One job's share of a flush: all the lines of some ids, in order. It finds those ids in the base,
 * and works out what each line will do if none before it is refused, repeated or stale. Jobs run
 * side by side, and leave the serial step only to check that this was so.
 */
final class FlushShare {
  /**
   * What was worked out for one line.
   *
   * @param outcome what the line makes of {@code assumed}, if that is known
   */
  record Forecast(ListingSlot slot, ListingChange assumed, @Nullable ListingChange outcome) {}

  /** It works out no more outcomes than this, since the flush may not take them all. */
  private static final long MAX_OUTCOME_BYTES = 4 << 20;

  private static final long MAX_EFFORT = WorkLimit.LIMIT / Flush.MAX_JOBS;

  private final Manifest base;
  private final List<Batch.Line> lines;
  private final List<LiveSegment> segments;
  private final Updater updater;
  private final FlushMemory.Ahead memory;

  /** By line, the number of its id; and by that number, the id's last line. */
  private final int[] idOfLine;

  private final int[] lastLineOfId;

  /** The segments are readers of the base's. */
  FlushShare(
      Manifest base, List<Batch.Line> lines, List<LiveSegment> segments, FlushMemory.Ahead memory) {
    this.memory = memory;
    this.base = base;
    this.lines = lines;
    this.segments = segments;
    updater = new Updater(base, segments);
    idOfLine = new int[lines.size()];
    lastLineOfId = new int[lines.size()];
  }

  /** A forecast for each line. */
  Forecast[] run() {
    ListingSlot[] slots = findSlots(numberIds());
    ListingChange[] expected =
        Arrays.stream(slots).map(slot -> slot.accepted).toArray(ListingChange[]::new);
    Forecast[] forecasts = new Forecast[lines.size()];
    int group = ListingReader.groupFor(segments);
    long outcomeBytes = 0;
    long effort = 0;
    for (int i = 0; i < forecasts.length; i++) {
      ListingChange assumed = expected[idOfLine[i]];
      ListingChange outcome = null;
      if (outcomeBytes < MAX_OUTCOME_BYTES && effort < MAX_EFFORT) {
        effort += assumed.workToApply(lines.get(i), segments);
        if (i % group == 0) {
          fetchGroup(i, Math.min(i + group, lines.size()), expected);
        }
        outcome = outcomeOf(lines.get(i), assumed);
      }
      if (outcome != null) {
        expected[idOfLine[i]] = outcome;
        long ownBytes = outcome.document() != null ? 0 : outcome.sizeBytes();
        outcomeBytes = memory.take(ownBytes) ? outcomeBytes + ownBytes : MAX_OUTCOME_BYTES;
      }
      forecasts[i] = new Forecast(slots[idOfLine[i]], assumed, outcome);
    }
    analyseLastOutcomes(forecasts, slots.length);
    return forecasts;
  }

  /** Returns the distinct ids, by number. */
  private List<byte[]> numberIds() {
    Map<ListingId, Integer> numbers = HashMap.newHashMap(lines.size());
    List<byte[]> ids = new ArrayList<>(lines.size());
    for (int i = 0; i < lines.size(); i++) {
      ListingId id = lines.get(i).id();
      Integer known = numbers.putIfAbsent(id, ids.size());
      idOfLine[i] = known == null ? ids.size() : known;
      lastLineOfId[idOfLine[i]] = i;
      if (known == null) {
        ids.add(id.bytes());
      }
    }
    return ids;
  }

  private ListingSlot[] findSlots(List<byte[]> ids) {
    IdFinder found = new IdFinder(segments, ids);
    ListingSlot[] slots = new ListingSlot[ids.size()];
    Arrays.setAll(
        slots, id -> new ListingSlot(ListingChange.untouched(found.segment(id), found.doc(id))));
    return slots;
  }

  private void fetchGroup(int first, int end, ListingChange[] expected) {
    for (int i = first; i < end; i++) {
      ListingChange now = expected[idOfLine[i]];
      if (now.inPlace()) {
        updater.expect(lines.get(i), now.segment(), now.doc());
      }
    }
    updater.fetchExpected();
  }

  /** A refusal is left to the serial step, where the listing may prove to be another. */
  private @Nullable ListingChange outcomeOf(Batch.Line line, ListingChange now) {
    try {
      boolean applies = now.exists() || line.operation() instanceof Operation.Put;
      return applies ? updater.apply(line, now) : null;
    } catch (Refusal refusal) {
      return null;
    }
  }

  /** There are more look-ups than builders, so the listings that patches made are analysed here. */
  private void analyseLastOutcomes(Forecast[] forecasts, int idCount) {
    long buildBytes = 0;
    for (int id = 0; id < idCount && buildBytes < FlushMemory.LOOK_UP_BYTES; id++) {
      Forecast last = forecasts[lastLineOfId[id]];
      ListingChange outcome = last.outcome;
      Listing listing = outcome == null || outcome.document() != null ? null : outcome.listing();
      if (outcome != null
          && listing != null
          && !listing.isLarge()
          && RescanLimit.of(listing, base.schema()) == 0) {
        Document document = Document.of(listing, base.schema());
        if (!memory.take(document.buildBytes())) {
          return;
        }
        buildBytes += document.buildBytes();
        forecasts[lastLineOfId[id]] =
            new Forecast(last.slot, last.assumed, outcome.rewritten(listing, document));
      }
    }
  }
}
