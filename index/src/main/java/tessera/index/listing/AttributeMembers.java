package tessera.index.listing;

import static tessera.index.Refusal.Code.INVALID_REQUEST;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.ByteSearch;
import tessera.index.Json;
import tessera.index.Refusal;
import tessera.index.schema.Attributes;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The members of a write that are named {@code FIELD.NAME}, under a field of attributes.
 *
 * <p>A put's are moved into the field as it is read. A patch keeps them among its changes, so that
 * each has a version, and they are {@linkplain #resolved resolved} against its listing.
 *
 * <p>A listing may also store a <i>namesake</i>: a member that really has such a name, since it is
 * older than the field or than 0.6.0. A change of the attribute removes it. A change that is meant
 * for the namesake alone has the mark of a misfit, and then {@code null} is its removal.
 */
final class AttributeMembers {
  private static final BytesRef NULL = new BytesRef("null");
  private static final String STORED = "$stored";

  private final List<StoredMember> members;
  private final Schema schema;

  /** By ordinal, those fields of the members that have been parsed. */
  private final Map<Integer, JsonNode> parsed = new HashMap<>();

  /** Takes those of a listing, or of a line. */
  AttributeMembers(List<StoredMember> members, Schema schema) {
    this.members = members;
    this.schema = schema;
  }

  /** The attribute that a name stands for, given as it is escaped for JSON. */
  static Optional<Field> attributeOf(String name, Schema schema) {
    if (name.indexOf('.') < 0) {
      return Optional.empty();
    }
    return Attributes.resolve(
        name.indexOf('\\') < 0 ? name : Json.MAPPER.readTree('"' + name + '"').stringValue(),
        schema);
  }

  private static Optional<Field> attributeOf(BytesRef name, Schema schema) {
    int end = name.offset + name.length;
    return ByteSearch.indexOf(name.bytes, name.offset, end, '.') == end
        ? Optional.empty()
        : attributeOf(name.utf8ToString(), schema);
  }

  /** Whether a patch's changes have one. */
  static boolean areAmong(byte[] changes, Schema schema) {
    for (MemberCursor change = new MemberCursor(changes, 0, changes.length); change.next(); ) {
      if (change.tag == StoredMember.NAMED && attributeOf(change.name(), schema).isPresent()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Checks the sorted members of a put or a patch, and changes them into what it keeps.
   *
   * @param misfits the names that stand for namesakes
   */
  static void read(List<StoredMember> members, boolean isPut, Set<String> misfits, Schema schema) {
    AttributeMembers line = null;
    List<StoredMember> moved = new ArrayList<>(0);
    for (int i = members.size() - 1; i >= 0 && members.get(i).tag() == StoredMember.NAMED; i--) {
      StoredMember member = members.get(i);
      Field attribute = attributeOf(member.name(), schema).orElse(null);
      if (attribute == null) {
        continue;
      }
      line = line == null ? new AttributeMembers(members, schema) : line;
      boolean isNull = member.value().length == 0;
      // Beside the whole field, a null has no attribute to remove.
      if (misfits.contains(attribute.name()) || (isNull && line.has(attribute.ordinal()))) {
        members.set(i, isPut ? member : member.with(forNamesake(member.value())));
      } else if (!isNull) {
        ValueChecker.requireFit(member.value(), attribute);
        if (line.valueOf(attribute).length > 0) {
          throw refusal(
              attribute.name(),
              "is also in this line's "
                  + nameOfWhole(attribute)
                  + "; leave one out, or to store a member of just that name, list it in \"misfits\"");
        }
        if (isPut) {
          moved.addFirst(member);
        }
      }
    }
    if (line != null && !moved.isEmpty()) {
      for (StoredMember change : line.resolved(moved)) {
        int index = Collections.binarySearch(members, change);
        if (index < 0) {
          members.add(-index - 1, change);
        } else {
          members.set(index, change);
        }
      }
    }
  }

  /** The value of a change that sets the namesake to this JSON, or removes it if that is empty. */
  static BytesRef forNamesake(BytesRef json) {
    return StoredMember.markedAsMisfit(json.length == 0 ? NULL : json);
  }

  /**
   * A held value as an export gives it. One that is for a namesake, and would pass for the
   * attribute's, is wrapped in an object, which no attribute can be.
   */
  static String exported(String name, BytesRef value) {
    BytesRef json = StoredMember.jsonOf(value);
    if (name.indexOf('.') >= 0 && StoredMember.isMisfit(json.bytes, json.offset)) {
      JsonNode own = treeOf(json);
      if (own.isNull()
          || own.isString()
          || (own.isArray() && own.valueStream().allMatch(JsonNode::isString))) {
        return Json.MAPPER.createObjectNode().set(STORED, own).toString();
      }
    }
    return json.utf8ToString();
  }

  /** Reads what {@link #exported} gave. */
  static StoredMember restored(StoredMember held, Schema schema) {
    BytesRef value = held.value();
    if (value.length == 0
        || value.bytes[value.offset] != '{'
        || attributeOf(held.name(), schema).isEmpty()) {
      return held;
    }
    JsonNode wrapper = treeOf(value);
    return wrapper.size() == 1 && wrapper.has(STORED)
        ? held.with(forNamesake(new BytesRef(Json.MAPPER.writeValueAsBytes(wrapper.get(STORED)))))
        : held;
  }

  /** The attribute's JSON, which is empty if it has none. */
  BytesRef valueOf(Field attribute) {
    JsonNode value = wholeOf(attribute).path(Attributes.nameIn(attribute));
    return value.isMissingNode() || value.isNull()
        ? StoredMember.NONE
        : new BytesRef(Json.MAPPER.writeValueAsBytes(value));
  }

  /**
   * Changes that name only whole members, and do to this listing what these do. One that does not
   * fit an attribute was held by an earlier release, and is taken for the namesake.
   *
   * @throws Refusal if a field cannot take its attributes
   */
  List<StoredMember> resolved(List<StoredMember> changes) {
    var changed = new AttributeMembers(changes, schema);
    Map<Integer, ObjectNode> objects = new TreeMap<>();
    List<StoredMember> resolved = new ArrayList<>();
    for (StoredMember change : changes) {
      Field attribute = attributeOf(change.name(), schema).orElse(null);
      BytesRef value = change.value();
      if (attribute == null) {
        resolved.add(change);
      } else if (value.length > 0 && StoredMember.isMisfit(value.bytes, value.offset)) {
        var json = new BytesRef(value.bytes, value.offset + 1, value.length - 1);
        resolved.add(change.with(json.equals(NULL) ? StoredMember.NONE : json));
      } else if (value.length > 0 && !ValueChecker.fits(value, attribute)) {
        resolved.add(change);
      } else {
        resolved.add(change.with(StoredMember.NONE));
        ObjectNode object =
            objects.computeIfAbsent(
                attribute.ordinal(), tag -> (changed.has(tag) ? changed : this).copyOf(attribute));
        if (value.length == 0) {
          object.remove(Attributes.nameIn(attribute));
        } else {
          object.set(Attributes.nameIn(attribute), treeOf(value));
        }
      }
    }
    resolved.removeIf(change -> objects.containsKey(change.tag()));
    objects.forEach((tag, object) -> resolved.add(memberOf(schema.fields().get(tag), object)));
    Collections.sort(resolved);
    return resolved;
  }

  /** A field that has lost its last attribute is absent, in whichever order the changes came. */
  private static StoredMember memberOf(Field field, ObjectNode attributes) {
    BytesRef json = StoredMember.NONE;
    if (!attributes.isEmpty()) {
      json = new BytesRef(Json.MAPPER.writeValueAsBytes(attributes));
      ValueChecker.requireFit(json, field);
    }
    return new StoredMember(field.ordinal(), StoredMember.NONE, json);
  }

  private ObjectNode copyOf(Field attribute) {
    BytesRef json = Objects.requireNonNullElse(find(attribute.ordinal()), StoredMember.NONE);
    if (json.length > 0 && StoredMember.isMisfit(json.bytes, json.offset)) {
      throw refusal(
          attribute.name(),
          nameOfWhole(attribute) + " holds a value that does not fit its type; set it first");
    }
    return json.length == 0 ? Json.MAPPER.createObjectNode() : treeOf(json).asObject();
  }

  private JsonNode wholeOf(Field attribute) {
    return parsed.computeIfAbsent(
        attribute.ordinal(), tag -> treeOf(Objects.requireNonNullElse(find(tag), NULL)));
  }

  private boolean has(int tag) {
    return find(tag) != null;
  }

  private @Nullable BytesRef find(int tag) {
    int index =
        Collections.binarySearch(
            members, new StoredMember(tag, StoredMember.NONE, StoredMember.NONE));
    return index < 0 ? null : members.get(index).value();
  }

  private static JsonNode treeOf(BytesRef json) {
    return Json.MAPPER.readTree(json.bytes, json.offset, json.length);
  }

  private static String nameOfWhole(Field attribute) {
    return Json.excerpt(attribute.name().substring(0, attribute.name().indexOf('.')));
  }

  private static Refusal refusal(String name, String cause) {
    return INVALID_REQUEST.because(cause).at(ValueChecker.field(name));
  }
}
