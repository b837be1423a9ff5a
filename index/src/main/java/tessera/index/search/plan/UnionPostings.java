package tessera.index.search.plan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;
import tessera.index.SearchContext;
import tessera.index.io.PrefetchBatch;
import tessera.index.postings.DensePostings;
import tessera.index.postings.InlinePostings;
import tessera.index.postings.PostingList;
import tessera.index.postings.Postings;
import tessera.index.segment.LiveSegment;

/**
 * The docs of one segment that are in any of some lists, such as those of a word, its synonyms, its
 * completions and its typos. One search uses it, and adds all the lists before it reads any.
 */
public final class UnionPostings implements Clause {
  /** Reading a member past the {@link DocBloomFilter} costs about this much less than a probe. */
  private static final long READS_PER_PROBE = 5;

  /** With more lists than this, their misses overlap without the help of other segments. */
  private static final int MAX_LOADED = 4;

  private static final long MEMBERS_PER_VISIT = 4;

  /** Members that a second union is to test, which will leave few of them. */
  private static final long CANDIDATES_PER_VISIT = 24;

  private static final int MAX_LINES_AHEAD = 32;

  private static final int FEW_CANDIDATES = 32;

  /** Finding a member's place in a batch costs about as much as so many probes. */
  private static final int PROBES_PER_MARK = 2;

  private static final IntsRef NO_POOL = new IntsRef();

  /**
   * The docs that are in a list, in all of some others, and pass the tests of some unions.
   *
   * @param needsHeadline whether they must have those words in a headline field
   */
  private record Source(
      Postings list, List<Postings> others, boolean needsHeadline, List<Nested> unions) {
    boolean isList() {
      return others.isEmpty() && !needsHeadline && unions.isEmpty();
    }

    int keep(int[] docs, int count, boolean inHeadline) {
      int kept =
          inHeadline || needsHeadline ? list.keepHeadline(docs, count) : list.keep(docs, count);
      return keepOthers(docs, kept, inHeadline);
    }

    /** As {@link Postings#decode}, for the candidates that the list gives. */
    int decode(int from, int to, int[] docs, int limit) {
      return needsHeadline
          ? list.decodeHeadline(from, to, docs, limit)
          : list.decode(from, to, docs, limit);
    }

    /** Takes such candidates. */
    int keepOthers(int[] docs, int count, boolean inHeadline) {
      int kept = count;
      for (int i = 0; i < others.size(); i++) {
        Postings other = others.get(i);
        kept =
            inHeadline || needsHeadline ? other.keepHeadline(docs, kept) : other.keep(docs, kept);
      }
      for (int i = 0; i < unions.size() && kept > 0; i++) {
        Nested nested = unions.get(i);
        kept = nested.union.keepWithoutScratch(docs, kept, inHeadline || nested.needsHeadline);
      }
      return kept;
    }
  }

  private record Nested(UnionPostings union, boolean needsHeadline) {}

  private final int segmentSize;
  private final UnionScratch scratch;
  private final List<Source> sources = new ArrayList<>(2);

  /** The {@linkplain PostingList postings} of many short lists, in no order. */
  private IntsRef pool = NO_POOL;

  /** The same in order, once that has been needed. */
  private int @Nullable [] sortedPool;

  private @Nullable Consumer<UnionPostings> pending;
  private long pendingSize;
  private long listed;
  private boolean hasHeadline;

  public UnionPostings(int segmentSize, DocBatch batch) {
    this(segmentSize, batch.aside());
  }

  private UnionPostings(int segmentSize, UnionScratch scratch) {
    this.segmentSize = segmentSize;
    this.scratch = scratch;
  }

  public void add(Postings list) {
    add(new Source(list, List.of(), false, List.of()));
  }

  /**
   * Adds the docs that are in all of some lists, of which the first is the shortest.
   *
   * @param inHeadline whether they must have each word in a headline field
   */
  public void addIntersection(List<Postings> lists, boolean inHeadline) {

    add(new Source(lists.getFirst(), lists.subList(1, lists.size()), inHeadline, List.of()));
  }

