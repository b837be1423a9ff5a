package tessera.index.search.request;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import tessera.index.schema.Field;

/** A hash of what a request means, the same on every node, which ties a cursor to its request. */
final class Fingerprint {
  private long hash;

  void add(long value) {
    hash = (Long.rotateLeft(hash, 29) + value + 1) * 0x9E3779B97F4A7C15L;
  }

  void add(Collection<BytesRef> values) {
    add(values.size());
    long inAnyOrder = 0;
    for (BytesRef value : values) {
      inAnyOrder += StringHelper.murmurhash3_x64_128(value)[0];
    }
    add(inAnyOrder);
  }

  void add(Map<BytesRef, Integer> numbers) {
    add(numbers.size());
    long inAnyOrder = 0;
    for (Map.Entry<BytesRef, Integer> each : numbers.entrySet()) {
      long hashOfKey = StringHelper.murmurhash3_x64_128(each.getKey())[0];
      inAnyOrder += hashOfKey * (2L * each.getValue() + 1);
    }
    add(inAnyOrder);
  }

  void add(String text) {
    add(StringHelper.murmurhash3_x64_128(new BytesRef(text))[0]);
  }

  /** What gives a field's values their order and makes them equal. */
  void addTypeOf(Field field) {
    add(field.name().hashCode());
    add(field.type().name().hashCode());
    add(field.places());
  }

  /** Those of the fields whose values a condition looks at. A value may fit one type alone. */
  void addTypesIn(Condition condition) {
    condition.fieldsRead().forEach(this::addTypeOf);
  }

  void addConditions(List<Condition> conditions) {
    add(conditions.size());
    conditions.forEach(condition -> condition.addTo(this));
  }

  long value() {
    return hash;
  }
}
