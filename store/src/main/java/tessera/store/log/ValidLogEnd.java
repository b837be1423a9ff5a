package tessera.store.log;

import java.util.List;
import java.util.function.Function;
import tessera.store.id.LogId;
import tessera.store.id.LogPosition;

/**
 * How far a log is sound.
 *
 * @param last the last record with none before it damaged
 * @param beforeOpening the same, less any records at the end that only open a forced epoch. Those
 *     outrank every other log, though they hold no write.
 */
public record ValidLogEnd(LogId last, LogId beforeOpening) {
  /** The first epoch of a log opens with its configuration too. */
  private static final LogPosition FIRST_CONFIG = new LogPosition(2);

  /** The names of those two records. */
  public static final List<String> FIRST_RECORDS =
      List.of(LogFile.recordName(1), LogFile.recordName(FIRST_CONFIG.value()));

  /** Reads only records after the {@code floor}. */
  public static ValidLogEnd of(
      LogId last, LogPosition floor, Function<LogPosition, LogRecord> records) {
    LogId end = last;
    while (true) {
      LogPosition at =
          end.position().equals(FIRST_CONFIG) ? LogPosition.START.next() : end.position();
      LogRecord record = at.isAfter(floor) ? records.apply(at) : null;
      if (record == null || !onlyOpens(record.edit())) {
        return new ValidLogEnd(last, end);
      }
      end = record.previous();
    }
  }

  private static boolean onlyOpens(Edit edit) {
    return edit instanceof Edit.Ancestors
        || (edit instanceof Edit.Lead(SeqJump jump, _, _) && jump != SeqJump.NONE);
  }
}
