package tessera.bench.measure;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tessera.bench.engine.Update;
import tessera.bench.workload.Market;
import tessera.verify.oracle.Json;
import tools.jackson.databind.node.ObjectNode;

/**
 * Tells what any listing of a market is in any snapshot, and holds none. Listings and updates are
 * pure functions of their numbers, so it keeps only a chain of update numbers for each product: 4
 * bytes a listing and 8 an update. See journal/checking-400m.md. Thread-safe.
 */
final class WriteHistory {
  private static final int BATCHES_RESTORED_AT_ONCE = 1 << 16;

  /** Past a third of the heap it follows no more. */
  private static final long MAX_ENTRIES =
      Math.min(Integer.MAX_VALUE / 2, Runtime.getRuntime().maxMemory() / 3 / (2 * Integer.BYTES));

  /** For each seq after that of the first load, its batch's first place in the feed, and size. */
  record Saved(long loadedSeq, List<Stretch> stretches) {}

  /** So many batches in a row. */
  @SuppressWarnings("ArrayRecordComponent")
  record Stretch(int[] firsts, int[] sizes) {}

  @SuppressWarnings("ArrayRecordComponent")
  private record Heard(int first, int[] products) {}

  private final Market market;
  private final LongUnaryOperator numberAt;
  private final long loadedSeq;

  // An entry is an update. They are numbered from 1 in the order of their seqs, and 0 is none.
  private final AtomicIntegerArray lastEntryByProduct;
  private final IntLog previousByEntry = new IntLog();
  private final IntLog placeByEntry = new IntLog();
  private final IntLog lastEntryBySeq = new IntLog();

  private final Map<Long, Heard> early = new HashMap<>();
  private final List<Long> reusedSeqs = new ArrayList<>();
  private volatile long knownSeq;
  private boolean hasEnded;

  /**
   * @param numberAt gives the number of the update at a place in the feed
   */
  WriteHistory(Market market, LongUnaryOperator numberAt, Saved saved) {
    this.market = market;
    this.numberAt = numberAt;
    loadedSeq = saved.loadedSeq;
    knownSeq = loadedSeq;
    lastEntryByProduct = new AtomicIntegerArray(Math.toIntExact(market.size()));
    Stream.of(previousByEntry, placeByEntry, lastEntryBySeq).forEach(log -> log.add(0));
    for (Stretch stretch : saved.stretches) {
      IntStream.range(0, stretch.firsts.length)
          .parallel()
          .mapToObj(n -> heard(stretch.firsts[n], stretch.sizes[n]))
          .toList()
          .forEach(this::append);
    }
  }

  /**
   * Must be told once of every batch that was saved, in any order. The others than the feed's must
   * be probes.
   */
  void saved(Batch batch, long seq) {
    int place = Math.toIntExact(batch.placeInFeed());
    add(seq, heard(place, place < 0 ? 0 : batch.updates().size()));
  }

  Market market() {
    return market;
  }

  /** It has heard of every batch up to this one. */
  long knownSeq() {
    return knownSeq;
  }

  /** Whether it follows every batch that it has been told of. */
  synchronized boolean isWhole() {
    return !hasEnded && early.isEmpty() && reusedSeqs.isEmpty();
  }

  /** Those that two batches were acknowledged with, so that the first was lost. */
  synchronized List<Long> reusedSeqs() {
    return List.copyOf(reusedSeqs);
  }

  /**
   * Empty if it is absent from the snapshot, which must be known.
   *
   * @param source the market, perhaps {@linkplain Market#withOnly with only} some members
   */
  Optional<ObjectNode> listing(String id, long snapshot, Market source) {
    long product = market.productOf(id);
    if (product < 0) {
      return Optional.empty();
    }
    int lastVisible = lastEntry(snapshot);
    Deque<Update> oldestFirst = new ArrayDeque<>();
    for (int entry = lastEntryByProduct.get((int) product);
        entry > 0 && (oldestFirst.isEmpty() || oldestFirst.getFirst().verb().equals("patch"));
        entry = previousByEntry.get(entry)) {
      if (entry <= lastVisible) {
        Update update = update(source, entry);
        if (update.id().equals(id)) {
          oldestFirst.addFirst(update);
        }
      }
    }
    Optional<String> whole =
        oldestFirst.isEmpty() || oldestFirst.getFirst().verb().equals("patch")
            ? Optional.of(id).filter(market::wasLoaded).map(source::firstListing)
            : Optional.of(oldestFirst.removeFirst())
                .filter(update -> update.verb().equals("put"))
                .map(Update::object);
    return whole.map(
        json -> {
          ObjectNode listing = Json.parse(json).asObject();
          oldestFirst.forEach(patch -> listing.setAll(Json.parse(patch.object()).asObject()));
          return listing;
        });
  }

