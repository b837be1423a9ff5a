package tessera.index.search.plan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.postings.Postings;
import tessera.index.segment.Lexicon;
import tessera.index.segment.Prefetcher;
import tessera.index.segment.Segment;
import tessera.index.terms.Term;

/**
 * The docs of one segment that have a {@link tessera.index.search.fuzzy.QueryTerm} word: a union of
 * any number of lists. Most completions have tiny ones, which are read once into a pool. The others
 * are read only where asked. Completions are not even looked for until a doc needs them, or until
 * {@link #gauge}.
 */
public final class UnionPostings implements Clause {
  /** Reading a member costs about this much less than probing for one. */
  private static final long READS_PER_PROBE = 2;

  /** The docs that are in a list and in all of some others. */
  private record Source(Postings list, List<Postings> others) {
    int keep(int[] docs, int count, boolean inHeadline) {
      int kept = inHeadline ? list.keepHeadline(docs, count) : list.keep(docs, count);
      return keepOthers(docs, kept, inHeadline);
    }

    int keepOthers(int[] docs, int count, boolean inHeadline) {
      int kept = count;
      for (int i = 0; i < others.size(); i++) {
        Postings other = others.get(i);
        kept = inHeadline ? other.keepHeadline(docs, kept) : other.keep(docs, kept);
      }
      return kept;
    }
  }

  public static final class Builder {
    private final Segment segment;
    private final DocBatch batch;
    private final List<Source> sources = new ArrayList<>(1);

    /** As {@link Lexicon#gather} fills it. */
    private final IntsRefBuilder pool = new IntsRefBuilder();

    /** A start whose words are yet to be added. */
    private @Nullable BytesRef ungathered;

    /** That start's list for the top of the segment, if it has one. It is among the sources. */
    private @Nullable Postings top;

    private long listed;
    private boolean hasHeadline;
    private boolean hasStartList;

    public Builder(Segment segment, DocBatch batch) {
      this.segment = segment;
      this.batch = batch;
    }

    public void add(Postings list) {
      add(new Source(list, List.of()));
    }

    /** Adds every word that has a start. */
    public void addCompletions(BytesRef start) {
      Postings all = segment.postings(Term.start(start));
      if (all == null) {
        ungathered = start;
        top = segment.postings(Term.startAtTop(start));
      }
      Postings list = all == null ? top : all;
      if (list != null) {
        add(list);
        hasStartList = true;
      }
    }

    /** Sorts the lists. */
    public void addIntersection(List<Postings> lists) {
      lists.sort(Comparator.comparingInt(Postings::size));
      add(new Source(lists.getFirst(), lists.subList(1, lists.size())));
    }

    public int sourceCount() {
      return sources.size();
    }

    /** Ends the use of the builder. */
    public UnionPostings build() {
      return new UnionPostings(this);
    }

    private void gather() {
      if (ungathered != null) {
        new Lexicon(segment).gather(ungathered, pool, this::add);
        hasHeadline |= pool.length() > 0;
        ungathered = null;
      }
    }

    private void add(Source source) {
      sources.add(source);
      listed += source.list().size();
      hasHeadline |= source.list().hasHeadline();
    }
  }

  private final Builder parts;
  private final List<Source> sources;
  private final int segmentSize;
  private boolean warm;

  private UnionPostings(Builder parts) {
    this.parts = parts;
    sources = parts.sources;
    segmentSize = parts.segment.size();
  }

  /** Makes {@link #size} a fair guide for a plan, if need be by finding the completions. */
  public void gauge() {
    gatherFor(0);
  }

  /** Whether the first docs of each can be read without looking for completions. */
  public static boolean areGathered(List<UnionPostings> words) {
    return words.isEmpty() || words.stream().allMatch(word -> word.knownEnd() > 0);
  }

  private boolean isGathered() {
    return parts.ungathered == null;
  }

  /** The sources and the pool have every member before this doc. */
  private int knownEnd() {
    return isGathered() ? segmentSize : parts.top == null ? 0 : segmentSize / Term.TOP_SHARE;
  }

  private void gatherFor(int doc) {
    if (doc >= knownEnd()) {
      parts.gather();
      warm = false;
    }
  }

  public Builder toBuilder() {
    Builder copy = new Builder(parts.segment, parts.batch);
    sources.forEach(copy::add);
    copy.pool.copyInts(parts.pool.get());
    copy.hasHeadline = parts.hasHeadline;
    copy.hasStartList = parts.hasStartList;
    copy.ungathered = parts.ungathered;
    copy.top = parts.top;
    return copy;
  }

  public int sourceCount() {
    return sources.size();
  }

  /** The list of one word, if that is all there is to this. */
  @Nullable Postings asWord() {
    return isOneList() && isGathered() && !parts.hasStartList ? sources.getFirst().list() : null;
  }

  public boolean isEmpty() {
    return size() == 0;
  }

  /** False if no member has the word in a headline field. */
  public boolean mayHaveHeadline() {
    return parts.hasHeadline || !isGathered();
  }

