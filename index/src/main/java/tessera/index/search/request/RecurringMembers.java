package tessera.index.search.request;

import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tessera.index.Json;
import tessera.index.memory.HeapBudget;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * The values that searches send again and again, by their bytes. Each keeps what it was last read
 * as. Any thread. See journal/replica-tail.md.
 */
final class RecurringMembers {
  private static final int MOST_BYTES = 1024;

  /** What is read from a value can take a hundred times its bytes. */
  private static final int SLOTS = Math.clamp(HeapBudget.OF_THIS_JVM.heapBytes() >> 24, 1, 256);

  private static final AtomicReferenceArray<@Nullable Entry> KEPT =
      new AtomicReferenceArray<>(SLOTS);

  /** The hash that each slot met last. A value that is sent once displaces none. Threads race. */
  private static final int[] MET = new int[SLOTS];

  private record Entry(byte[] json, JsonNode value) {}

  /**
   * All that a member's meaning depends on, beside its value.
   *
   * @param defaults whatever else the request says of it
   */
  record Terms(String name, Schema schema, @Nullable Object defaults) {
    @SuppressWarnings("ReferenceEquality") // To compare two schemas takes longer than to read.
    boolean areThoseOf(Terms other) {
      return schema == other.schema
          && name.equals(other.name)
          && Objects.equals(defaults, other.defaults);
    }
  }

  private record Reading(Terms terms, Object meaning) {}

  private interface Kept {
    AtomicReference<@Nullable Reading> last();
  }

  @SuppressWarnings("serial")
  private static final class KeptList extends ArrayNode implements Kept {
    private final AtomicReference<@Nullable Reading> last = new AtomicReference<>();

    KeptList(ArrayNode elements) {
      super(JsonNodeFactory.instance);
      addAll(elements);
    }

    @Override
    public AtomicReference<@Nullable Reading> last() {
      return last;
    }
  }

  @SuppressWarnings("serial")
  private static final class KeptObject extends ObjectNode implements Kept {
    private final AtomicReference<@Nullable Reading> last = new AtomicReference<>();

    KeptObject(ObjectNode members) {
      super(JsonNodeFactory.instance);
      setAll(members);
    }

    @Override
    public AtomicReference<@Nullable Reading> last() {
      return last;
    }
  }

  private RecurringMembers() {}

  /** As {@link Json#read}, for a range that starts a list or an object. */
  static JsonNode read(byte[] json, int from, int to) {
    int hash = 0;
    for (int i = from; i < to; i++) {
      hash = 31 * hash + json[i];
    }
    int slot = Math.floorMod(hash ^ (hash >>> 16), SLOTS);
    Entry kept = KEPT.get(slot);
    if (kept != null && Arrays.equals(kept.json, 0, kept.json.length, json, from, to)) {
      return kept.value;
    }
    byte[] own = Arrays.copyOfRange(json, from, to);
    JsonNode value = Json.read(own);
    if (MET[slot] != hash || own.length > MOST_BYTES) {
      MET[slot] = hash;
      return value;
    }
    value = value instanceof ArrayNode list ? new KeptList(list) : new KeptObject(value.asObject());
    KEPT.set(slot, new Entry(own, value));
    return value;
  }

  /** The reader must give something immutable, which follows from the value and the terms alone. */
  @SuppressWarnings("unchecked") // A name has one reader.
  static <T> T meaningOf(JsonNode value, Terms terms, Function<JsonNode, T> reader) {
    if (!(value instanceof Kept kept)) {
      return reader.apply(value);
    }
    Reading last = kept.last().get();
    if (last == null || !last.terms.areThoseOf(terms)) {
      last = new Reading(terms, reader.apply(value));
      kept.last().set(last);
    }
    return (T) last.meaning;
  }
}
