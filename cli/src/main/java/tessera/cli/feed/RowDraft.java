package tessera.cli.feed;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * What a row sets, in whichever format it came. The checks and the write all start from this, so
 * none can count as given what another takes for absent.
 *
 * @param members a null stands for no value, and a field that the row leaves out is absent
 * @param partial the fields of attributes of which it names only some
 * @param was the stored values on which it depends
 * @param isVerbatim whether an export has vouched for its names
 * @param misfits the fields whose values an export has vouched for, though they do not fit
 */
record RowDraft(
    ObjectNode members,
    Set<String> partial,
    ObjectNode was,
    boolean isVerbatim,
    List<String> misfits) {
  /** Throws {@link BadRow}. */
  static RowDraft of(Row row, Schema schema, FieldMapping names) {
    ObjectNode members = row.members().get();
    boolean isVerbatim = members.remove(MetadataMembers.VERBATIM) != null;
    List<String> misfits = MetadataMembers.misfitsOf(members);
    members.remove(MetadataMembers.MISFITS);
    var draft =
        new RowDraft(
            members, new HashSet<>(), MetadataMembers.takeWas(members), isVerbatim, misfits);
    for (Field field : schema.fields()) {
      if (takesBlankForNone(field, names)) {
        draft.dropIfBlank(field.name());
      }
    }
    for (Field field : schema.fields()) {
      if (field.type() == FieldType.ATTRIBUTES) {
        draft.gather(field.name(), name -> !isVerbatim || names.isRenamedTo(name));
      }
    }
    return draft;
  }

  /** What it gives for a field that is to be read by its type. A misfit is missing here. */
  JsonNode toRead(Field field) {
    return misfits.contains(field.name()) ? MissingNode.getInstance() : members.path(field.name());
  }

  /** Its misfits, and the members that an export has vouched are not the attributes so named. */
  List<String> onlyStored(FieldMapping names) {
    Stream<String> namesakes = members.propertyNames().stream().filter(names::isAttribute);
    return Stream.concat(misfits.stream(), namesakes).toList();
  }

  /** Empty if it has none. */
  String id() {
    return JsonValues.text(members.path(FieldMapping.ID));
  }

  /**
   * Gives a member or an attribute, if the row has it and it is no misfit, as its object and its
   * name in that.
   */
  void locate(String name, Schema schema, BiConsumer<ObjectNode, String> found) {
    int dot = name.indexOf('.');
    if (misfits.contains(dot > 0 ? name.substring(0, dot) : name)) {
      return;
    }
    if (members.has(name)) {
      found.accept(members, name);
    } else if (dot > 0) {
      String field = name.substring(0, dot);
      String attribute = name.substring(dot + 1);
      if (schema.field(field).filter(own -> own.type() == FieldType.ATTRIBUTES).isPresent()
          && members.path(field) instanceof ObjectNode attributes
          && attributes.has(attribute)) {
        found.accept(attributes, attribute);
      }
    }
  }

  /** One that stays as it is while this is made into an operation, or the reverse. */
  RowDraft copy() {
    return new RowDraft(members.deepCopy(), partial, was, isVerbatim, misfits);
  }

  /** The draft of the patches that are held for its listing. There no value removes a field. */
  RowDraft ofHeld(ObjectNode held, Schema schema, FieldMapping names) {
    for (String name : List.copyOf(held.propertyNames())) {
      JsonNode value = held.get(name);
      boolean isBlank =
          value.isString()
              && value.asString().isBlank()
              && schema.field(name).filter(field -> takesBlankForNone(field, names)).isPresent();
      if (!misfits.contains(name)) {
        held.set(name, isBlank ? held.nullNode() : names.withNulls(value, name));
      }
    }
    return new RowDraft(held, Set.of(), was, isVerbatim, misfits);
  }

  private static boolean takesBlankForNone(Field field, FieldMapping names) {
    return field.type().isNumeric()
        || field.type() == FieldType.VECTOR
        || field.type() == FieldType.ATTRIBUTES
        || names.separators().containsKey(field.name());
  }

  /** In a put, no value is the same as none given. */
  RowDraft withoutNulls() {
    for (String field : partial) {
      if (members.withObjectProperty(field).removeNulls().isEmpty()) {
        members.remove(field);
      }
    }
    members.removeNulls();
    return new RowDraft(members, Set.of(), was, isVerbatim, misfits);
  }

  /** Blank text is an empty cell, unless it is the stored value that the row is there to mend. */
  private void dropIfBlank(String field) {
    if (members.path(field).isString()
        && members.path(field).asString().isBlank()
        && !misfits.contains(field)) {
      if (was.has(field)) {
        members.putNull(field);
      } else {
        members.remove(field);
      }
    }
  }

  /** Moves each {@code FIELD.NAME} into the field's object. */
  private void gather(String field, Predicate<String> mayBeAttribute) {
    String prefix = field + ".";
    ObjectNode all = members.objectNode();
    boolean hasSingles = false;
    for (String name : List.copyOf(members.propertyNames())) {
      if (name.equals(field)) {
        members.get(name).forEachEntry(all::set);
      } else if (name.startsWith(prefix) && mayBeAttribute.test(name)) {
        JsonNode value = members.remove(name);
        if (!value.isString() || !value.asString().isBlank()) {
          all.set(name.substring(prefix.length()), value);
          hasSingles = true;
        }
      }
    }
    if (!hasSingles) {
      return;
    }
    if (!members.has(field)) {
      partial.add(field);
    } else if (members.hasNonNull(field) && !members.path(field).isObject()) {
      throw BadRow.value(field, JsonValues.text(members.path(field)), "is not a JSON object");
    } else {
      all.removeNulls();
    }
    members.set(field, all);
  }
}
