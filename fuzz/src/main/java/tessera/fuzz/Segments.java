package tessera.fuzz;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.util.List;
import tessera.index.Json;
import tessera.index.search.request.SearchRequest;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;
import tessera.index.write.SegmentMerger;

/**
 * Searching and merging a malformed segment throws, or ends. Behind sound checksums the readers do
 * not look for nonsense, but it must cost a request and never the process. Jazzer turns on Lucene's
 * assertions, which a node runs without.
 */
final class Segments implements Target {
  private static final List<SearchRequest> SEARCHES =
      Shop.utf8(Shop.SEARCHES).stream()
          .map(json -> SearchRequest.parse(Json.read(json), Shop.SCHEMA))
          .toList();

  @Override
  public List<byte[]> seeds() {
    return List.of(Shop.segment(0, 2), Shop.segment(0, 12), Shop.segment(0, 140));
  }

  @Override
  public boolean run(byte[] input) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      Segment segment = Shop.open(input, arena);
      // The store has the number of listings from elsewhere too, and a true one fits the file.
      if (segment.size() > input.length) {
        return false;
      }
      return searchAndMerge(Shop.view(arena, segment).segments().getFirst());
    } catch (RuntimeException | AssertionError malformed) {
      return false;
    }
  }

  /** Returns whether every search was answered. The merge may throw. */
  static boolean searchAndMerge(LiveSegment live) throws IOException {
    IndexView view = new IndexView(Shop.SCHEMA, List.of(live));
    long answered = SEARCHES.stream().filter(search -> isAnswered(view, search)).count();
    try (Arena arena = Arena.ofConfined()) {
      SegmentMerger.merge(
          view.segments(), Shop.SCHEMA, Segment.FORMAT, OutputStream.nullOutputStream(), arena);
    }
    return answered == SEARCHES.size();
  }

  private static boolean isAnswered(IndexView view, SearchRequest search) {
    try {
      Shop.search(view, search, null);
      return true;
    } catch (RuntimeException | AssertionError malformed) {
      return false;
    }
  }
}
