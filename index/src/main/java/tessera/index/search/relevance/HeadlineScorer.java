package tessera.index.search.relevance;

import java.util.List;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IntsRefBuilder;
import tessera.index.SearchContext;
import tessera.index.io.PrefetchBatch;
import tessera.index.search.collect.Hit;
import tessera.index.segment.Headlines;
import tessera.index.segment.IndexView;
import tessera.index.segment.ListingReader;
import tessera.index.segment.StoredHeadline;

/**
 * Puts one window's headlines to a matcher. It reads a stored listing only if its segment is older
 * than the column of {@link Headlines}, and has not derived it.
 */
record HeadlineScorer(IndexView view, HeadlineMatcher matcher, SearchContext context) {
  /** Few enough that their lines stay in the processor's first cache. */
  private static final int GROUP = 64;

  void score(List<Hit> window, List<Score> scores) {
    IntsRefBuilder inColumn = new IntsRefBuilder();
    IntsRefBuilder onlyStored = new IntsRefBuilder();
    inColumn.grow(window.size());
    for (int i = 0; i < window.size(); i++) {
      Hit hit = window.get(i);
      (hit.segment().headlines().has(hit.doc()) ? inColumn : onlyStored).append(i);
    }
    scoreFromColumns(inColumn, window, scores);
    if (onlyStored.length() > 0) {
      scoreStored(onlyStored, window, scores);
    }
  }

  private void scoreFromColumns(IntsRefBuilder places, List<Hit> window, List<Score> scores) {
    PrefetchBatch prefetch = new PrefetchBatch();
    BytesRefBuilder tokens = new BytesRefBuilder();
    for (int from = 0; from < places.length(); from += GROUP) {
      context.check();
      int to = Math.min(places.length(), from + GROUP);
      for (int i = from; i < to; i++) {
        Hit hit = window.get(places.intAt(i));
        hit.segment().headlines().addStart(hit.doc(), prefetch);
      }
      prefetch.fetch();
      for (int i = from; i < to; i++) {
        Hit hit = window.get(places.intAt(i));
        hit.segment().headlines().addTokens(hit.doc(), prefetch);
      }
      prefetch.fetch();
      for (int i = from; i < to; i++) {
        Hit hit = window.get(places.intAt(i));
        hit.segment().headlines().get(hit.doc(), tokens);
        matcher.score(tokens, scores.get(places.intAt(i)));
      }
    }
  }

  private void scoreStored(IntsRefBuilder places, List<Hit> window, List<Score> scores) {
    StoredHeadline headline = new StoredHeadline(view.schema());
    ListingReader listings = new ListingReader();
    for (int i = 0; i < places.length(); i++) {
      Hit hit = window.get(places.intAt(i));
      listings.add(hit.live(), hit.doc());
    }
    for (int i = 0; listings.next(); i++) {
      context.check();
      matcher.score(headline.of(listings.written()), scores.get(places.intAt(i)));
    }
  }
}