  /** The same for unions, of which at least one has no pool and puts off no lists. */
  public void addIntersectionOfUnions(List<UnionPostings> unions, boolean inHeadline) {
    unions.sort(
        Comparator.comparing(
                (UnionPostings union) -> union.pending != null || union.pool.length > 0)
            .thenComparingInt(UnionPostings::size));
    List<Nested> rest = unions.stream().skip(1).map(one -> new Nested(one, inHeadline)).toList();
    for (Source lead : unions.getFirst().sources) {
      List<Nested> all = Stream.concat(lead.unions.stream(), rest.stream()).toList();
      add(new Source(lead.list, lead.others, lead.needsHeadline || inHeadline, all));
    }
  }

  /** Adds those members of a union of plain lists that have the word in a headline field. */
  public void addHeadlinesOf(UnionPostings other) {
    other.gauge();
    other.sources.forEach(source -> add(new Source(source.list, List.of(), true, List.of())));
    int[] postings =
        Arrays.stream(other.pool.ints, 0, other.pool.length)
            .filter(posting -> PostingList.headlineBitOf(posting) == 1)
            .toArray();
    addPool(new IntsRef(postings, 0, postings.length));
  }

  /** Adds postings in any order, which it does not change. */
  public void addPool(IntsRef postings) {
    if (pool.length == 0) {
      pool = postings;
    } else if (postings.length > 0) {
      int[] both = Arrays.copyOf(pool.ints, pool.length + postings.length);
      System.arraycopy(postings.ints, 0, both, pool.length, postings.length);
      pool = new IntsRef(both, 0, both.length);
    }
    listed += postings.length;
    hasHeadline |= postings.length > 0;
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

  /**
   * Its one list, if that is all there is to this and a plan can take it for a word's. A plan
   * counts on a list's size to say whether it is a bitmap, which a merged one's may not.
   */
  @Nullable Postings asWord() {
    if (!isOneList()) {
      return null;
    }
    Postings list = sources.getFirst().list();
    boolean denseAsWord =
        list.size() > InlinePostings.MAX_SIZE && DensePostings.suits(list.size(), segmentSize);
    return list.isDense() == denseAsWord ? list : null;
  }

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

  /** Keeps the members that have the word in a headline field. */
  public int keepHeadline(int[] docs, int count) {
    return keep(docs, count, true);
  }

  @Override
  public int loadStart(int from, int link) {
    int sum = 0;
    for (int i = 0; i < Math.min(sources.size(), MAX_LOADED); i++) {
      sum += sources.get(i).list().loadFrom(from, link);
    }
    return sum;
  }

  /** It leaves alone the lists that are put off, since the docs may never get as far as this. */
  @Override
  public int load(int[] docs, int count, int link) {
    int sum = 0;
    for (int i = 0; i < Math.min(sources.size(), MAX_LOADED); i++) {
      sum += sources.get(i).list().load(docs, count, link, false);
    }
    return sum;
  }

  @Override
  public int read(int from, int to, int want, DocBatch batch) {
    gauge();
    return isOneList()
        ? new Listed(sources.getFirst().list()).read(from, to, want, batch)
        : read(from, to, want, DocFilter.ALL, batch);
  }

  /**
   * As {@link Clause#read}, for the members that pass a filter. It reads every list up to one
   * horizon, which is drawn in whenever more turn up than fit.
   *
   * @param want how many members to try; it and the filter's batches may be as large as {@link
   *     UnionScratch#CAPACITY}
   */
  int read(int from, int to, int want, DocFilter filter, DocBatch batch) {
    gauge();
    if (isEmpty()) {
      batch.count = 0;
      return to;
    }
    // Visiting a list has a cost of its own, so ask for a few members of each.
    long least =
        filter instanceof UnionPostings second
            ? CANDIDATES_PER_VISIT * (sources.size() + second.sources.size())
            : MEMBERS_PER_VISIT * sources.size();
    long expected = Math.max(want * 7L / 8, Math.min(least, DocBatch.CAPACITY / 2));
    int end =
        (int) Math.min(to, from + Math.clamp(expected * segmentSize / size(), 1, DocWindow.SPAN));
    prefetch(from, end, segmentSize);
    DocWindow window = scratch.takeWindow();
    window.start(from, end, filter);
    window.addPostings(pool);
    int horizon = end;
    int[] docs = window.members;
    for (Source source : sources) {
      int count = source.decode(from, horizon, docs, docs.length);
      horizon = count == docs.length ? docs[count - 1] + 1 : horizon;
      window.addMembers(source.keepOthers(docs, count, false));
    }
    int next = window.drain(horizon, batch);
    scratch.giveBack(window);
    return next;
  }

  /** As {@link Postings#orWords}. */
  public void orWords(
      int firstWord, int count, long @Nullable [] words, long @Nullable [] inHeadline) {
    gauge();
    int first = firstWord << 6;
    int end = (int) Math.min(segmentSize, (long) (firstWord + count) << 6);
    if (pool.length > 0) {
      boolean isAll = end - first == segmentSize;
      int[] postings = isAll ? pool.ints : sortedPool();
      int from =
          isAll ? 0 : DocBatch.lowerBound(postings, 0, pool.length, PostingList.posting(first, 0));
      for (int i = from; i < pool.length && PostingList.docOf(postings[i]) < end; i++) {
        PostingList.setBits(postings[i], firstWord, count, words, inHeadline);
      }
    }
    for (int i = 0; i < sources.size(); i++) {
      Source source = sources.get(i);
      if (source.isList()) {
        source.list().orWords(firstWord, count, words, inHeadline);
      } else {
        orIntersection(source, first, end, words, inHeadline);
      }
    }
  }

  /** As {@link #orWords} into cleared words, of all members or of those in a headline. */
  public void setWords(int firstWord, int count, long[] words, boolean inHeadline) {
    Arrays.fill(words, 0, count, 0);
    orWords(firstWord, count, inHeadline ? null : words, inHeadline ? words : null);
  }

  /** Clears the bits that {@link #setWords} would not set. It overwrites the spare words. */
  public void andWords(int firstWord, int count, long[] words, boolean inHeadline, long[] spare) {
    gauge();
    if (!isOneList() || !sources.getFirst().list().isDense()) {
      setWords(firstWord, count, spare, inHeadline);
      for (int i = 0; i < count; i++) {
        words[i] &= spare[i];
      }
    } else if (inHeadline) {
      sources.getFirst().list().andHeadlineWords(firstWord, words, count);
    } else {
      sources.getFirst().list().andWords(firstWord, words, count);
    }
  }

  /** As {@link Postings#mark}, for a batch that is not empty. */
  public void mark(DocMarks marks, int mark) {
    gauge();
    int[] docs = marks.batch.docs;
    int count = marks.batch.count;
    int end = docs[count - 1] + 1;
    if (pool.length > 0) {
      marks.addPostings(pool, mark);
    }
    long longestRead = (long) count * segmentSize / (end - docs[0]) / PROBES_PER_MARK;
    for (int i = 0; i < sources.size(); i++) {
      Source source = sources.get(i);
      if (source.list().size() < longestRead && !source.list().isDense()) {
        for (int from = docs[0]; from < end; ) {
          int read = source.decode(from, end, scratch.docs, scratch.docs.length);
          from = read < scratch.docs.length ? end : scratch.docs[read - 1] + 1;
          markAmongScratch(source, marks.keepLikely(scratch.docs, read), marks, mark);
        }
      } else if (source.isList()) {
        source.list().mark(docs, count, marks.bits, mark);
      } else {
        System.arraycopy(docs, 0, scratch.docs, 0, count);
        markAmongScratch(source, count, marks, mark);
      }
    }
  }

  private void markAmongScratch(Source source, int count, DocMarks marks, int mark) {
    int members = count == 0 ? 0 : source.keep(scratch.docs, count, false);
    if (members > 0) {
      marks.add(scratch.docs, members, mark);
      marks.add(scratch.docs, source.keep(scratch.docs, members, true), Postings.IN_HEADLINE);
    }
  }

  /** False only if it has none. It tries intersections only if they have few candidates. */
  public boolean mayHaveMember(DocBatch batch) {
    if (pending != null || pool.length > 0 || listed > FEW_CANDIDATES) {
      return true;
    }
    for (Source source : sources) {
      int count = source.decode(0, segmentSize, batch.docs, DocBatch.CAPACITY);
      if (source.keepOthers(batch.docs, count, false) > 0) {
        return true;
      }
    }
    return false;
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

  /** About what {@link #orWords} of the whole segment takes, in members read. */
  public long bitsCost() {
    long cost = pool.length + pendingSize;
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
  }

  public boolean isOneList() {
    return pending == null && isOneSource() && sources.getFirst().isList();
  }

  private boolean isOneSource() {
    return sources.size() == 1 && pool.length == 0;
  }

  /** The first read of each list up to a size takes two cache misses, and these can overlap. */
  private void prefetch(int from, int to, long longest) {
    int sum = 0;
    for (int i = 0; i < sources.size(); i++) {
      Postings list = sources.get(i).list();
      sum += list.size() > longest ? 0 : list.loadFrom(from, 0) + list.loadFrom(to - 1, 0);
    }
    for (int i = 0; i < sources.size(); i++) {
      Postings list = sources.get(i).list();
      sum += list.size() > longest ? 0 : list.loadRange(from, to, MAX_LINES_AHEAD);
    }
    PrefetchBatch.keep(sum);
  }

  /** The same for a few probes of the lists past a size. */
  private void prefetchProbes(int[] docs, int count, long shorter) {
    int sum = 0;
    for (int link = 0; link < 2; link++) {
      for (int i = 0; i < sources.size(); i++) {
        Postings list = sources.get(i).list();
        sum += list.size() > shorter ? list.load(docs, count, link, false) : 0;
      }
    }
    PrefetchBatch.keep(sum);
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
    int first = docs[0];
    int last = docs[0];
    for (int i = 1; i < count; i++) {
      first = Math.min(first, docs[i]);
      last = Math.max(last, docs[i]);
    }
    long longestRead = READS_PER_PROBE * count * segmentSize / (last + 1 - first);
    if (count <= FEW_CANDIDATES) {
      prefetchProbes(docs, count, longestRead);
    }
    prefetch(first, last + 1, count <= FEW_CANDIDATES ? longestRead : segmentSize);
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

  /** As {@link #keep}, for a union within another, which is using the scratch. */
  private int keepWithoutScratch(int[] docs, int count, boolean inHeadline) {
    gauge();
    int[] members = new int[count];
    boolean[] isMember = new boolean[count];
    for (int i = 0; pool.length > 0 && i < count; i++) {
      isMember[i] = isPooled(docs[i], 1) || (!inHeadline && isPooled(docs[i], 0));
    }
    for (Source source : sources) {
      System.arraycopy(docs, 0, members, 0, count);
      int found = source.keep(members, count, inHeadline);
      for (int i = 0, next = 0; next < found; i++) {
        if (docs[i] == members[next]) {
          isMember[i] = true;
          next++;
        }
      }
    }
    int kept = 0;
    for (int i = 0; i < count; i++) {
      docs[kept] = docs[i];
      kept += isMember[i] ? 1 : 0;
    }
    return kept;
  }

  private boolean isPooled(int doc, int headlineBit) {
    return Arrays.binarySearch(sortedPool(), PostingList.posting(doc, headlineBit)) >= 0;
  }

  private int[] sortedPool() {
    if (sortedPool == null) {
      sortedPool = Arrays.copyOf(pool.ints, pool.length);
      Arrays.sort(sortedPool);
    }
    return sortedPool;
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
      int count = source.decode(from, end, members, members.length);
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

  private void orIntersection(
      Source source, int first, int end, long @Nullable [] words, long @Nullable [] inHeadline) {
    int[] members = scratch.docs;
    for (int from = first; from < end; ) {
      int count = source.decode(from, end, members, members.length);
      from = count < members.length ? end : members[count - 1] + 1;
      if (words != null) {
        count = source.keepOthers(members, count, false);
        setBits(members, count, first, words);
      }
      if (inHeadline != null) {
        setBits(members, source.keep(members, count, true), first, inHeadline);
      }
    }
  }

  private static void setBits(int[] docs, int count, int first, long[] words) {
    for (int i = 0; i < count; i++) {
      words[(docs[i] - first) >>> 6] |= 1L << docs[i];
    }
  }
}
