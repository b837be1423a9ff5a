package tessera.index.search.plan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;
import tessera.index.io.Loads;
import tessera.index.postings.PostingList;
import tessera.index.postings.Postings;

/**
 * The docs of one segment that are in any of some lists, such as those of a word, its synonyms, its
 * completions and its typos. One search uses it, and adds all the lists before it reads any.
 */
public final class UnionPostings implements Clause {
  /** Reading a member past the {@link Candidates} costs about this much less than a probe. */
  private static final long READS_PER_PROBE = 5;

  private static final IntsRef NO_POOL = new IntsRef();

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

  private final int segmentSize;
  private final UnionScratch scratch;
  private final List<Source> sources = new ArrayList<>(2);

  /** The {@linkplain PostingList postings} of many short lists, in no order. */
  private IntsRef pool = NO_POOL;

  private @Nullable Consumer<UnionPostings> pending;
  private long listed;
  private boolean hasHeadline;
  private boolean hasMergedList;
  private boolean warm;

  public UnionPostings(int segmentSize, DocBatch batch) {
    this.segmentSize = segmentSize;
    scratch = batch.aside();
  }

  public void add(Postings list) {
    add(new Source(list, List.of()));
  }

  /** Adds a list that is no term's own. */
  public void addMerged(Postings list) {
    add(list);
    hasMergedList = true;
  }

  /** Adds the docs that are in all of some lists, which it sorts. */
  public void addIntersection(List<Postings> lists) {
    lists.sort(Comparator.comparingInt(Postings::size));
    add(new Source(lists.getFirst(), lists.subList(1, lists.size())));
  }

  /** Adds postings in any order. A union takes just one such pool. */
  public void addPool(IntsRef postings) {
    pool = postings;
    listed += postings.length;
    hasHeadline |= postings.length > 0;
  }

  /** Puts off adding some lists until a doc needs them, or until {@link #gauge}. */
  public void addLater(Consumer<UnionPostings> adds) {
    pending = adds;
  }

  /** A union that starts with this one's members. */
  public UnionPostings copy(DocBatch batch) {
    UnionPostings copy = new UnionPostings(segmentSize, batch);
    if (pending == null) {
      addTo(copy);
    } else {
      copy.addLater(this::addTo);
    }
    return copy;
  }

  /** Adds any lists that were put off, which makes {@link #size} a fair guide for a plan. */
  public void gauge() {
    Consumer<UnionPostings> adds = pending;
    if (adds != null) {
      pending = null;
      adds.accept(this);
    }
  }

  /** Whether none has put off adding lists. */
  public static boolean areGauged(List<UnionPostings> unions) {
    for (int i = 0; i < unions.size(); i++) {
      if (unions.get(i).pending != null) {
        return false;
      }
    }
    return true;
  }

  /** The list of one term, if that is all there is to this. */
  @Nullable Postings asWord() {
    return isOneList() && pending == null && !hasMergedList ? sources.getFirst().list() : null;
  }

  public boolean isEmpty() {
    return size() == 0;
  }

  /** False if no member has the word in a headline field. */
  public boolean mayHaveHeadline() {
    return hasHeadline || pending != null;
  }

