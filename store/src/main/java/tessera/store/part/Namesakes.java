package tessera.store.part;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;

/**
 * Parts to which 0.6.0 gave one name, after a promotion, a restore and another promotion.
 *
 * <p>It applied every change of that name to the first of them in the manifest's order. That one
 * keeps the name and the other is {@linkplain PartId#renamed renamed}, so a node gets the same
 * state whether it meets the two in a checkpoint or in the log.
 */
public final class Namesakes {
  private Namesakes() {}

  /** An immutable copy in which no two have one name. */
  public static <T extends StoredPart> List<T> toldApart(List<T> parts, BiFunction<T, Part, T> as) {
    List<T> apart = null;
    Set<PartId> seen = null;
    for (int i = 0; i < parts.size(); i++) {
      Part part = parts.get(i).part();
      if (part.id().mayHaveNamesake()) {
        seen = seen == null ? new HashSet<>() : seen;
        if (!seen.add(part.id())) {
          apart = apart == null ? new ArrayList<>(parts) : apart;
          apart.set(i, as.apply(parts.get(i), part.named(part.id().renamed())));
        }
      }
    }
    return List.copyOf(apart == null ? parts : apart);
  }

  /** A merge's inputs, of which one that is named twice is both namesakes. */
  public static List<PartId> toldApart(List<PartId> inputs) {
    Set<PartId> seen = new HashSet<>();
    return inputs.stream().map(id -> seen.add(id) ? id : id.renamed()).toList();
  }

  /**
   * Whether these inputs do not say which of two namesakes was merged. 0.6.0 stopped at such a
   * record, so none builds on it.
   */
  public static boolean areAmbiguous(List<PartId> inputs, Predicate<PartId> isHeld) {
    return inputs.stream()
        .filter(PartId::mayHaveNamesake)
        .map(PartId::renamed)
        .anyMatch(other -> !inputs.contains(other) && isHeld.test(other));
  }
}
