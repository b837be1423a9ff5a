package tessera.store.manifest;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import tessera.index.io.CorruptDataException;
import tessera.store.file.Extent;
import tessera.store.part.Part;
import tessera.store.part.PartId;

/** The parts that one reading of a checkpoint and its log goes on without. */
public final class LostParts {
  /** For all but a {@link tessera.store.recovery.Salvage}. It never changes. */
  public static final LostParts NONE = new LostParts(Set.of());

  private final Predicate<PartId> permitted;
  private final Set<PartId> lost = new HashSet<>();

  /** Takes the names of the pieces that may be given up. One that proves to be sound is kept. */
  public LostParts(Set<String> permitted) {
    this(part -> !permitted.isEmpty() && permitted.contains(part.name()));
  }

  public LostParts(Predicate<PartId> permitted) {
    this.permitted = permitted;
  }

  /** Decides about a part where it is first named. Finding its place may throw for damage. */
  public boolean claims(Part part, Supplier<Extent> place) {
    if (!permitted.test(part.id()) || isSound(place)) {
      return false;
    }
    add(part.id());
    return true;
  }

  void add(PartId part) {
    lost.add(part);
  }

  boolean has(PartId part) {
    return !lost.isEmpty() && lost.contains(part);
  }

  private static boolean isSound(Supplier<Extent> place) {
    try {
      return place.get().isSound();
    } catch (CorruptDataException missingOrCut) {
      return false;
    }
  }
}
