package tessera.index.search.relevance;

import java.util.BitSet;
import java.util.function.ObjIntConsumer;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.SearchContext;
import tessera.index.io.PrefetchBatch;
import tessera.index.schema.SearchedFields;
import tessera.index.search.collect.Window;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.request.Query;
import tessera.index.segment.Headlines;
import tessera.index.segment.IndexView;
import tessera.index.segment.ListingReader;
import tessera.index.segment.StoredHeadline;
import tessera.index.text.HeadlineTokens;

/**
 * Puts those of one window's headlines to a matcher that no earlier search has. It reads a stored
 * listing only if its segment is older than the column of {@link Headlines}, and has not derived
 * it.
 */
record HeadlineScorer(IndexView view, Query query, DocBatch batch, SearchContext context)
    implements ScorePart {
  /** Few enough that their lines stay in the processor's first cache. */
  private static final int GROUP = 64;

  /** Those of the fields that count, unless all do. */
  private static @Nullable BitSet ordinalsOf(SearchedFields searched) {
    if (searched.lists != SearchedFields.Lists.OWN) {
      return null;
    }
    BitSet ordinals = new BitSet();
    searched.fields.forEach(field -> ordinals.set(field.ordinal()));
    return ordinals;
  }

  @Override
  public void score(Window window, Scores scores) {
    if (query.text().isEmpty()) {
      return;
    }
    KeptShares kept = new KeptShares(view, query, window, scores);
    IntsRefBuilder rows = kept.recall();
    if (rows.length() == 0) {
      return;
    }
    HeadlineMatcher matcher =
        new HeadlineMatcher(query.text(), query.matchOptions().prefix(), query.searched().analysis);
    if (!matcher.hasWords()) {
      return;
    }
    BitSet fields = ordinalsOf(query.searched());
    ObjIntConsumer<BytesRefBuilder> taker =
        (tokens, row) -> {
          if (fields != null) {
            HeadlineTokens.keepFields(tokens, fields);
          }
          matcher.score(tokens, scores, row);
        };
    IntsRefBuilder onlyStored = new IntsRefBuilder();
    int inColumn = 0;
    for (int i = 0; i < rows.length(); i++) {
      int row = rows.intAt(i);
      if (window.segment(row).headlines().has(window.doc(row))) {
        rows.setIntAt(inColumn++, row);
      } else {
        onlyStored.append(row);
      }
    }
    rows.setLength(inColumn);
    readColumns(rows, window, taker);
    if (onlyStored.length() > 0) {
      readStored(onlyStored, window, taker);
    }
    kept.keep(batch);
  }

  private void readColumns(
      IntsRefBuilder places, Window window, ObjIntConsumer<BytesRefBuilder> taker) {
    PrefetchBatch prefetch = new PrefetchBatch();
    BytesRefBuilder tokens = new BytesRefBuilder();
    for (int from = 0; from < places.length(); from += GROUP) {
      context.check();
      int to = Math.min(places.length(), from + GROUP);
      for (int i = from; i < to; i++) {
        int row = places.intAt(i);
        window.segment(row).headlines().addStart(window.doc(row), prefetch);
      }
      prefetch.fetch();
      for (int i = from; i < to; i++) {
        int row = places.intAt(i);
        window.segment(row).headlines().addTokens(window.doc(row), prefetch);
      }
      prefetch.fetch();
      for (int i = from; i < to; i++) {
        int row = places.intAt(i);
        window.segment(row).headlines().get(window.doc(row), tokens);
        taker.accept(tokens, row);
      }
    }
  }

  private void readStored(
      IntsRefBuilder places, Window window, ObjIntConsumer<BytesRefBuilder> taker) {
    StoredHeadline headline = new StoredHeadline(view.schema());
    ListingReader listings = new ListingReader();
    for (int i = 0; i < places.length(); i++) {
      int row = places.intAt(i);
      listings.add(window.live(row), window.doc(row));
    }
    for (int i = 0; listings.next(); i++) {
      context.check();
      taker.accept(headline.of(listings.written()), places.intAt(i));
    }
  }
}
