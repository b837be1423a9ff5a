package tessera.fuzz;

import java.util.List;
import java.util.Optional;
import tessera.index.io.CorruptDataException;
import tessera.index.updates.PatchSet;
import tessera.store.config.Config;
import tessera.store.config.Limits;
import tessera.store.file.UnknownFormatException;
import tessera.store.id.Epoch;
import tessera.store.id.LogId;
import tessera.store.id.LogPosition;
import tessera.store.log.Edit;
import tessera.store.log.LogRecord;
import tessera.store.log.SeqJump;
import tessera.store.part.Part;
import tessera.store.part.PartId;
import tessera.store.round.Attempt;
import tessera.store.round.Round;

/** A log record is read, or is called damaged or of another version. */
final class LogRecords implements Target {
  private static final Epoch EPOCH = new Epoch(3);
  private static final PartId SEGMENT = new PartId(PartId.Kind.SEGMENT, EPOCH, 1);

  @Override
  public List<byte[]> seeds() {
    byte[] inline = {1, 2, 3};
    PatchSet patches = PatchSets.sound();
    var commit =
        new Edit.Commit(
            1,
            5,
            9,
            List.of(Part.inline(SEGMENT, inline)),
            Optional.empty(),
            List.of(new Edit.Removal(SEGMENT, new int[] {0, 7, 900})),
            List.of(new Edit.Patching(SEGMENT, patches)));
    var merged = new Part(SEGMENT, 5L << 30, -1, false);
    var attempt = new Attempt(EPOCH, 2);
    var round = new Round(4, attempt, 6, 8, 9, List.of(0, 2), new Config("{}", Limits.DEFAULT));
    return List.of(
        record(commit, inline),
        record(
            new Edit.Prepare(4, attempt, Part.inline(SEGMENT, inline), List.of(merged), 7), inline),
        record(new Edit.Publish(round, true)),
        record(new Edit.Decide(round, Optional.of(Part.inline(SEGMENT, inline)), 3), inline),
        record(
            new Edit.Merge(
                List.of(SEGMENT),
                Optional.of(merged),
                new int[] {4},
                new PatchSet(new byte[] {9, 0, -1}))),
        record(new Edit.Reclaim(new LogPosition(8), 3)),
        record(new Edit.Configure(new Config("{\"é\": 1}", Limits.DEFAULT))),
        record(new Edit.Lead(SeqJump.BY_EPOCH)),
        record(new Edit.Lead(SeqJump.BY_EPOCH, 7)),
        record(new Edit.Ancestors(List.of(7L))),
        record(new Edit.Group(inline)));
  }

  private static byte[] record(Edit edit, byte[]... parts) {
    var previous = new LogId(EPOCH, new LogPosition(300));
    return LogRecord.of(previous, EPOCH, new LogPosition(299), edit, List.of(parts)).bytes();
  }

  @Override
  public boolean run(byte[] input) {
    LogRecord record;
    try {
      record = LogRecord.decode(input);
    } catch (CorruptDataException | UnknownFormatException refused) {
      return false;
    }
    var _ = record.previous();
    var _ = record.needs();
    for (Part part : record.edit().parts()) {
      if (part.lengthBytes() < 0 || (part.inline() && part.lengthBytes() > input.length)) {
        throw new AssertionError("a record cannot hold " + part);
      }
    }
    return true;
  }
}
