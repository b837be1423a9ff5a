package tessera.store.write.version;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tessera.index.listing.ExactValue;
import tessera.index.listing.FieldVersions;
import tessera.index.listing.Listing;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;

/** The exact values of a put's listing, before and after the newer patches that it is given. */
final class ValueHistory {
  private final Listing patched;
  private final @Nullable Listing sent;
  private final FieldVersions versions;
  private final Schema schema;

  // Of the fields that have been read.
  private final Set<String> fields = new HashSet<>();
  private final Set<ExactValue> earlier = new HashSet<>();
  private final Map<String, Set<ExactValue>> byGroup = new HashMap<>();

  /** {@code sent} is the listing without the patches, if that is known. */
  ValueHistory(Listing patched, @Nullable Listing sent, FieldVersions versions, Schema schema) {
    this.patched = patched;
    this.sent = versions.hasNewerFields() ? sent : null;
    this.versions = versions;
    this.schema = schema;
  }

  /** Those that it has with the patches, in a {@linkplain ExactValue#group group}. */
  Set<ExactValue> valuesIn(String group) {
    String name = ExactValue.fieldOf(group);
    if (fields.add(name)) {
      schema.field(name).ifPresent(this::read);
    }
    return byGroup.getOrDefault(group, Set.of());
  }

  /**
   * Whether it had each just before a version. Takes values that {@link #valuesIn} gave. A patch
   * since then may have replaced one from before, so such a value must also be the put's.
   */
  boolean hadAll(List<ExactValue> values, long version) {
    return values.stream()
        .allMatch(it -> versions.versionOf(it.name(), schema) < version || earlier.contains(it));
  }

  private void read(Field field) {
    ExactValue.allOf(patched, field).forEach(this::add);
    if (sent != null) {
      ExactValue.allOf(sent, field).forEach(earlier::add);
    }
  }

  private void add(ExactValue value) {
    byGroup.computeIfAbsent(value.group(), _ -> new LinkedHashSet<>()).add(value);
  }
}