  @Override
  public int size() {
    return pending != null ? segmentSize : (int) Math.min(segmentSize, listed);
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
  public int read(int from, int to, int want, DocBatch batch) {
    gauge();
    if (isEmpty()) {
      batch.count = 0;
      return to;
    }
    if (isOneList()) {
      return new Listed(sources.getFirst().list()).read(from, to, want, batch);
    }
    // Visiting a list has a cost of its own, so ask for a few members of each.
    long expected = Math.min(Math.max(want, 4L * sources.size()), DocBatch.CAPACITY * 7 / 8);
    long span = Math.min(DocWindow.SPAN, expected * segmentSize / size());
    int end = (int) Math.min(to, from + span);
    warm();
    DocWindow window = scratch.takeWindow();
    for (int i = 0; i < pool.length; i++) {
      int offset = PostingList.docOf(pool.ints[i]) - from;
      if (Integer.compareUnsigned(offset, end - from) < 0) {
        window.add(offset);
      }
    }
    int horizon = end;
    for (Source source : sources) {
      int count = source.list().decode(from, horizon, batch.docs, DocBatch.CAPACITY);
      horizon = count == DocBatch.CAPACITY ? batch.docs[count - 1] + 1 : horizon;
      window.add(batch.docs, source.keepOthers(batch.docs, count, false), from);
    }
    int next = window.drain(from, end, horizon, batch);
    scratch.giveBack(window);
    return next;
  }

  /**
   * Writes the members as a bitmap, in which bit b of {@code bits[i]} stands for doc {@code 64 *
   * (firstLong + i) + b}.
   *
   * @param longCount at most {@link UnionScratch#BITMAP_LONGS}, and all must start in the segment
   */
  public void readBits(int firstLong, long[] bits, int longCount) {
    gauge();
    int first = firstLong << 6;
    int end = Math.min(segmentSize, (firstLong + longCount) << 6);
    Arrays.fill(bits, 0, longCount, 0);
    for (int i = 0; i < pool.length; i++) {
      int offset = PostingList.docOf(pool.ints[i]) - first;
      if (Integer.compareUnsigned(offset, end - first) < 0) {
        bits[offset >>> 6] |= 1L << offset;
      }
    }
    for (Source source : sources) {
      if (source.list().isDense() && source.others().isEmpty()) {
        addDense(source.list(), firstLong, bits, longCount);
      } else {
        addSparse(source, first, end, bits);
      }
    }
  }

  /** About what {@link #readBits} of the whole segment takes, in members read. */
  public long bitsCost() {
    gauge();
    long cost = pool.length;
    for (Source source : sources) {
      cost += source.list().isDense() ? segmentSize / (2 * Long.SIZE) : source.list().size();
    }
    return cost;
  }

  private void add(Source source) {
    sources.add(source);
    listed += source.list().size();
    hasHeadline |= source.list().hasHeadline();
  }

  private void addTo(UnionPostings other) {
    gauge();
    sources.forEach(other::add);
    other.addPool(pool);
    other.hasMergedList |= hasMergedList;
  }

  private boolean isOneList() {
    return isOneSource() && sources.getFirst().others().isEmpty();
  }

  private boolean isOneSource() {
    return sources.size() == 1 && pool.length == 0;
  }

  /** The first visit to each list is a cache miss, and these can overlap. */
  private void warm() {
    int sum = 0;
    for (int i = 0; !warm && i < sources.size(); i++) {
      sum += sources.get(i).list().loadHead();
    }
    Loads.keep(sum);
    warm = true;
  }

  /** Collects each list's members among the docs, by probing it or by reading it through. */
  private int keep(int[] docs, int count, boolean inHeadline) {
    if (count == 0) {
      return 0;
    }
    gauge();
    if (isOneSource()) {
      return sources.getFirst().keep(docs, count, inHeadline);
    }
    if (isEmpty()) {
      return 0;
    }
    warm();
    int first = docs[0];
    int last = docs[0];
    for (int i = 1; i < count; i++) {
      first = Math.min(first, docs[i]);
      last = Math.max(last, docs[i]);
    }
    long longestRead = READS_PER_PROBE * count * segmentSize / (last + 1 - first);
    scratch.candidates.reset(docs, count);
    scratch.found.clear();
    findInPool(inHeadline);
    for (Source source : sources) {
      if (inHeadline && !source.list().hasHeadline()) {
        continue;
      }
      if (source.list().size() > longestRead || source.list().isDense()) {
        System.arraycopy(docs, 0, scratch.docs, 0, count);
        scratch.found.add(scratch.docs, source.keep(scratch.docs, count, inHeadline));
      } else {
        findByReading(source, first, last + 1, inHeadline);
      }
    }
    return scratch.found.keep(docs, count);
  }

  private void findInPool(boolean inHeadline) {
    int[] likely = scratch.docs;
    for (int from = 0; from < pool.length; from += likely.length) {
      int count = 0;
      for (int i = from; i < Math.min(pool.length, from + likely.length); i++) {
        int doc = PostingList.docOf(pool.ints[i]);
        if (scratch.candidates.mayHave(doc)
            && (!inHeadline || PostingList.headlineBitOf(pool.ints[i]) != 0)) {
          likely[count++] = doc;
        }
      }
      scratch.found.add(likely, count);
    }
  }

  private void findByReading(Source source, int first, int end, boolean inHeadline) {
    int[] members = scratch.docs;
    for (int from = first; from < end; ) {
      int count = source.list().decode(from, end, members, members.length);
      from = count < members.length ? end : members[count - 1] + 1;
      count = scratch.candidates.keepLikely(members, count);
      if (count > 0) {
        scratch.found.add(
            members,
            inHeadline
                ? source.keep(members, count, true)
                : source.keepOthers(members, count, false));
      }
    }
  }

  private void addDense(Postings list, int firstLong, long[] bits, int longCount) {
    long[] own = scratch.denseBits;
    Arrays.fill(own, 0, longCount, -1L);
    list.andWords(firstLong, own, longCount);
    for (int i = 0; i < longCount; i++) {
      bits[i] |= own[i];
    }
  }

  private void addSparse(Source source, int first, int end, long[] bits) {
    int[] members = scratch.docs;
    for (int from = first; from < end; ) {
      int count = source.list().decode(from, end, members, members.length);
      from = count < members.length ? end : members[count - 1] + 1;
      count = source.keepOthers(members, count, false);
      for (int i = 0; i < count; i++) {
        bits[(members[i] - first) >>> 6] |= 1L << members[i];
      }
    }
  }
}
