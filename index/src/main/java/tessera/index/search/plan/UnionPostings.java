package tessera.index.search.plan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.apache.lucene.util.IntsRef;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.SearchContext;
import tessera.index.postings.DensePostings;
import tessera.index.postings.DocMarks;
import tessera.index.postings.InlinePostings;
import tessera.index.postings.PostingList;
import tessera.index.postings.Postings;
import tessera.index.segment.LiveSegment;

/**
 * The docs of one segment that are in any of some lists, such as those of a word, its synonyms, its
 * completions and its typos. One search uses it, and adds all the lists before it reads any.
 */
public final class UnionPostings implements WordClause {
  /** With more lists than this, their misses overlap without the help of other segments. */
  private static final int MAX_LOADED = 4;

  private static final int FEW_CANDIDATES = 32;

  /** Passing over so many docs of a bitmap costs about as much as reading a member. */
  private static final int DOCS_PER_READ = 160;

  /** A pool is read whole so many times before it is worth sorting. */
  private static final int MAX_PASSES_OF_POOL = 12;

  /** The most docs that {@link #collect} holds at once. */
  private static final int MAX_COLLECTED = 8 * DocBatch.CAPACITY;

  private static final int MEMBER = 2 * Postings.IN_HEADLINE;

  private static final IntsRef NO_POOL = new IntsRef();

  private final int segmentSize;
  private final UnionScratch scratch;
  private final List<Postings> lists = new ArrayList<>(2);
  private List<Conjunction> conjunctions = List.of();

  /** The {@linkplain PostingList postings} of many short lists, in no order. */
  private IntsRef pool = NO_POOL;

  private int passesOfPool;

  private @Nullable Consumer<UnionPostings> pending;
  private long pendingSize;
  private long listed;
  private long readCost;
  private boolean hasHeadline;

  /** Made for the first read. */
  private @Nullable Sieve sieve;

  public UnionPostings(int segmentSize, DocBatch batch) {
    this(segmentSize, batch.aside());
  }

  private UnionPostings(int segmentSize, UnionScratch scratch) {
    this.segmentSize = segmentSize;
    this.scratch = scratch;
  }

  public void add(Postings list) {
    lists.add(list);
    listed += list.size();
    readCost += list.isDense() ? costOfBitmap(segmentSize) : list.size();
    hasHeadline |= list.hasHeadline();
  }

  /**
   * Adds the docs that are in all of some lists, of which the first is the shortest.
   *
   * @param inHeadline whether they must have each word in a headline field
   */
  public void addIntersection(List<Postings> all, boolean inHeadline) {

    if (all.size() == 1 && (!inHeadline || all.getFirst().isAllInHeadline())) {
      add(all.getFirst());
      return;
    }
    List<UnionPostings> parts = new ArrayList<>(all.size());
    for (Postings list : all) {
      parts.add(new UnionPostings(segmentSize, scratch));
      parts.getLast().add(list);
    }
    add(new Conjunction(parts, inHeadline));
  }

  /** The same for unions, of which at least one puts off no lists. It takes over their list. */
  public void addIntersectionOfUnions(List<UnionPostings> unions, boolean inHeadline) {
    unions.sort(
        Comparator.comparingLong(union -> union.isGauged() ? union.size() : Long.MAX_VALUE));
    add(new Conjunction(unions, inHeadline));
  }

  /** Adds those members of another that have the word in a headline field. */
  public void addHeadlinesOf(UnionPostings other) {
    other.gauge();
    add(new Conjunction(List.of(other), true));
  }

  /** Adds postings in any order, which it does not change. */
  public void addPool(IntsRef postings) {
    passesOfPool = postings.length == 0 ? passesOfPool : 0;
    if (pool.length == 0) {
      pool = postings;
    } else if (postings.length > 0) {
      int[] both = Arrays.copyOf(pool.ints, pool.length + postings.length);
      System.arraycopy(postings.ints, 0, both, pool.length, postings.length);
      pool = new IntsRef(both, 0, both.length);
    }
    listed += postings.length;
    readCost += postings.length;
    hasHeadline |= postings.length > 0;
  }