  /** A product's listing in a known snapshot. Batches that overtook others can leave it two. */
  Stream<ObjectNode> listingsOf(int product, long snapshot) {
    Market bare = market.withOnly(_ -> false);
    Stream<String> written =
        IntStream.iterate(lastEntryByProduct.get(product), entry -> entry > 0, previousByEntry::get)
            .mapToObj(entry -> update(bare, entry).id());
    return Stream.concat(Stream.of(market.firstId(product)), written)
        .distinct()
        .flatMap(id -> listing(id, snapshot, market).stream());
  }

  /** How many updates there were from the first load up to a known snapshot. */
  int updatesUpTo(long snapshot) {
    return lastEntry(snapshot);
  }

  /** The ids of at most so many updates, drawn evenly from the known seqs of a range. */
  Stream<String> idsWritten(long afterSeq, long upToSeq, int most) {
    int before = lastEntry(afterSeq);
    long count = (long) lastEntry(upToSeq) - before;
    Market bare = market.withOnly(_ -> false);
    int drawn = (int) Math.min(count, most);
    return IntStream.rangeClosed(1, drawn)
        .mapToObj(n -> update(bare, before + (int) (n * count / drawn)).id());
  }

  synchronized Saved save() {
    List<Stretch> stretches = new ArrayList<>();
    for (long from = loadedSeq; from < knownSeq; from += BATCHES_RESTORED_AT_ONCE) {
      int count = (int) Math.min(BATCHES_RESTORED_AT_ONCE, knownSeq - from);
      var stretch = new Stretch(new int[count], new int[count]);
      for (int n = 0; n < count; n++) {
        int before = lastEntry(from + n);
        stretch.sizes[n] = lastEntry(from + n + 1) - before;
        stretch.firsts[n] = stretch.sizes[n] == 0 ? 0 : placeByEntry.get(before + 1);
      }
      stretches.add(stretch);
    }
    return new Saved(loadedSeq, stretches);
  }

  private Heard heard(int first, int size) {
    int[] products = new int[size];
    for (int n = 0; n < size; n++) {
      products[n] = (int) market.productOfWrite(numberAt.applyAsLong((long) first + n));
    }
    return new Heard(first, products);
  }

  private synchronized void add(long seq, Heard batch) {
    hasEnded |=
        (long) placeByEntry.size() + lastEntryBySeq.size() + 32L * early.size() > MAX_ENTRIES;
    if (hasEnded) {
      early.clear();
    } else if (seq <= knownSeq || early.putIfAbsent(seq, batch) != null) {
      reusedSeqs.add(seq);
    }
    for (Heard next = early.remove(knownSeq + 1); next != null; next = early.remove(knownSeq + 1)) {
      append(next);
    }
  }

  private void append(Heard batch) {
    for (int n = 0; n < batch.products.length; n++) {
      previousByEntry.add(lastEntryByProduct.getPlain(batch.products[n]));
      placeByEntry.add(batch.first + n);
      lastEntryByProduct.setRelease(batch.products[n], placeByEntry.size() - 1);
    }
    lastEntryBySeq.add(placeByEntry.size() - 1);
    knownSeq = loadedSeq + lastEntryBySeq.size() - 1;
  }

  private int lastEntry(long seq) {
    return lastEntryBySeq.get((int) (Math.clamp(seq, loadedSeq, knownSeq) - loadedSeq));
  }

  private Update update(Market source, int entry) {
    return new Update(source.write(numberAt.applyAsLong(placeByEntry.get(entry))));
  }
}