  /** A guess, until the completions have been gathered. */
  @Override
  public int size() {
    long size = parts.listed + parts.pool.length();
    if (!isGathered()) {
      size += parts.top == null ? segmentSize : (long) parts.top.size() * (Term.TOP_SHARE - 1);
    }
    return (int) Math.min(segmentSize, size);
  }

  @Override
  public int keep(int[] docs, int count) {
    return keep(docs, count, false);
  }

  /** Keeps the members that have the word in a headline field. */
  public int keepHeadline(int[] docs, int count) {
    return keep(docs, count, true);
  }

  /** Reads every list up to one horizon, which is drawn in whenever more turn up than fit. */
  @Override
  public int read(int from, int end, int want, DocBatch batch) {
    gatherFor(from);
    int to = Math.min(end, knownEnd());
    if (isEmpty()) {
      batch.count = 0;
      return to;
    }
    if (isOneList()) {
      return new Listed(sources.getFirst().list()).read(from, to, want, batch);
    }
    // Visiting a list has a cost of its own, so ask for a member or two of each.
    long expected = Math.min(Math.max(want, 2L * sources.size()), DocBatch.CAPACITY * 3 / 4);
    int horizon = (int) Math.min(to, from + expected * segmentSize / size());
    warm();
    IntsRefBuilder found = batch.aside().gathered;
    found.clear();
    for (int i = 0; i < parts.pool.length(); i++) {
      int doc = parts.pool.intAt(i) >>> 1;
      if (Integer.compareUnsigned(doc - from, horizon - from) < 0) {
        found.append(doc);
      }
    }
    for (Source source : sources) {
      int count = source.list().decode(from, horizon, batch.docs, DocBatch.CAPACITY);
      horizon = count == DocBatch.CAPACITY ? batch.docs[count - 1] + 1 : horizon;
      append(batch.docs, source.keepOthers(batch.docs, count, false), found);
      if (found.length() > 4 * DocBatch.CAPACITY) {
        horizon = settle(found, horizon);
      }
    }
    horizon = settle(found, horizon);
    batch.count = found.length();
    System.arraycopy(found.ints(), 0, batch.docs, 0, batch.count);
    return horizon;
  }

  /** The first visit to each list is a cache miss, and these can overlap. */
  private void warm() {
    if (!warm) {
      warm = true;
      Prefetcher.heads(sources.stream().map(Source::list).toList());
    }
  }

  private boolean isOneList() {
    return isOneSource() && sources.getFirst().others().isEmpty();
  }

  private boolean isOneSource() {
    return sources.size() == 1 && parts.pool.length() == 0;
  }

  private int keep(int[] docs, int count, boolean inHeadline) {
    if (count == 0) {
      return 0;
    }
    for (int i = 0; i < count && !isGathered(); i++) {
      gatherFor(docs[i]);
    }
    if (isEmpty()) {
      return 0;
    }
    if (isOneSource()) {
      return sources.getFirst().keep(docs, count, inHeadline);
    }
    warm();
    Candidates candidates = parts.batch.aside().candidates;
    candidates.reset(docs, count);
    for (int i = 0; i < parts.pool.length(); i++) {
      int pooled = parts.pool.intAt(i);
      if (candidates.spans(pooled >>> 1) && (!inHeadline || (pooled & 1) != 0)) {
        candidates.tick(pooled >>> 1);
      }
    }
    for (int i = 0; i < sources.size() && candidates.untickedCount() > 0; i++) {
      Source source = sources.get(i);
      if (!inHeadline || source.list().hasHeadline()) {
        tick(source, candidates, inHeadline);
      }
    }
    return candidates.list(true, docs);
  }

  private void tick(Source source, Candidates candidates, boolean inHeadline) {
    int[] found = parts.batch.aside().docs;
    int end = candidates.last() + 1;
    long inRange = (long) source.list().size() * (end - candidates.first()) / segmentSize;
    if (inRange > READS_PER_PROBE * candidates.untickedCount()) {
      candidates.tick(found, source.keep(found, candidates.list(false, found), inHeadline));
      return;
    }
    for (int from = candidates.first(); from < end; ) {
      int count = source.list().decode(from, end, found, found.length);
      from = count < found.length ? end : found[count - 1] + 1;
      if (inHeadline || !source.others().isEmpty()) {
        count = source.keep(found, candidates.keepUnticked(found, count), inHeadline);
      }
      candidates.tick(found, count);
    }
  }

  /** Leaves, sorted, a batch at most of the docs before a horizon. Returns the new horizon. */
  private static int settle(IntsRefBuilder found, int horizon) {
    int[] docs = found.ints();
    Arrays.sort(docs, 0, found.length());
    int count = 0;
    for (int i = 0; i < found.length() && docs[i] < horizon && count < DocBatch.CAPACITY; i++) {
      docs[count] = docs[i];
      count += count > 0 && docs[i] == docs[count - 1] ? 0 : 1;
    }
    found.setLength(count);
    return count == DocBatch.CAPACITY ? docs[count - 1] + 1 : horizon;
  }

  private static void append(int[] docs, int count, IntsRefBuilder to) {
    to.grow(to.length() + count);
    System.arraycopy(docs, 0, to.ints(), to.length(), count);
    to.setLength(to.length() + count);
  }
}