  /** The same for ascending ones. */
  public void addSortedPool(IntsRef postings) {
    boolean wasEmpty = pool.length == 0;
    boolean wasSorted = wasEmpty || passesOfPool > MAX_PASSES_OF_POOL;
    addPool(postings);
    if (wasSorted && postings.length > 0) {
      passesOfPool = MAX_PASSES_OF_POOL + 1;
      if (!wasEmpty) {
        Arrays.sort(pool.ints);
      }
    }
  }

  /** Adds another's members, but for any that it has put off. */
  public void addGauged(UnionPostings other) {
    for (int i = 0; i < other.lists.size(); i++) {
      add(other.lists.get(i));
    }
    for (int i = 0; i < other.conjunctions.size(); i++) {
      add(other.conjunctions.get(i));
    }
    if (other.passesOfPool > MAX_PASSES_OF_POOL) {
      addSortedPool(other.pool);
    } else {
      addPool(other.pool);
    }
  }

  /** Whether it is not too long to read, and may have far fewer postings than it counts for. */
  public boolean mayShrinkBeside(UnionPostings other, int longest) {
    return size() <= longest
        && (!conjunctions.isEmpty() || (!lists.getFirst().isDense() && other.size() >= size() / 2));
  }

  /**
   * Appends its {@linkplain PostingList postings}, less those that another union has as well.
   * Returns false, with none appended, if they are more than so many. It leaves the batch alone.
   */
  public boolean appendRest(@Nullable UnionPostings other, int most, IntsRefBuilder rest) {
    int before = rest.length();
    UnionScratch.Frame frame = scratch.settling();
    IntsRefBuilder found = scratch.emptyPool();
    long span = (long) segmentSize * (DocBatch.CAPACITY / 2) / Math.max(1, size());
    for (int from = 0; from < segmentSize && !isEmpty(); ) {
      int to = (int) Math.min(segmentSize, from + span);
      found.clear();
      if (!collect(from, to, false, found) || found.length() > DocBatch.CAPACITY) {
        span /= 2;
        if (span > 0) {
          continue;
        }
      } else if (found.length() > 0) {
        System.arraycopy(found.ints(), 0, frame.docs, 0, found.length());
        appendRest(other, Shortcut.Values.sortDistinct(frame.docs, found.length()), frame, rest);
      }
      // It gives up as soon as it has found twice the share that it has read.
      if (span == 0 || rest.length() - before > Math.min(most, 16 + 2L * most * to / segmentSize)) {
        rest.setLength(before);
        return false;
      }
      from = to;
    }
    return true;
  }

  /**
   * Puts off adding some lists until a doc needs them, or until {@link #gauge}.
   *
   * @param sizeGuess what they count for in {@link #size} until then; at least 1
   */
  public void addLater(Consumer<UnionPostings> adds, long sizeGuess) {
    pending = pending == null ? adds : pending.andThen(adds);
    pendingSize += sizeGuess;
  }

  /** Adds another's members, and puts that off if the other has put off any. */
  public void addAll(UnionPostings other) {
    if (other.pending == null) {
      other.addTo(this);
    } else {
      addLater(other::addTo, other.size());
    }
  }

  /** Adds any lists that were put off, which makes {@link #size} a fair guide for a plan. */
  public void gauge() {
    Consumer<UnionPostings> adds = pending;
    if (adds != null) {
      pending = null;
      pendingSize = 0;
      adds.accept(this);
    }
  }

  /** A plan counts on a list's size to say whether it is a bitmap, which a merged one's may not. */
  @Override
  public @Nullable Postings asWord() {
    if (!isOneList()) {
      return null;
    }
    Postings list = lists.getFirst();
    boolean denseAsWord =
        list.size() > InlinePostings.MAX_SIZE && DensePostings.suits(list.size(), segmentSize);
    return list.isDense() == denseAsWord ? list : null;
  }

  @Override
  public boolean isGauged() {
    return pending == null;
  }

  public boolean isEmpty() {
    return size() == 0;
  }

