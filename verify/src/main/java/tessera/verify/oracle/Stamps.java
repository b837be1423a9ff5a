package tessera.verify.oracle;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The greatest {@code version} with which each field of one id has been written. */
final class Stamps {
  private long ofEveryField = -1;
  private final Map<String, Long> byField = new HashMap<>();

  /** While the id is absent, what it last held, with the patches that have come since. */
  @Nullable Item held;

  /** The version of the oldest filter that keeps its last put out, or -1. */
  long keptOutBy = -1;

  /** Those of all the filters that keep it out, if they are known. */
  List<Long> allKeptOutBy = List.of();

  Past past = new Past();

  Stamps copy() {
    Stamps copy = new Stamps();
    copy.past = past.copy();
    copy.allKeptOutBy = allKeptOutBy;
    copy.ofEveryField = ofEveryField;
    copy.held = held;
    copy.keptOutBy = keptOutBy;
    copy.byField.putAll(byField);
    return copy;
  }

  boolean hasOneForEveryField() {
    return ofEveryField >= 0;
  }

  /** Whether that is the version of its last put or delete. */
  boolean tiesWith(OptionalLong version) {
    return version.equals(OptionalLong.of(ofEveryField));
  }

  long ofEveryField() {
    return ofEveryField;
  }

  /** Whether a patch of this version belongs between a put that is kept out and its filter. */
  boolean precedesFilter(long version) {
    return ofEveryField < version
        && keptOutBy >= 0
        && (version < keptOutBy || allKeptOutBy.stream().anyMatch(filter -> version < filter));
  }

  List<Long> ofPatches() {
    return List.copyOf(byField.values());
  }

  boolean areAllBelow(long floor) {
    return ofEveryField < floor
        && keptOutBy < floor
        && byField.values().stream().allMatch(version -> version < floor);
  }

  /** Those of a patch's fields in which it is newer. */
  List<String> olderThan(
      long version, boolean orEqual, List<String> fields, AttributeNames attributes) {
    return fields.stream()
        .filter(field -> !field.equals("id"))
        .filter(field -> beats(version, orEqual, of(field, attributes)))
        .toList();
  }

  /** The version of a field, or of an attribute. */
  long of(String name, AttributeNames attributes) {
    long above = attributes.parentOf(name).map(field -> of(field, attributes)).orElse(ofEveryField);
    return Math.max(above, byField.getOrDefault(name, -1L));
  }

  /** The patched fields that a put of this version leaves alone. */
  List<String> notOlderThan(long version) {
    return byField.entrySet().stream()
        .filter(field -> field.getValue() >= version)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns the attributes that are no older, and stay though their whole field is set. */
  List<String> stamp(
      List<String> fields, long version, boolean orEqual, AttributeNames attributes) {
    Predicate<String> isUnder =
        name -> attributes.parentOf(name).filter(fields::contains).isPresent();
    byField
        .entrySet()
        .removeIf(own -> isUnder.test(own.getKey()) && beats(version, orEqual, own.getValue()));
    List<String> kept = byField.keySet().stream().filter(isUnder).toList();
    fields.forEach(field -> byField.put(field, version));
    return kept;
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
