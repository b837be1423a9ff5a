package tessera.store.write;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tessera.store.log.Edit;
import tessera.store.segment.StoredSegment;

/** Gathers, in any order, the positions that a commit deletes from some segments. */
public final class DeleteCollector {
  private final List<StoredSegment> segments;
  private final Map<Integer, IntStream.Builder> bySegment = new TreeMap<>();

  public DeleteCollector(List<StoredSegment> segments) {
    this.segments = segments;
  }

  /** Each position once. */
  public void add(int segment, int position) {
    bySegment.computeIfAbsent(segment, _ -> IntStream.builder()).add(position);
  }

  public Stream<Edit.Removal> edits() {
    return bySegment.entrySet().stream()
        .map(
            each ->
                new Edit.Removal(
                    segments.get(each.getKey()).id(), each.getValue().build().sorted().toArray()));
  }
}