  /** False if no member has the word in a headline field. */
  public boolean mayHaveHeadline() {
    return hasHeadline || pending != null;
  }

  /** Only a guess while it puts off adding lists. */
  @Override
  public int size() {
    return (int) Math.min(segmentSize, listed + pendingSize);
  }

  @Override
  public int keep(int[] docs, int count) {
    return keep(docs, count, false);
  }

  /** Keeps the members that have. */
  public int keepHeadline(int[] docs, int count) {
    return keep(docs, count, true);
  }

  @Override
  public int loadStart(int from, int link) {
    int sum = 0;
    for (int i = 0; i < Math.min(lists.size(), MAX_LOADED); i++) {
      sum += lists.get(i).loadFrom(from, link);
    }
    return sum;
  }

  /** It leaves alone the lists that are put off, since the docs may never get as far as this. */
  @Override
  public int load(int[] docs, int count, int link) {
    int sum = 0;
    for (int i = 0; i < Math.min(lists.size(), MAX_LOADED); i++) {
      sum += lists.get(i).load(docs, count, link, false);
    }
    return sum;
  }

  @Override
  public int read(int from, int to, int want, DocBatch batch) {
    gauge();
    if (sieve == null) {
      sieve = new Sieve(List.of(this), 1, false, List.of(), segmentSize);
    }
    int next = sieve.read(from, to, want, batch);
    batch.count = conjunctions.isEmpty() ? batch.count : keep(batch.docs, batch.count);
    return next;
  }

  /**
   * As {@link #loadStart}, for both ends of a range in each list and in the lead of each
   * intersection. A visit to a list starts with those misses, each of which would wait for another.
   */
  public int loadEnds(int first, int last, int link) {
    int sum = 0;
    for (int i = 0; i < lists.size(); i++) {
      sum += lists.get(i).loadFrom(first, link) + lists.get(i).loadFrom(last, link);
    }
    for (int i = 0; i < conjunctions.size(); i++) {
      sum += conjunctions.get(i).lead().loadEnds(first, last, link);
    }
    return sum;
  }

  /** The same for all that a {@link #cover} of a range will read of its sorted lists. */
  int loadRange(int from, int to) {
    int sum = 0;
    for (int i = 0; i < lists.size(); i++) {
      sum += lists.get(i).loadRange(from, to, Integer.MAX_VALUE);
    }
    for (int i = 0; i < conjunctions.size(); i++) {
      sum += conjunctions.get(i).loadRange(from, to);
    }
    return sum;
  }

  /** As {@link Postings#mark}. */
  public void mark(DocMarks marks, int mark) {
    mark(marks, mark, scratch.frame);
  }

  /** False only if it has none. It tries intersections only if they have few candidates. */
  public boolean mayHaveMember(DocBatch batch) {
    if (pending != null || conjunctions.isEmpty() || listed > FEW_CANDIDATES) {
      return !isEmpty();
    }
    return read(0, segmentSize, DocBatch.CAPACITY, batch) < segmentSize || batch.count > 0;
  }

  /**
   * How many members pass some filters and are not deleted, or any from {@code enough} up to that.
   */
  public int countLive(
      LiveSegment live,
      List<DocFilter> filters,
      int enough,
      DocBatch batch,
      SearchContext context) {
    int count = 0;
    for (int from = 0, want = enough; from < segmentSize && count < enough && !isEmpty(); ) {
      context.check();
      want = Math.min(4 * want, DocBatch.CAPACITY);
      from = read(from, segmentSize, want, batch);
      for (int i = 0, kept = DocFilter.keepAll(filters, batch.docs, batch.count); i < kept; i++) {
        count += live.isLive(batch.docs[i]) ? 1 : 0;
      }
    }
    return count;
  }

  /** Whether {@link #cover} sets the bits of its members alone. */
  boolean coversExactly() {
    gauge();
    return conjunctions.stream().allMatch(Conjunction::coversExactly);
  }

  boolean isOneList() {
    return pending == null && lists.size() == 1 && conjunctions.isEmpty() && pool.length == 0;
  }

