package tessera.bench.search.lucene;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.document.IntPoint;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BulkScorer;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.LeafCollector;
import org.apache.lucene.search.Scorable;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;

/** One segment, and its part in the search that is under way. */
final class Leaf implements LeafCollector {
  /** Rank order is cut into so many equal stretches, and each segment knows where they start. */
  static final int FENCES = 4096;

  /** How many postings can be scanned for the cost of one point in a range, and of a query. */
  private static final int POINT_COST = 8;

  private static final int QUERY_COST = 2_000;

  final int maxDoc;
  final Columns columns;
  final int[] fences = new int[FENCES + 1];

  /** Every match before {@link #next}. */
  final IntsRefBuilder found = new IntsRefBuilder();

  private final LeafReader reader;
  private final IndexSearcher searcher;
  private final int fenceWidth;
  private final BinaryDocValues hits;
  private final Conjunction anywhere;
  private final Conjunction inHeadline;
  private final Conjunction headlineCheck;
  private final IntsRefBuilder scratch = new IntsRefBuilder();
  private final int[] batch = new int[Conjunction.WINDOW + Long.SIZE];
  private @Nullable Bits accepted;
  private int next;

  Leaf(LeafReader reader, Columns columns, int listings) throws IOException {
    this.reader = reader;
    this.columns = columns;
    maxDoc = reader.maxDoc();
    searcher = new IndexSearcher(reader);
    searcher.setQueryCache(null);
    fenceWidth = listings / FENCES + 1;
    Arrays.setAll(fences, fence -> countBelow(columns.ranks, fence * fenceWidth));
    // Dense doc values happen to allow random access, so one instance serves every search.
    hits = reader.getBinaryDocValues("hit");
    anywhere = new Conjunction(reader, "text");
    inHeadline = new Conjunction(reader, "headline");
    headlineCheck = new Conjunction(reader, "headline");
  }

  /** Returns false if nothing here matches. */
  boolean open(Ask ask) throws IOException {
    accepted = ask.inStock() ? columns.liveInStock : reader.getLiveDocs();
    next = 0;
    found.clear();
    anywhere.reset();
    inHeadline.reset();
    headlineCheck.reset();
    return anywhere.open(ask.words(), ask.keywords());
  }

  int cost() {
    return anywhere.cost();
  }

  /** No document from here on has this rank or a better one. */
  int bound(int rank) {
    return fences[rank / fenceWidth + 1];
  }

  BytesRef hit(int doc) throws IOException {
    hits.advanceExact(doc);
    return hits.binaryValue();
  }

  /** Adds about so many matches to those found, from before a document. */
  void find(Ask ask, int to, int want) throws IOException {
    if (next < to && want > 0) {
      next = match(ask, anywhere, next, to, want, found);
    }
  }

  void offerFirstTier(Ask ask, Top top) throws IOException {
    int bound = top.bound(this);
    int offered = 0;
    int from = 0;
    for (int step = 32;
        from < found.length() && offered < Top.LIMIT && found.intAt(from) < bound;
        step = Math.min(256, 2 * step)) {
      int count = Math.min(step, found.length() - from);
      System.arraycopy(found.ints(), from, batch, 0, count);
      from += count;
      count = headlineCheck.open(ask.words(), List.of()) ? headlineCheck.keep(0, batch, count) : 0;
      offered += offer(0, batch, Math.min(count, Top.LIMIT - offered), top);
    }
    if (offered < Top.LIMIT && next < bound && inHeadline.open(ask.words(), ask.keywords())) {
      scratch.clear();
      match(ask, inHeadline, next, bound, Top.LIMIT - offered, scratch);
      offer(0, scratch.ints(), Math.min(scratch.length(), Top.LIMIT - offered), top);
    }
  }

  void offerSecondTier(Ask ask, Top top) throws IOException {
    find(ask, top.bound(this), Top.LIMIT - found.length());
    offer(1, found.ints(), Math.min(found.length(), Top.LIMIT), top);
  }

  void offerSorted(Ask ask, Ask.Order order, Top top) throws IOException {
    offerByValue(order, found, top);
    if (next < maxDoc && !offerByRanges(ask, order, top)) {
      while (next < maxDoc) {
        scratch.clear();
        next = match(ask, anywhere, next, maxDoc, 1_024, scratch);
        offerByValue(order, scratch, top);
      }
    }
  }

  @Override
  public void setScorer(Scorable unused) {}

