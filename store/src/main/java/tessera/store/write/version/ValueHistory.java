package tessera.store.write.version;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tessera.index.listing.ExactValue;
import tessera.index.listing.FieldHistory;
import tessera.index.listing.FieldVersions;
import tessera.index.listing.Listing;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;

/** The exact values of a put's listing, before and after the newer patches that it is given. */
final class ValueHistory {
  private final Listing patched;
  private final @Nullable Listing sent;
  private final FieldVersions versions;
  private final FieldHistory history;
  private final Schema schema;

  // Of the fields that have been read.
  private final Set<String> fields = new HashSet<>();
  private final Set<ExactValue> present = new HashSet<>();
  private final Set<ExactValue> earlier = new HashSet<>();
  private final Map<String, List<FieldHistory.Setting>> settings = new HashMap<>();
  private final Map<String, Set<ExactValue>> byGroup = new HashMap<>();

  /** {@code sent} is the listing without the patches, if that is known. */
  ValueHistory(
      Listing patched,
      @Nullable Listing sent,
      FieldVersions versions,
      FieldHistory history,
      Schema schema) {
    this.history = history;
    this.patched = patched;
    this.sent = versions.hasNewerFields() ? sent : null;
    this.versions = versions;
    this.schema = schema;
  }

  /** Those that it has had, in a {@linkplain ExactValue#group group}. */
  Set<ExactValue> valuesIn(String group) {
    String name = ExactValue.fieldOf(group);
    if (fields.add(name)) {
      schema.field(name).ifPresent(this::read);
    }
    return byGroup.getOrDefault(group, Set.of());
  }

  /** Whether it had each just before a version. Takes values that {@link #valuesIn} gave. */
  boolean hadAll(List<ExactValue> values, long version) {
    return values.stream().allMatch(value -> had(value, version));
  }

  private boolean had(ExactValue value, long version) {
    if (versions.versionOf(value.name(), schema) < version) {
      return present.contains(value);
    }
    for (FieldHistory.Setting setting :
        settings.getOrDefault(ExactValue.fieldOf(value.name()), List.of()).reversed()) {
      if (setting.version() < version && setting.covers(value)) {
        return setting.values().contains(value);
      }
    }
    // With no history, the last patch may have replaced one from before.
    return present.contains(value) && earlier.contains(value);
  }

  private void read(Field field) {
    for (ExactValue value : ExactValue.allOf(patched, field).toList()) {
      present.add(value);
      add(value);
    }
    List<FieldHistory.Setting> own = history.settingsOf(field, schema);
    settings.put(field.name(), own);
    own.forEach(setting -> setting.values().forEach(this::add));
    if (sent != null) {
      ExactValue.allOf(sent, field).forEach(earlier::add);
    }
  }

  private void add(ExactValue value) {
    byGroup.computeIfAbsent(value.group(), _ -> new LinkedHashSet<>()).add(value);
  }
}
