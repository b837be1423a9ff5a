package tessera.verify.oracle;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The greatest {@code version} with which each field of one id has been written. */
final class Stamps {
  private long ofEveryField = -1;
  private final Map<String, Long> byField = new HashMap<>();

  /** While the id is absent, what it last held, with the patches that have come since. */
  @Nullable Item held;

  Stamps copy() {
    Stamps copy = new Stamps();
    copy.ofEveryField = ofEveryField;
    copy.held = held;
    copy.byField.putAll(byField);
    return copy;
  }

  boolean hasOneForEveryField() {
    return ofEveryField >= 0;
  }

  boolean areAllBelow(long floor) {
    return ofEveryField < floor && byField.values().stream().allMatch(version -> version < floor);
  }

  /** Those of a patch's fields in which it is newer. */
  List<String> olderThan(long version, boolean orEqual, List<String> fields) {
    return fields.stream()
        .filter(field -> !field.equals("id"))
        .filter(
            field ->
                beats(version, orEqual, Math.max(ofEveryField, byField.getOrDefault(field, -1L))))
        .toList();
  }

  /** The patched fields that a put of this version leaves alone. */
  List<String> notOlderThan(long version) {
    return byField.entrySet().stream()
        .filter(field -> field.getValue() >= version)
        .map(Map.Entry::getKey)
        .toList();
  }

  void stamp(List<String> fields, long version) {
    fields.forEach(field -> byField.put(field, version));
  }

  /** Returns whether that is newer in any field. */
  boolean stampEveryField(long version, boolean orEqual) {
    boolean newer = beats(version, orEqual, ofEveryField);
    if (orEqual) {
      byField.values().removeIf(own -> own == version);
    }
    ofEveryField = Math.max(ofEveryField, version);
    return newer;
  }

  private static boolean beats(long version, boolean orEqual, long other) {
    return version > other || (orEqual && version == other);
  }
}
