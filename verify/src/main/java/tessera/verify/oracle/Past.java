package tessera.verify.oracle;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * The values of one id's fields that are kept for remembered filters, as the manual bounds them.
 */
final class Past {
  private static final int MOST_FOR_ONE_NAME = 16;

  /** A field or an attribute had, from a version on, what it has in a listing. */
  record Value(long version, String name, Item listing) {}

  private final List<Value> values = new ArrayList<>();

  static String fieldOf(String name) {
    return name.split("\\.", 2)[0];
  }

  Past copy() {
    Past copy = new Past();
    copy.values.addAll(values);
    return copy;
  }

  void add(Value value, boolean replaces) {
    Predicate<Value> isSame = own -> own.version == value.version && own.name.equals(value.name);
    if (replaces || values.stream().noneMatch(isSame)) {
      values.removeIf(isSame);
      values.add(value);
      values.sort(Comparator.comparingLong(Value::version).thenComparing(Value::name));
    }
  }

  void dropIf(Predicate<Value> isDropped) {
    values.removeIf(isDropped);
  }

  OptionalLong oldestOf(String field) {
    return values.stream()
        .filter(it -> fieldOf(it.name).equals(field))
        .mapToLong(Value::version)
        .min();
  }

  /** What has the value of a field or an attribute just before a version, if that is known. */
  Optional<Item> before(long version, String name) {
    return values.reversed().stream()
        .filter(it -> it.version < version && List.of(name, fieldOf(name)).contains(it.name))
        .findFirst()
        .map(Value::listing);
  }

  void trim(long ofPut, ToLongFunction<String> newestFilterOn) {
    for (String name : values.stream().map(Value::name).distinct().toList()) {
      List<Value> own =
          new ArrayList<>(values.stream().filter(it -> it.name.equals(name)).toList());
      int excess = own.size() - MOST_FOR_ONE_NAME;
      own.removeLast();
      own.removeIf(it -> it.version == ofPut);
      own.sort(Comparator.comparing(it -> it.version < newestFilterOn.applyAsLong(fieldOf(name))));
      values.removeAll(own.subList(0, Math.max(0, excess)));
    }
  }
}
