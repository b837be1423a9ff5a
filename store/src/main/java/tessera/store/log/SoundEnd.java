package tessera.store.log;

import java.util.function.Function;

/**
 * How far a log is sound.
 *
 * @param last the last record with none before it damaged
 * @param beforeOpening the same, less any records at the end that only open a forced epoch. Those
 *     outrank every other log, though they hold no write.
 */
public record SoundEnd(LogId last, LogId beforeOpening) {
  /** The first epoch of a log opens with its configuration too. */
  private static final Position FIRST_CONFIG = new Position(2);

  /** Reads only records after the {@code floor}. */
  public static SoundEnd of(LogId last, Position floor, Function<Position, LogRecord> records) {
    LogId end = last;
    while (true) {
      Position at = end.position().equals(FIRST_CONFIG) ? Position.START.next() : end.position();
      LogRecord record = at.isAfter(floor) ? records.apply(at) : null;
      if (record == null || !onlyOpens(record.edit())) {
        return new SoundEnd(last, end);
      }
      end = record.previous();
    }
  }

  private static boolean onlyOpens(Edit edit) {
    return edit instanceof Edit.Ancestors
        || (edit instanceof Edit.Lead(Jump jump) && jump != Jump.NONE);
  }
}
