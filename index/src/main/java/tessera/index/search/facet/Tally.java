package tessera.index.search.facet;

import static tessera.index.Refusal.Code.TOO_LARGE;

import java.util.List;
import java.util.TreeSet;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefHash;
import tessera.index.Json;
import tessera.index.memory.HeapBudget;
import tessera.index.schema.Field;

/**
 * How often each value of one field occurs, by its bytes, since ordinals differ between segments.
 */
public final class Tally {
  private static final long MAX_VALUES = HeapBudget.OF_THIS_JVM.facetValues();
  private static final long MAX_BYTES = HeapBudget.OF_THIS_JVM.facetBytes();

  /** Sorts the commonest first, and ties by their bytes. */
  record Entry(BytesRef value, long count) implements Comparable<Entry> {
    @Override
    public int compareTo(Entry other) {
      return count == other.count ? value.compareTo(other.value) : Long.compare(other.count, count);
    }
  }

  private final Field field;
  private final BytesRefHash values = new BytesRefHash();
  private long[] counts = {};
  private long sizeBytes;

  public Tally(Field field) {
    this.field = field;
  }

  public void add(BytesRef value, int count) {
    int id = values.add(value);
    if (id < 0) {
      counts[-id - 1] += count;
      return;
    }
    sizeBytes += value.length;
    requireRoom(field, values.size(), sizeBytes);
    counts = ArrayUtil.grow(counts, id + 1);
    counts[id] = count;
  }

  static void requireRoom(Field field, int valueCount, long sizeBytes) {
    if (valueCount > MAX_VALUES || sizeBytes > MAX_BYTES) {
      throw TOO_LARGE.because(
          "facets: field %s: has more than %d distinct values, or %d MiB of them; lower count_up_to"
              .formatted(Json.excerpt(field.name()), MAX_VALUES, MAX_BYTES >> 20));
    }
  }

  List<Entry> commonest(int limit) {
    TreeSet<Entry> commonest = new TreeSet<>();
    long threshold = 0;
    for (int id = 0; id < values.size() && limit > 0; id++) {
      if (counts[id] >= threshold) {
        commonest.add(new Entry(values.get(id, new BytesRef()), counts[id]));
        if (commonest.size() > limit) {
          commonest.removeLast();
          threshold = commonest.getLast().count();
        }
      }
    }
    return List.copyOf(commonest);
  }
}
