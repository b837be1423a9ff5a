package tessera.cli.feed;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import tessera.client.Operation;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Patches single attributes. The cluster replaces a field's whole object, so the stored one is
 * read, changed, and written back on condition that nobody has changed it meanwhile. It sees the
 * rows in order, on one thread.
 */
final class AttributePatches {
  private final List<String> fields;
  private final FieldMapping names;
  private final ExistingListings existing;
  private final RepeatedIds repeats;
  private final AttributeSpellings spellings;

  /** For this chunk's listings, their attributes as the rows so far leave them. */
  private final Map<String, ObjectNode> expected = new HashMap<>();

  /** The writes whose listings a later chunk may read. */
  private final List<CompletableFuture<?>> unsettled = new ArrayList<>();

  AttributePatches(
      Schema schema, FieldMapping names, ExistingListings existing, RepeatedIds repeats) {
    this.fields =
        schema.fields().stream()
            .filter(field -> field.type() == FieldType.ATTRIBUTES)
            .map(Field::name)
            .toList();
    this.existing = existing;
    this.repeats = repeats;
    this.names = names;
    this.spellings = new AttributeSpellings(names, existing);
  }

  void startChunk(List<RowDraft> rows) {
    expected.clear();
    unsettled.removeIf(CompletableFuture::isDone);
    List<RowDraft> partial = rows.stream().filter(row -> !row.partial().isEmpty()).toList();
    if (partial.stream().anyMatch(this::mayRepeat)) {
      unsettled.forEach(write -> write.handle((_, _) -> this).join());
    }
    existing.forEachOf(
        partial.stream(),
        false,
        listing ->
            expected.put(
                listing.path(FieldMapping.ID).asString(), ((ObjectNode) listing).retain(fields)));
  }

  /** A patch for a row that names some attributes, and keeps the others. Throws {@link BadRow}. */
  Operation complete(RowDraft row) {
    ObjectNode stored = expected.getOrDefault(row.id(), row.members().objectNode());
    for (String field : row.partial()) {
      JsonNode before = stored.hasNonNull(field) ? stored.get(field) : stored.nullNode();
      if (!before.isNull() && !before.isObject()) {
        throw BadRow.value(field, JsonValues.text(before), "is stored, and is not a JSON object");
      }
      ObjectNode after = stored.objectNode();
      before.forEachEntry(after::set);
      after
          .setAll(spellings.respelt(field, row.members().withObjectProperty(field), before))
          .removeNulls();
      row.members().set(field, after.isEmpty() ? after.nullNode() : after);
      row.was().set(field, before);
    }
    return Operation.patch(row.id(), row.members())
        .withMisfits(row.onlyStored(names))
        .onlyIfStored(row.was());
  }

  /** Hears of every row that is written. */
  void sent(RowDraft row, CompletableFuture<?> outcome) {
    List<String> changed = fields.stream().filter(row.members()::has).toList();
    if (!changed.isEmpty() && mayRepeat(row)) {
      unsettled.add(outcome);
      ObjectNode stored = expected.get(row.id());
      if (stored != null) {
        changed.forEach(field -> stored.set(field, row.members().get(field)));
      }
    }
  }

  private boolean mayRepeat(RowDraft row) {
    return !repeats.isComplete() || repeats.numberOf(row.id()) >= 0;
  }
}
