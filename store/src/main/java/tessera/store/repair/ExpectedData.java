package tessera.store.repair;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import tessera.store.file.DataFile;
import tessera.store.log.LogGap;
import tessera.store.part.Blob;
import tessera.store.part.RepairUnit;

/** What a store ought to have on its disk, as far as it knows. */
public interface ExpectedData {
  /** All that must be sound. */
  List<RepairUnit> pieces();

  /** What it can give a peer: one of those, or a record that it no longer needs itself. */
  default Optional<RepairUnit> offered(Blob blob) {
    return pieces().stream().filter(piece -> piece.blob().equals(blob)).findFirst();
  }

  /** Those of these records that its log holds, sound or not, in their order. */
  List<RepairUnit> records(List<String> names);

  /** The gap in its log that keeps it from being recovered, if there is one. */
  default Optional<LogGap> gap() {
    return Optional.empty();
  }

  /** Puts right the bytes of these files that it knows without a peer. */
  default void restoreOwnBytes(Collection<DataFile> files) {}

  /**
   * Sets about letting go of these pieces, at the price of its older snapshots. Returns false, and
   * does nothing, if its newest state or the log after that needs one of them.
   */
  default boolean doWithout(Collection<RepairUnit> damaged) {
    return false;
  }
}
