package tessera.store.keys;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.Refusal;
import tessera.index.listing.OperationReader;
import tessera.index.listing.RejectedLine;

/**
 * What a batch was finally answered, and the digest of its body if it had a key.
 *
 * @param stale null unless an operation had a version
 * @param matched how many listings each line with a filter selected; null unless there is one
 * @param spared how many near matches each of those spared; null unless one has words
 * @param rejected null unless it skipped invalid lines
 * @param refusal if it was refused, in which case it has no seq and no lists
 */
public record Receipt(
    long digest,
    long seq,
    List<String> missing,
    @Nullable List<String> stale,
    @Nullable List<Integer> matched,
    @Nullable List<Integer> spared,
    @Nullable List<RejectedLine> rejected,
    @Nullable Refusal refusal) {
  /** Is stored for the seq of a refusal, whose list is then its code and its detail. */
  static final long NO_SEQ = -1;

  /** Stands between the two lists of ids when they are stored as one. No id is empty. */
  private static final String DIVIDER = "";

  /** Stands before the counts, which come last. */
  private static final List<String> BEFORE_COUNTS = List.of(DIVIDER, DIVIDER);

  /** Stands between the counts of what was matched and what was spared, from log format 7. */
  private static final String BEFORE_SPARED = "spared";

  /** Comes first if there are rejected lines. Their count follows, and three items for each. */
  private static final List<String> BEFORE_REJECTED = Collections.nCopies(4, DIVIDER);

  /** The objects of one item of a list, less its text. */
  private static final int ITEM_BYTES = 64;

  /** What a key gets that is settled before any request is logged under it. */
  public static final Receipt SETTLED =
      of(
          0,
          Refusal.Code.SETTLED.because(
              "this Idempotency-Key was settled, so no try is applied from now on. Whether one was before, settle says in never_applied; to write, take a new key"));

  public Receipt(long digest, long seq, List<String> missing, @Nullable List<String> stale) {
    this(digest, seq, missing, stale, null);
  }

  public Receipt(
      long digest,
      long seq,
      List<String> missing,
      @Nullable List<String> stale,
      @Nullable List<Integer> matched) {
    this(digest, seq, missing, stale, matched, null, null, null);
  }

  public Receipt rejecting(@Nullable List<RejectedLine> lines) {
    return lines == null
        ? this
        : new Receipt(digest, seq, missing, stale, matched, spared, lines, refusal);
  }

  public Receipt sparing(@Nullable List<Integer> counts) {
    return new Receipt(digest, seq, missing, stale, matched, counts, rejected, refusal);
  }

  public static Receipt of(long digest, Refusal refusal) {
    return new Receipt(digest, NO_SEQ, List.of(), null, null, null, null, refusal);
  }

  static Receipt of(long digest, long seq, List<String> stored) {
    if (seq == NO_SEQ) {
      return of(digest, Refusal.Code.valueOf(stored.getFirst()).because(stored.getLast()));
    }
    int at = BEFORE_REJECTED.size();
    if (stored.size() > at && stored.subList(0, at).equals(BEFORE_REJECTED)) {
      List<RejectedLine> rejected = new ArrayList<>();
      for (int left = Integer.parseInt(stored.get(at++)); left > 0; left--, at += 3) {
        Refusal.Code code = Refusal.Code.valueOf(stored.get(at + 1));
        rejected.add(new RejectedLine(Integer.parseInt(stored.get(at)), code, stored.get(at + 2)));
      }
      return of(digest, seq, stored.subList(at, stored.size())).rejecting(rejected);
    }
    int end = Collections.lastIndexOfSubList(stored, BEFORE_COUNTS);
    List<String> ids = end < 0 ? stored : stored.subList(0, end);
    List<String> counts =
        end < 0 ? List.of() : stored.subList(end + BEFORE_COUNTS.size(), stored.size());
    int mark = counts.indexOf(BEFORE_SPARED);
    List<Integer> matched = end < 0 ? null : numbers(mark < 0 ? counts : counts.subList(0, mark));
    int divider = ids.indexOf(DIVIDER);
    return new Receipt(
            digest,
            seq,
            divider < 0 ? ids : ids.subList(0, divider),
            divider < 0 ? null : ids.subList(divider + 1, ids.size()),
            matched)
        .sparing(mark < 0 ? null : numbers(counts.subList(mark + 1, counts.size())));
  }

  private static List<Integer> numbers(List<String> stored) {
    return stored.stream().map(Integer::valueOf).toList();
  }

  /** The most heap that reading one takes, whose lists are stored in so many bytes. */
  public static long heapBytes(int storedBytes) {
    long items = Math.min(storedBytes / 2, 3L * OperationReader.MAX_LINES);
    return 3L * storedBytes + ITEM_BYTES * items;
  }

  /** Whether it is the answer to a request with this digest, and not to another with its key. */
  public boolean isFor(long requestDigest) {
    return digest == requestDigest || (refusal != null && refusal.code() == Refusal.Code.SETTLED);
  }

  List<String> ids() {
    if (refusal != null) {
      return List.of(refusal.code().name(), refusal.detail());
    }
    if (stale == null && matched == null && rejected == null) {
      return missing;
    }
    List<String> stored = new ArrayList<>();
    if (rejected != null) {
      stored.addAll(BEFORE_REJECTED);
      stored.add(Integer.toString(rejected.size()));
      for (RejectedLine each : rejected) {
        Collections.addAll(
            stored, Integer.toString(each.line()), each.code().name(), each.detail());
      }
    }
    stored.addAll(missing);
    if (stale != null) {
      stored.add(DIVIDER);
      stored.addAll(stale);
    }
    if (matched != null) {
      stored.addAll(BEFORE_COUNTS);
      matched.forEach(count -> stored.add(count.toString()));
    }
    if (spared != null) {
      stored.add(BEFORE_SPARED);
      spared.forEach(count -> stored.add(count.toString()));
    }
    return stored;
  }
}
