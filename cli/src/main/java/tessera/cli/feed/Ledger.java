package tessera.cli.feed;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAccumulator;
import org.apache.lucene.internal.hppc.LongIntHashMap;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import tessera.client.RefusedException;
import tessera.index.Json;

/** What became of each of an import's rows. */
public final class Ledger {
  private static final int MAX_REMEMBERED_IDS = 1_000_000;
  private static final int MAX_REPEATS_LISTED = 10;

  private final Progress progress;
  private final AtomicLong imported = new AtomicLong();
  private final AtomicLong rejected = new AtomicLong();
  private final LongAccumulator firstUnwritten = new LongAccumulator(Math::min, Long.MAX_VALUE);
  private final LongIntHashMap lineByIdHash = new LongIntHashMap();
  private long nextLine;
  private long repeats;

  public Ledger(Progress progress, long firstLine) {
    this.progress = progress;
    this.nextLine = firstLine;
  }

  public long imported() {
    return imported.get();
  }

  public long rejected() {
    return rejected.get();
  }

  /** Rows that replaced an earlier one with their id, among the file's first million ids. */
  public long repeats() {
    return repeats;
  }

  /** Once the writer is closed: every row before this line is imported, or was reported. */
  public long resumeLine() {
    return Math.min(nextLine, firstUnwritten.get());
  }

  void reject(long line, String cause) {
    rejected.incrementAndGet();
    progress.say("line " + line + ": " + cause);
  }

  void sent(long line, String id, CompletableFuture<?> outcome) {
    noteRepeat(line, id);
    // The next row may share this line, so the line itself is read again.
    nextLine = line;
    var _ =
        outcome.whenComplete(
            (_, failure) -> {
              if (failure == null) {
                imported.incrementAndGet();
              } else if (failure instanceof RefusedException refusal && refusal.isAboutContent()) {
                reject(line, Listings.withoutLine(refusal.detail()));
              } else {
                firstUnwritten.accumulate(line);
              }
            });
  }

  private void noteRepeat(long line, String id) {
    long hash = StringHelper.murmurhash3_x64_128(new BytesRef(id))[0];
    int earlier = lineByIdHash.get(hash);
    if (earlier == 0 && lineByIdHash.size() < MAX_REMEMBERED_IDS) {
      lineByIdHash.put(hash, (int) Math.min(line, Integer.MAX_VALUE));
    } else if (earlier != 0 && ++repeats <= MAX_REPEATS_LISTED) {
      progress.say(
          "note: line %d replaces line %d, which has the same id %s"
              .formatted(line, earlier, Json.excerpt(id)));
    }
  }
}