  /** Takes one that {@link #isOneList}. */
  Clause asClause(boolean inHeadline) {
    return inHeadline ? new InHeadline(lists.getFirst()) : new Listed(lists.getFirst());
  }

  /** About what a {@link #cover} of the whole segment takes, in members read. */
  long readCost() {
    return readCost + pendingSize;
  }

  /** The same for one bitmap. */
  static long costOfBitmap(int segmentSize) {
    return segmentSize / DOCS_PER_READ;
  }

  /**
   * As {@link Postings#orWords}, for all members or those in a headline. If it has intersections,
   * it may set the bits of other docs too.
   */
  void cover(int firstWord, int count, long[] words, boolean inHeadline) {
    cover(firstWord, count, words, inHeadline, scratch.frame);
  }

  void cover(int firstWord, int count, long[] words, boolean inHeadline, UnionScratch.Frame frame) {
    gauge();
    long[] ofAll = inHeadline ? null : words;
    long[] ofHeadline = inHeadline ? words : null;
    if (pool.length > 0) {
      int first = startOfPool(firstWord << 6);
      for (int i = first, end = endOfPool(first, (firstWord + count) << 6); i < end; i++) {
        PostingList.setBits(pool.ints[i], firstWord, count, ofAll, ofHeadline);
      }
    }
    for (int i = 0; i < lists.size(); i++) {
      lists.get(i).orWords(firstWord, count, ofAll, ofHeadline);
    }
    for (int i = 0; i < conjunctions.size(); i++) {
      conjunctions.get(i).cover(firstWord, count, words, inHeadline, frame);
    }
  }

  /**
   * Appends about what {@link #cover} would set of a range, in no order and with repeats. Returns
   * false, with only some appended, if they are too many.
   */
  boolean collect(int from, int to, boolean inHeadline, IntsRefBuilder into) {
    gauge();
    int[] docs = scratch.decoded;
    for (int i = 0; i < lists.size(); i++) {
      Postings list = lists.get(i);
      for (int next = from; next < to; ) {
        int count =
            inHeadline
                ? list.decodeHeadline(next, to, docs, docs.length)
                : list.decode(next, to, docs, docs.length);
        if (into.length() + count > MAX_COLLECTED) {
          return false;
        }
        into.grow(into.length() + count);
        System.arraycopy(docs, 0, into.ints(), into.length(), count);
        into.setLength(into.length() + count);
        next = count < docs.length ? to : docs[count - 1] + 1;
      }
    }
    for (int i = 0; i < conjunctions.size(); i++) {
      Conjunction some = conjunctions.get(i);
      if (!some.lead().collect(from, to, inHeadline || some.needsHeadline(), into)) {
        return false;
      }
    }
    return pool.length == 0 || collectPool(from, to, inHeadline, into);
  }

  void mark(DocMarks marks, int mark, UnionScratch.Frame frame) {
    gauge();
    if (pool.length > 0) {
      int first = startOfPool(marks.doc(0));
      marks.add(pool.ints, first, endOfPool(first, marks.doc(marks.count() - 1) + 1), mark);
    }
    for (int i = 0; i < lists.size(); i++) {
      marks.add(lists.get(i), segmentSize, mark);
    }
    for (int i = 0; i < conjunctions.size(); i++) {
      conjunctions.get(i).mark(marks, mark, frame);
    }
  }

  private void add(Conjunction some) {
    boolean mayBeInHeadline = true;
    for (UnionPostings part : some.parts()) {
      if (part.isEmpty() || (some.needsHeadline() && !part.mayHaveHeadline())) {
        return;
      }
      mayBeInHeadline &= part.mayHaveHeadline();
    }
    conjunctions = conjunctions.isEmpty() ? new ArrayList<>(2) : conjunctions;
    conjunctions.add(some);
    listed += some.lead().size();
    readCost += some.lead().readCost();
    hasHeadline |= mayBeInHeadline;
  }

  private void addTo(UnionPostings other) {
    gauge();
    other.addGauged(this);
  }

