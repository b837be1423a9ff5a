package tessera.index.search.collect;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.Matches;
import tessera.index.search.request.SearchAfter;

/** A page of {@code best_match}, or of plain rank order: the start of one merge for each tier. */
public final class RankedPage {
  private final List<Matches> segments;
  private final int limit;
  private final DocBatch batch;
  private final List<Hit> hits = new ArrayList<>();

  public RankedPage(List<Matches> segments, int limit, DocBatch batch) {
    this.segments = segments;
    this.limit = limit;
    this.batch = batch;
  }

  public List<Hit> inOneTier(@Nullable SearchAfter after) {
    fill(false, after, matches -> matches::read);
    return hits;
  }

  public List<Hit> headlineFirst(@Nullable SearchAfter after) {
    boolean resumesLower = after != null && after.lowerTier();
    if (!resumesLower) {
      fill(false, after, matches -> matches::readHeadline);
    }
    if (hits.size() < limit) {
      fill(true, resumesLower ? after : null, matches -> matches::readOthers);
    }
    return hits;
  }

  private void fill(
      boolean lowerTier, @Nullable SearchAfter after, Function<Matches, RankMerge.Source> tier) {
    List<RankMerge.Lane> lanes = new ArrayList<>(segments.size());
    for (Matches matches : segments) {
      lanes.add(new RankMerge.Lane(matches.plan, tier.apply(matches), after));
    }
    RankMerge merge = new RankMerge(lanes, batch);
    while (hits.size() < limit && !merge.isDone()) {
      Hit hit = merge.step(lowerTier);
      if (hit != null) {
        hits.add(hit);
      }
    }
  }
}