  @Override
  public void collect(int doc) {
    scratch.append(doc);
  }

  /** Tries ever wider ranges of points at the best end. Returns whether one settled the page. */
  private boolean offerByRanges(Ask ask, Ask.Order order, Top top) throws IOException {
    int[] sample = Objects.requireNonNull(columns.sampledKeys.get(order));
    for (double points = firstRange(sample, top) + Columns.SAMPLE_STEP;
        points * POINT_COST + QUERY_COST < cost() && points / Columns.SAMPLE_STEP < sample.length;
        points *= 6) {
      int limit = Math.min(top.worstValue(), sample[(int) (points / Columns.SAMPLE_STEP)]);
      collectUpTo(order.key(limit), ask, order);
      offerByValue(order, scratch, top);
      if (top.worstValue() <= limit) {
        return true;
      }
    }
    return false;
  }

  /** Words go with price, so the matches seen are a better guide than the whole column. */
  private double firstRange(int[] sample, Top top) {
    double matches = found.length() >= 8 ? (double) found.length() * maxDoc / next : cost();
    double points = 200.0 * maxDoc / matches;
    if (found.length() >= 500 && top.isFull()) {
      double share = 40 * found.length() / matches;
      int nth = Math.clamp((int) share, 2, Top.LIMIT - 1);
      points = Columns.SAMPLE_STEP * share * countBelow(sample, top.value(nth)) / (nth + 1);
    }
    return Math.min(points, Columns.SAMPLE_STEP * (double) countBelow(sample, top.worstValue()));
  }

  private void collectUpTo(int value, Ask ask, Ask.Order order) throws IOException {
    BooleanQuery.Builder query = new BooleanQuery.Builder();
    ask.words().forEach(word -> query.add(new TermQuery(new Term("text", word)), Occur.FILTER));
    ask.keywords().forEach(term -> query.add(new TermQuery(term), Occur.FILTER));
    int min = order.descending ? value : 0;
    int max = order.descending ? Integer.MAX_VALUE : value;
    query.add(IntPoint.newRangeQuery(order.field, min, max), Occur.FILTER);
    BulkScorer scorer =
        searcher
            .createWeight(searcher.rewrite(query.build()), ScoreMode.COMPLETE_NO_SCORES, 1)
            .bulkScorer(reader.getContext());
    scratch.clear();
    if (scorer != null) {
      scorer.score(this, accepted, next, DocIdSetIterator.NO_MORE_DOCS);
    }
  }

  /** Appends about {@code want} matches of [from, to), and returns where it stopped. */
  private int match(Ask ask, Conjunction lists, int from, int to, int want, IntsRefBuilder out)
      throws IOException {
    int goal = out.length() + want;
    while (lists.seek(from) < to && out.length() < goal) {
      int count = keepInPriceRange(ask, keepAccepted(lists.read(to, batch)));
      out.grow(out.length() + count);
      System.arraycopy(batch, 0, out.ints(), out.length(), count);
      out.setLength(out.length() + count);
    }
    return lists.seek(from);
  }

  private int keepAccepted(int count) {
    Bits bits = accepted;
    if (bits == null) {
      return count;
    }
    int kept = 0;
    for (int i = 0; i < count; i++) {
      batch[kept] = batch[i];
      kept += bits.get(batch[i]) ? 1 : 0;
    }
    return kept;
  }

  private int keepInPriceRange(Ask ask, int count) {
    if (ask.maxCents() < 0) {
      return count;
    }
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int cents = columns.cents[batch[i]];
      batch[kept] = batch[i];
      kept += ~((cents - ask.minCents()) | (ask.maxCents() - cents)) >>> (Integer.SIZE - 1);
    }
    return kept;
  }

  private int offer(int tier, int[] docs, int count, Top top) {
    for (int i = 0; i < count; i++) {
      top.offer(tier, this, docs[i]);
    }
    return count;
  }

  private void offerByValue(Ask.Order order, IntsRefBuilder docs, Top top) {
    int[] values = columns.values(order);
    int worst = top.worstValue();
    for (int i = 0; i < docs.length(); i++) {
      int key = order.key(values[docs.intAt(i)]);
      if (key <= worst) {
        top.offer(key, this, docs.intAt(i));
        worst = top.worstValue();
      }
    }
  }

  private static int countBelow(int[] ascending, int value) {
    int index = Arrays.binarySearch(ascending, value);
    return index < 0 ? -index - 1 : index;
  }
}