  /** For some ascending docs of a frame. The tests that drop the most go first. */
  private void appendRest(
      @Nullable UnionPostings other, int found, UnionScratch.Frame frame, IntsRefBuilder rest) {
    int[] docs = frame.docs;
    int[] marks = frame.marks.marks;
    boolean isOneIntersection = conjunctions.size() == 1 && lists.isEmpty() && pool.length == 0;
    int count = isOneIntersection ? conjunctions.getFirst().thin(docs, found) : found;
    if (count == 0) {
      return;
    }
    frame.marks.start(docs, count);
    if (other != null) {
      other.mark(frame.marks, MEMBER, frame.inner());
    }
    int left = 0;
    for (int i = 0; i < count; i++) {
      docs[left] = docs[i];
      frame.places[left] = marks[i];
      left += 1 - (marks[i] & Postings.IN_HEADLINE);
    }
    if (left > 0) {
      frame.marks.start(docs, left);
      mark(frame.marks, MEMBER, frame.inner());
    }
    for (int i = 0; i < left; i++) {
      if ((marks[i] & ~frame.places[i]) != 0) {
        rest.append(PostingList.posting(docs[i], marks[i] & Postings.IN_HEADLINE));
      }
    }
  }

  private int keep(int[] docs, int count, boolean inHeadline) {
    if (count == 0) {
      return 0;
    }
    gauge();
    if (isOneList()) {
      Postings list = lists.getFirst();
      return inHeadline ? list.keepHeadline(docs, count) : list.keep(docs, count);
    }
    int shift = Integer.numberOfTrailingZeros(inHeadline ? Postings.IN_HEADLINE : MEMBER);
    return isEmpty() ? 0 : scratch.keepInOrder(docs, count, (some, all) -> keep(some, all, shift));
  }

  private int keep(int[] ascending, int count, int shiftOfMark) {
    scratch.marks.start(ascending, count);
    mark(scratch.marks, MEMBER);
    int[] marks = scratch.marks.marks;
    int kept = 0;
    for (int i = 0; i < count; i++) {
      ascending[kept] = ascending[i];
      kept += (marks[i] >>> shiftOfMark) & 1;
    }
    return kept;
  }

  private boolean collectPool(int from, int to, boolean inHeadline, IntsRefBuilder into) {
    // Unsorted, it would be too long for any range.
    passesOfPool = Math.max(passesOfPool, pool.length > MAX_COLLECTED ? MAX_PASSES_OF_POOL : 0);
    int first = startOfPool(from);
    int end = endOfPool(first, to);
    if (into.length() + end - first > MAX_COLLECTED) {
      return false;
    }
    into.grow(into.length() + end - first + 1);
    int[] docs = into.ints();
    int next = into.length();
    int anywhere = inHeadline ? 0 : 1;
    for (int i = first; i < end; i++) {
      int doc = PostingList.docOf(pool.ints[i]);
      docs[next] = doc;
      next += (~((doc - from) | (to - 1 - doc)) >>> (Integer.SIZE - 1)) & (pool.ints[i] | anywhere);
    }
    into.setLength(next);
    return true;
  }

  /** No posting before this index is of a doc or a later one. It may sort the pool. */
  private int startOfPool(int doc) {
    if (passesOfPool <= MAX_PASSES_OF_POOL && ++passesOfPool > MAX_PASSES_OF_POOL) {
      pool = new IntsRef(Arrays.copyOf(pool.ints, pool.length), 0, pool.length);
      Arrays.sort(pool.ints);
    }
    return passesOfPool > MAX_PASSES_OF_POOL ? indexInPool(0, doc) : 0;
  }

  /** No posting from this index on is of a doc before that one. */
  private int endOfPool(int start, int doc) {
    return passesOfPool > MAX_PASSES_OF_POOL && doc < segmentSize
        ? indexInPool(start, doc)
        : pool.length;
  }

  private int indexInPool(int least, int doc) {
    return DocBatch.lowerBound(pool.ints, least, pool.length, PostingList.posting(doc, 0));
  }
}
