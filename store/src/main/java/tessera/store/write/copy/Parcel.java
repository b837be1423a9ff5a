package tessera.store.write.copy;

import java.util.ArrayList;
import java.util.List;
import tessera.store.id.StreamPosition;
import tessera.store.log.Edit;
import tessera.store.log.LogRecord;
import tessera.store.part.Part;
import tessera.store.round.Round;

/**
 * Copies that are ready to be logged.
 *
 * @param inlineParts the bytes of those of the copy's parts that travel in its record
 */
record Parcel(Edit.Copy copy, List<byte[]> inlineParts) {
  static Parcel of(long timeline, List<LogRecord> records) {
    List<Edit> edits = new ArrayList<>();
    List<byte[]> inlineParts = new ArrayList<>();
    for (LogRecord record : records) {
      // A partition's keys are spare, and a follower does without them.
      Edit edit =
          record.edit() instanceof Edit.Publish(Round round, boolean appliesPrepared, _)
              ? new Edit.Publish(round, appliesPrepared)
              : record.edit();
      edits.add(edit);
      edit.parts().stream().filter(Part::inline).map(record::bytesOf).forEach(inlineParts::add);
    }
    var through = new StreamPosition(timeline, records.getLast().id());
    return new Parcel(new Edit.Copy(through, edits), inlineParts);
  }
}
