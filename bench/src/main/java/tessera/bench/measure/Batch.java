package tessera.bench.measure;

import java.util.List;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import tessera.bench.engine.Update;

/**
 * The updates of one request.
 *
 * @param again makes the same updates anew, so that a record of the batch need not hold them
 * @param placeInFeed how many updates the {@link Feed} gave before these; negative if not from it
 */
record Batch(
    List<Update> updates, String idempotencyKey, Supplier<List<Update>> again, long placeInFeed) {
  static Batch of(List<Update> updates, String idempotencyKey) {
    return new Batch(updates, idempotencyKey, () -> updates, -1);
  }

  /** Takes a pure function, and a range of its arguments that leaves out {@code end}. */
  static Batch of(LongFunction<Update> update, long from, long end, String idempotencyKey) {
    Supplier<List<Update>> make = () -> LongStream.range(from, end).mapToObj(update).toList();
    return new Batch(make.get(), idempotencyKey, make, -1);
  }

  Batch inFeedAt(long place) {
    return new Batch(updates, idempotencyKey, again, place);
  }
}
