package tessera.index.search.page;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.apache.lucene.util.BytesRef;

/**
 * Tells which of some listings, in their order, is the first of its group. That goes by their least
 * values alone, so the first leaders of a catalogue are among the first of its partitions.
 */
public final class Leaders {
  private final Set<BytesRef> groups = new LinkedHashSet<>();

  /** Takes the next listing's {@code distinct} values. */
  public boolean admit(List<BytesRef> values) {
    return values.isEmpty() || groups.add(values.getFirst());
  }

  List<BytesRef> groups() {
    return List.copyOf(groups);
  }
}
