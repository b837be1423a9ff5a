package tessera.store.write.flush;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tessera.index.updates.PatchSet;
import tessera.store.log.Edit;
import tessera.store.segment.StoredSegment;

/** Gathers the overlays that a commit lays over the listings of some segments. */
public final class OverlayCollector {
  private final List<StoredSegment> segments;
  private final Map<Integer, PatchSet.Builder> bySegment = new TreeMap<>();

  public OverlayCollector(List<StoredSegment> segments) {
    this.segments = segments;
  }

  /** Takes the change's overlay, if it has one. */
  public void add(ListingChange change) {
    if (!change.overlay().isEmpty()) {
      bySegment
          .computeIfAbsent(change.segment(), _ -> new PatchSet.Builder())
          .add(change.doc(), change.overlay());
    }
  }

  /** Once. */
  public List<Edit.Patching> edits() {
    List<Edit.Patching> found = new ArrayList<>();
    bySegment.forEach(
        (segment, patches) ->
            found.add(new Edit.Patching(segments.get(segment).id(), patches.build())));
    return found;
  }
}
