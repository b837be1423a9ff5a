package tessera.store.residency;

import java.util.HashSet;
import java.util.Set;
import tessera.store.file.DataFile;
import tessera.store.read.SnapshotRegistry;

/**
 * The files with a segment that is in a state, or has been. A merge's output that awaits its record
 * is not.
 */
final class PublishedFiles {
  private final SnapshotRegistry kept;
  private final Set<DataFile> ofStates = new HashSet<>();
  private final Set<DataFile> ever = new HashSet<>();

  PublishedFiles(SnapshotRegistry kept) {
    this.kept = kept;
  }

  void refresh() {
    ofStates.clear();
    kept.parts().stream()
        .filter(part -> part.id().kind().isSegment())
        .forEach(part -> ofStates.add(part.extent().file()));
    ever.removeIf(DataFile::isSwept);
    ever.addAll(ofStates);
  }

  boolean contains(DataFile file) {
    return ever.contains(file);
  }

  boolean isInAState(DataFile file) {
    return ofStates.contains(file);
  }
}
