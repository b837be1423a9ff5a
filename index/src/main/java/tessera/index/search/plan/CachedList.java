package tessera.index.search.plan;

import java.util.List;
import java.util.Objects;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;
import tessera.index.SearchContext;
import tessera.index.postings.Postings;

/**
 * The docs, deleted or not, that a plan over a segment's terms finds. It holds those that searches
 * have read so far, and makes the plan only for a search that reads further. One search uses it,
 * and passes it on through the {@link QueryCache}.
 */
public final class CachedList implements Clause {
  /** Makes the plan, in which nothing may depend on a snapshot. */
  public interface Source {
    /**
     * Null if it would find nothing.
     *
     * @param likelySize 0 unless earlier searches have read some of the list. A filter may then be
     *     at work, so this must leave the search's batch alone.
     */
    @Nullable Plan plan(int likelySize);
  }

  private static final int MAX_KNOWN = 8_192;

  /** Fewer docs are a poor guide to how many there are. */
  private static final int MIN_SAMPLE = 8;

  /** Deletes make each search read a little further than the last, so one reads ahead for many. */
  private static final int READ_AHEAD_DIVISOR = 4;

  private static final int[] NONE = {};

  private final int segmentSize;

  // All those before the frontier.
  private int[] docs = NONE;
  private int count;
  private int frontier;

  /** Where the frontier was when this search began. */
  private int cachedFrontier;

  /** The size of the plan's lead, as an earlier search found it. */
  private int candidates;

  private @Nullable Source source;
  private @Nullable Plan plan;
  private boolean isPlanned;
  private @Nullable CachedList inHeadline;

  public CachedList(int segmentSize) {
    this.segmentSize = segmentSize;
  }

  /** Reads back what {@link #write} gave. */
  public CachedList(int segmentSize, RecordReader in) {
    this.segmentSize = segmentSize;
    frontier = segmentSize - in.number();
    cachedFrontier = frontier;
    docs = in.docs();
    count = docs.length;
    candidates = isComplete() ? 0 : in.number();
    inHeadline = in.number() == 0 ? null : new CachedList(segmentSize, in);
  }

  public void write(RecordWriter out) {
    out.number(segmentSize - frontier).docs(docs, count);
    if (!isComplete()) {
      out.number(candidates());
    }
    out.number(inHeadline == null ? 0 : 1);
    if (inHeadline != null) {
      inHeadline.write(out);
    }
  }

  /** Call it before anything is read. Any later source stands for the same docs, and is ignored. */
  public CachedList open(Source given) {
    if (source == null) {
      source = given;
      if (frontier == 0) {
        var _ = plan();
      }
    }
    return this;
  }

  public boolean isComplete() {
    return frontier == segmentSize;
  }

  /** Every member before this doc is known. */
  public int frontier() {
    return frontier;
  }

  public int knownCount() {
    return count;
  }

  /** Whether its plan reads only bitmaps, which is as quick as reading this, and counts faster. */
  public boolean isNeedless() {
    return frontier == 0
        && plan != null
        && plan.filters().isEmpty()
        && plan.lead() instanceof Bitmaps;
  }

  /** Whether this search has added to it. */
  public boolean hasGrown() {
    return frontier > cachedFrontier || (inHeadline != null && inHeadline.hasGrown());
  }

  /** Whether an earlier search has read any of it. */
  public boolean isResumed() {
    return cachedFrontier > 0;
  }

  /** The source's, which is made on first use. */
  public @Nullable Plan plan() {
    if (!isPlanned) {
      plan = Objects.requireNonNull(source).plan(isResumed() ? likelySize() : 0);
      isPlanned = true;
      frontier = plan == null ? segmentSize : frontier;
    }
    return plan;
  }

  /** A plan for those that have every word in their headline, and pass some tests of terms. */
  public @Nullable Plan planInHeadline(List<DocFilter> alsoPassing) {
    Plan all = plan();
    if (all == null) {
      return null;
    }
    Matches known = new Matches(all, SearchContext.UNLIMITED);
    known.remember(docs, count, frontier);
    Matches some = known.inHeadline(0, alsoPassing);
    return some == null ? null : some.plan;
  }

  /** A guess, unless all are known. It is 0 only if there are none. */
  @Override
  public int size() {
    long unread = Math.ceilDiv((long) candidates() * (segmentSize - frontier), segmentSize);
    return (int) Math.min(segmentSize, count + unread);
  }

  @Override
  public int read(int from, int to, int want, DocBatch batch) {
    Plan beyond = from < frontier ? null : plan();
    if (beyond == null) {
      return batch.copy(docs, count, from, Math.min(to, frontier), want);
    }
    if (from > frontier || count >= MAX_KNOWN) {
      return beyond.read(from, to, want, batch);
    }
    long ahead = (long) cachedFrontier + cachedFrontier / READ_AHEAD_DIVISOR;
    int next = beyond.read(from, Math.clamp(ahead, to, segmentSize), want, batch);
    docs = ArrayUtil.grow(docs, count + batch.count);
    System.arraycopy(batch.docs, 0, docs, count, batch.count);
    count += batch.count;
    frontier = next;
    batch.count = DocBatch.lowerBound(batch.docs, 0, batch.count, to);
    return Math.min(next, to);
  }

  @Override
  public int keep(int[] some, int someCount) {
    int last = -1;
    for (int i = 0; i < someCount; i++) {
      last = Math.max(last, some[i]);
    }
    Plan beyond = last < frontier ? null : plan();
    if (beyond != null) {
      return beyond.keepMatches(some, someCount, DocFilter.ALL);
    }
    int kept = 0;
    for (int i = 0; i < someCount && count > 0; i++) {
      int doc = some[i];
      some[kept] = doc;
      kept += docs[DocBatch.lowerBound(docs, 0, count - 1, doc)] == doc ? 1 : 0;
    }
    return kept;
  }

  @Override
  public int loadStart(int from, int link) {
    return plan == null || from < frontier ? 0 : plan.loadStart(from, link);
  }

  /** Those that have every word in their headline. */
  CachedList inHeadline() {
    inHeadline = inHeadline == null ? new CachedList(segmentSize) : inHeadline;
    return inHeadline.open(_ -> planInHeadline(List.of()));
  }

  /** A guess at how many of {@link #size} are members. */
  double likelyShare() {
    return plan != null && count < MIN_SAMPLE && !isComplete()
        ? plan.likelyShare()
        : Math.min(1, (double) likelySize() / size());
  }

  boolean hasListsToFind() {
    return plan != null && !isComplete() && plan.hasListsToFind();
  }

  /** See {@link Plan#holders}. None if all are known, since reading those is the quickest. */
  List<Postings> holders() {
    Plan all = isComplete() ? null : plan();
    return all == null ? List.of() : all.holders();
  }

  private int candidates() {
    return plan == null ? candidates : plan.lead().size();
  }

  private int likelySize() {
    return (int) Math.min(segmentSize, (count + 1L) * segmentSize / frontier);
  }
}
