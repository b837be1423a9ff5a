package tessera.index.search.page;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import tessera.index.schema.Field;
import tessera.index.segment.IndexView;
import tessera.index.segment.SegmentCache;

/**
 * A guess at how many hits a {@link GroupWindow} reads for each leader: about one for sellers, and
 * several for products. It comes to be enough for three searches in four. No answer depends on it,
 * so threads race for it.
 */
public final class GroupSizes {
  /** The guess before any search. */
  public static final int USUAL = 3;

  private static final SegmentCache.Key<Map<Integer, GroupSizes>> KEY = new SegmentCache.Key<>();
  private static final float MOST = 16;
  private static final float RISE = 1.06f;
  private static final float FALL = 0.98f;

  private float hitsPerLeader = USUAL;

  static GroupSizes of(IndexView view, Field field) {
    return view.cache()
        .get(KEY, ConcurrentHashMap::new)
        .computeIfAbsent(field.ordinal(), _ -> new GroupSizes());
  }

  int hitsFor(int leaders) {
    return (int) (hitsPerLeader * leaders);
  }

  void learn(boolean wasEnough) {
    hitsPerLeader = Math.clamp(hitsPerLeader * (wasEnough ? FALL : RISE), 1, MOST);
  }
}
