package tessera.index.search.request;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;
import tessera.index.memory.HeapBudget;
import tessera.index.segment.IndexView;
import tessera.index.segment.SegmentCache;
import tools.jackson.databind.JsonNode;

/**
 * A sample of the light searches that an index has had lately, to warm new segments with. Any
 * thread.
 */
public final class RecentSearches {
  private static final SegmentCache.Key<RecentSearches> KEY = new SegmentCache.Key<>();

  /** Each is replayed once at most, so warming adds no more than this share to the searches. */
  private static final int SAMPLED_ONE_IN = 32;

  private static final int MAX_BYTES = 512;
  private static final int MAX_COUNT =
      Math.clamp(HeapBudget.OF_THIS_JVM.heapBytes() / 256 / MAX_BYTES, 1, 1 << 14);

  private final Deque<byte[]> bodies = new ArrayDeque<>();

  /** Threads race for it. */
  private int seen;

  public static RecentSearches of(IndexView view) {
    return view.cache().get(KEY, RecentSearches::new);
  }

  /** Hears of a search, and the members that it was parsed from. */
  public void note(SearchRequest request, JsonNode members) {
    if (++seen % SAMPLED_ONE_IN == 0 && !request.isHeavy()) {
      byte[] body = members.toString().getBytes(UTF_8);
      if (body.length <= MAX_BYTES) {
        add(body);
      }
    }
  }

  /** Takes out the newest. */
  public synchronized byte @Nullable [] take() {
    return bodies.pollLast();
  }

  private synchronized void add(byte[] body) {
    bodies.addLast(body);
    if (bodies.size() > MAX_COUNT) {
      bodies.removeFirst();
    }
  }
}
