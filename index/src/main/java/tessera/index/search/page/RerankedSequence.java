package tessera.index.search.page;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.search.answer.JsonOutput;
import tessera.index.search.collect.Hit;
import tessera.index.search.relevance.Score;
import tessera.index.search.relevance.Scorer;
import tessera.index.search.request.Relevance;
import tessera.index.search.request.SearchAfter;
import tessera.index.search.request.SortKey;

/**
 * A window of the first hits of {@code best_match} in order of score, and then the rest as they
 * were. Every page works out the same window, whatever its size and place, so each match is on
 * exactly one side of the window's edge.
 */
final class RerankedSequence implements HitSequence {
  private final HitSequence inner;
  private final Relevance relevance;
  private final List<SortedHit> window = new ArrayList<>();
  private final IdentityHashMap<Hit, Score> scores = new IdentityHashMap<>();

  /** Where the inner sequence goes on; null if the window holds all of it. */
  private final @Nullable SearchAfter edge;

  RerankedSequence(HitSequence inner, MatchSet matches, Relevance relevance, Scorer scorer) {
    this.inner = inner;
    this.relevance = relevance;
    int size =
        relevance.window(matches.query().matchOptions().most() && matches.tiers().fellBack());
    List<SortedHit> best = inner.first(size, matches, null);
    edge = best.size() < size ? null : best.getLast().place();
    List<Score> scored =
        scorer.score(
            best.stream().map(SortedHit::hit).toList(),
            matches.query(),
            matches.tiers().queryTerms(),
            relevance);
    boolean hasGuess = scored.stream().anyMatch(Score::isGuessed);
    for (int i = 0; i < best.size(); i++) {
      window.add(best.get(i).under(new SortKey(scored.get(i).sortKey(relevance, hasGuess), false)));
      scores.put(best.get(i).hit(), scored.get(i));
    }
    window.sort(Comparator.comparing(entry -> entry.keys().getFirst()));
  }

  @Override
  public List<SortedHit> first(int count, MatchSet matches, @Nullable SearchAfter after) {
    List<SortedHit> page = new ArrayList<>(SortedHit.upTo(count, SortedHit.after(after, window)));
    if (page.size() < count && edge != null) {
      SearchAfter resumed = SearchAfter.among(SortKey.LAST, after);
      SearchAfter from = resumed != null && resumed.compareTo(edge) > 0 ? resumed : edge;
      for (SortedHit entry : inner.first(count - page.size(), matches, from)) {
        page.add(entry.under(SortKey.LAST));
      }
    }
    return page;
  }

  /** Appends the hit's score, or null if that is not what placed it. */
  void writeScore(Hit hit, JsonOutput out) {
    Score score = scores.get(hit);
    if (score == null) {
      out.raw("null");
    } else {
      score.write(relevance, out);
    }
  }
}
