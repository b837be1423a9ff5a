package tessera.index.search.relevance;

import java.util.List;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.SearchContext;
import tessera.index.listing.StoredText;
import tessera.index.schema.Field;
import tessera.index.search.collect.Hit;
import tessera.index.segment.IndexView;
import tessera.index.segment.ListingReader;

/** Puts one window's headlines to a matcher: from the node's cache, or else as they are stored. */
final class HeadlineScorer {
  private final IndexView view;
  private final HeadlineMatcher matcher;
  private final SearchContext context;
  private final @Nullable HeadlineCache cache;
  private final PackedTokens coded = new PackedTokens();
  private final byte[] entry = new byte[HeadlineCache.ENTRY_ROOM_BYTES];

  HeadlineScorer(IndexView view, HeadlineMatcher matcher, SearchContext context) {
    this.view = view;
    this.matcher = matcher;
    this.context = context;
    HeadlineCache shared = HeadlineCache.of(view);
    cache = shared != null && matcher.learn(shared.codes) ? shared : null;
  }

  void score(List<Hit> window, List<Score> scores) {
    IntsRefBuilder unread = new IntsRefBuilder();
    if (cache != null) {
      cache.prefetch(window);
    }
    for (int i = 0; i < window.size(); i++) {
      if (cache != null && cache.get(window.get(i), entry, coded)) {
        matcher.scoreCoded(coded, scores.get(i));
      } else {
        unread.append(i);
      }
    }
    if (unread.length() > 0) {
      scoreStored(unread, window, scores);
    }
  }

  private void scoreStored(IntsRefBuilder places, List<Hit> window, List<Score> scores) {
    List<Field> headline = view.schema().fields().stream().filter(Field::headline).toList();
    StoredText text = new StoredText();
    PackedTokens tokens = new PackedTokens();
    ListingReader listings = new ListingReader();
    for (int i = 0; i < places.length(); i++) {
      Hit hit = window.get(places.intAt(i));
      listings.add(hit.live(), hit.doc());
    }
    for (int i = 0; listings.next(); i++) {
      context.check();
      tokens.read(listings.written(), headline, view.schema(), text);
      matcher.score(tokens, scores.get(places.intAt(i)));
      // What is read in place may prove to be damaged, and each such reader has its own serial.
      Hit hit = window.get(places.intAt(i));
      if (cache != null && hit.segment().bytes().isLasting() && cache.codes.encode(tokens, coded)) {
        cache.put(hit, entry, coded);
      }
    }
  }
}
