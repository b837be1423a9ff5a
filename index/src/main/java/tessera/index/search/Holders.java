package tessera.index.search;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.segment.Lexicon;
import tessera.index.segment.Postings;
import tessera.index.segment.Prefetcher;
import tessera.index.segment.Segment;
import tessera.index.segment.Term;

/**
 * The positions of one segment that have a {@link Sought} word: a union of any number of lists.
 * Most completions have tiny ones, which are read once into a pool. The others are read only where
 * asked. Completions are not even looked for until a position is, or until {@link #gather}.
 */
final class Holders implements Clause {
  /** Reading a member costs about this much less than probing for one. */
  private static final long READS_PER_PROBE = 2;

  /** The positions that are in a list and in all of some others. */
  private record Source(Postings list, List<Postings> others) {
    int keep(int[] positions, int count, boolean inHeadline) {
      int kept = inHeadline ? list.keepHeadline(positions, count) : list.keep(positions, count);
      return keepOthers(positions, kept, inHeadline);
    }

    int keepOthers(int[] positions, int count, boolean inHeadline) {
      int kept = count;
      for (int i = 0; i < others.size(); i++) {
        Postings other = others.get(i);
        kept = inHeadline ? other.keepHeadline(positions, kept) : other.keep(positions, kept);
      }
      return kept;
    }
  }

  static final class Builder {
    private final Segment segment;
    private final Batch batch;
    private final List<Source> sources = new ArrayList<>(1);

    /** As {@link Lexicon#gather} fills it. */
    private final IntsRefBuilder pool = new IntsRefBuilder();

    /** A start whose words are yet to be added. */
    private @Nullable BytesRef ungathered;

    private long listed;
    private boolean hasHeadline;
    private boolean hasStartList;

    Builder(Segment segment, Batch batch) {
      this.segment = segment;
      this.batch = batch;
    }

    void add(Postings list) {
      add(new Source(list, List.of()));
    }

    /** Adds every word that has a start. */
    void addCompletions(BytesRef start) {
      Postings all = segment.postings(Term.start(start));
      if (all == null) {
        ungathered = start;
      } else {
        add(all);
        hasStartList = true;
      }
    }

    /** Sorts the lists. */
    void addIntersection(List<Postings> lists) {
      lists.sort(Comparator.comparingInt(Postings::size));
      add(new Source(lists.getFirst(), lists.subList(1, lists.size())));
    }

    int sourceCount() {
      return sources.size();
    }

    /** Ends the use of the builder. */
    Holders build() {
      return new Holders(this);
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

  private Holders(Builder parts) {
    this.parts = parts;
    sources = parts.sources;
    segmentSize = parts.segment.size();
  }

  /** Finds the completions now, after which {@link #size} is a fair guide for a plan. */
  void gather() {
    parts.gather();
  }

  static boolean areGathered(List<Holders> words) {
    return words.isEmpty() || words.stream().allMatch(Holders::isGathered);
  }

  private boolean isGathered() {
    return parts.ungathered == null;
  }

  Builder toBuilder() {
    Builder copy = new Builder(parts.segment, parts.batch);
    sources.forEach(copy::add);
    copy.pool.copyInts(parts.pool.get());
    copy.hasHeadline = parts.hasHeadline;
    copy.hasStartList = parts.hasStartList;
    copy.ungathered = parts.ungathered;
    return copy;
  }

  int sourceCount() {
    return sources.size();
  }

  /** The list of one word, if that is all there is to this. */
  @Nullable Postings asWord() {
    return isOneList() && !parts.hasStartList ? sources.getFirst().list() : null;
  }

  boolean isEmpty() {
    return size() == 0;
  }

  /** False if no member has the word in a headline field. */
  boolean mayHaveHeadline() {
    return parts.hasHeadline || !isGathered();
  }

  @Override
  public int size() {
    return isGathered()
        ? (int) Math.min(segmentSize, parts.listed + parts.pool.length())
        : segmentSize;
  }

  @Override
  public int keep(int[] positions, int count) {
    return keep(positions, count, false);
  }

  /** Keeps the members that have the word in a headline field. */
  int keepHeadline(int[] positions, int count) {
    return keep(positions, count, true);
  }

  /** Reads every list up to one horizon, which is drawn in whenever more turn up than fit. */
  @Override
  public int read(int from, int to, int want, Batch batch) {
    gather();
    if (isEmpty()) {
      batch.count = 0;
      return to;
    }
    if (isOneList()) {
      return new Listed(sources.getFirst().list()).read(from, to, want, batch);
    }
    // Visiting a list has a cost of its own, so ask for a member or two of each.
    long expected = Math.min(Math.max(want, 2L * sources.size()), Batch.CAPACITY * 3 / 4);
    int horizon = (int) Math.min(to, from + expected * segmentSize / size());
    warm();
    IntsRefBuilder found = batch.aside().gathered;
    found.clear();
    for (int i = 0; i < parts.pool.length(); i++) {
      int position = parts.pool.intAt(i) >>> 1;
      if (Integer.compareUnsigned(position - from, horizon - from) < 0) {
        found.append(position);
      }
    }
    for (Source source : sources) {
      int count = source.list().decode(from, horizon, batch.positions, Batch.CAPACITY);
      horizon = count == Batch.CAPACITY ? batch.positions[count - 1] + 1 : horizon;
      append(batch.positions, source.keepOthers(batch.positions, count, false), found);
      if (found.length() > 4 * Batch.CAPACITY) {
        horizon = settle(found, horizon);
      }
    }
    horizon = settle(found, horizon);
    batch.count = found.length();
    System.arraycopy(found.ints(), 0, batch.positions, 0, batch.count);
    return horizon;
  }

  /** The first visit to each list is a cache miss, and these can overlap. */
  private void warm() {
    if (!warm) {
      warm = true;
      new Prefetcher().heads(sources.stream().map(Source::list).toList());
    }
  }

  private boolean isOneList() {
    return isOneSource() && sources.getFirst().others().isEmpty();
  }

  private boolean isOneSource() {
    return sources.size() == 1 && parts.pool.length() == 0 && isGathered();
  }

  private int keep(int[] positions, int count, boolean inHeadline) {
    if (count == 0) {
      return 0;
    }
    gather();
    if (isEmpty()) {
      return 0;
    }
    if (isOneSource()) {
      return sources.getFirst().keep(positions, count, inHeadline);
    }
    warm();
    Candidates candidates = parts.batch.aside().candidates;
    candidates.reset(positions, count);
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
    return candidates.list(true, positions);
  }

  private void tick(Source source, Candidates candidates, boolean inHeadline) {
    int[] found = parts.batch.aside().positions;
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

  /** Leaves, sorted, a batch at most of the positions before a horizon. Returns the new horizon. */
  private static int settle(IntsRefBuilder found, int horizon) {
    int[] positions = found.ints();
    Arrays.sort(positions, 0, found.length());
    int count = 0;
    for (int i = 0; i < found.length() && positions[i] < horizon && count < Batch.CAPACITY; i++) {
      positions[count] = positions[i];
      count += count > 0 && positions[i] == positions[count - 1] ? 0 : 1;
    }
    found.setLength(count);
    return count == Batch.CAPACITY ? positions[count - 1] + 1 : horizon;
  }

  private static void append(int[] positions, int count, IntsRefBuilder to) {
    to.grow(to.length() + count);
    System.arraycopy(positions, 0, to.ints(), to.length(), count);
    to.setLength(to.length() + count);
  }
}
