package tessera.index.search.relevance;

import java.util.BitSet;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.SearchContext;
import tessera.index.io.PrefetchBatch;
import tessera.index.schema.SearchedFields;
import tessera.index.search.collect.Window;
import tessera.index.segment.Headlines;
import tessera.index.segment.IndexView;
import tessera.index.segment.ListingReader;
import tessera.index.segment.StoredHeadline;
import tessera.index.text.HeadlineTokens;

/**
 * Puts one window's headlines to a matcher. It reads a stored listing only if its segment is older
 * than the column of {@link Headlines}, and has not derived it.
 *
 * @param fields the ordinals of those that count, unless all do
 */
record HeadlineScorer(
    IndexView view, @Nullable BitSet fields, HeadlineMatcher matcher, SearchContext context)
    implements ScorePart {
  /** Few enough that their lines stay in the processor's first cache. */
  private static final int GROUP = 64;

  static @Nullable BitSet ordinalsOf(SearchedFields searched) {
    if (searched.lists != SearchedFields.Lists.OWN) {
      return null;
    }
    BitSet ordinals = new BitSet();
    searched.fields.forEach(field -> ordinals.set(field.ordinal()));
    return ordinals;
  }

  @Override
  public void score(Window window, Scores scores) {
    IntsRefBuilder inColumn = new IntsRefBuilder();
    IntsRefBuilder onlyStored = new IntsRefBuilder();
    inColumn.grow(window.size());
    for (int i = 0; i < window.size(); i++) {
      int row = i;
      (window.segment(row).headlines().has(window.doc(row)) ? inColumn : onlyStored).append(i);
    }
    scoreFromColumns(inColumn, window, scores);
    if (onlyStored.length() > 0) {
      scoreStored(onlyStored, window, scores);
    }
  }

  private void scoreFromColumns(IntsRefBuilder places, Window window, Scores scores) {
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
        matcher.score(chosenOf(tokens), scores, places.intAt(i));
      }
    }
  }

  private BytesRefBuilder chosenOf(BytesRefBuilder tokens) {
    if (fields != null) {
      HeadlineTokens.keepFields(tokens, fields);
    }
    return tokens;
  }

  private void scoreStored(IntsRefBuilder places, Window window, Scores scores) {
    StoredHeadline headline = new StoredHeadline(view.schema());
    ListingReader listings = new ListingReader();
    for (int i = 0; i < places.length(); i++) {
      int row = places.intAt(i);
      listings.add(window.live(row), window.doc(row));
    }
    for (int i = 0; listings.next(); i++) {
      context.check();
      matcher.score(chosenOf(headline.of(listings.written())), scores, places.intAt(i));
    }
  }
}
