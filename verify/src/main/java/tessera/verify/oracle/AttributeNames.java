package tessera.verify.oracle;

import java.util.List;
import java.util.Optional;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * What {@code FIELD.NAME} does in a write, under the schema in force. No listing may store a member
 * that really has such a name.
 *
 * @param analysed the schema for which listings are analysed
 */
record AttributeNames(Schema inForce, Schema analysed, Vocabulary vocabulary) {
  /** The field in which the name is an attribute, if it is one. */
  Optional<String> parentOf(String name) {
    return name.contains(".")
        ? Optional.of(name.substring(0, name.indexOf('.')))
            .filter(
                field ->
                    inForce
                        .field(field)
                        .filter(it -> it.type() == FieldType.ATTRIBUTES)
                        .isPresent())
        : Optional.empty();
  }

  /** The listing with each of the names as it is in a patch, or in another listing. */
  Item patched(Item listing, List<String> names, Item source) {
    List<String> members = names.stream().filter(name -> parentOf(name).isEmpty()).toList();
    Item result = listing.patched(members, source.only(members));
    if (members.size() == names.size()) {
      return result;
    }
    ObjectNode json = result.toJson().deepCopy();
    ObjectNode from = source.toJson();
    for (String name : names) {
      parentOf(name)
          .ifPresent(
              parent -> {
                String attribute = name.substring(parent.length() + 1);
                JsonNode value = from.has(name) ? from.get(name) : from.path(parent).get(attribute);
                ObjectNode object = json.without(name).withObjectProperty(parent);
                if (value == null) {
                  object.remove(attribute);
                } else {
                  object.set(attribute, value);
                }
                if (object.isEmpty()) {
                  json.remove(parent);
                }
              });
    }
    return Item.of(json, analysed, vocabulary);
  }

  /** A put's listing, with its attributes in their fields. */
  Item gathered(Item put, List<String> names) {
    List<String> singles =
        names.stream().filter(name -> put.onlyStores(name) && parentOf(name).isPresent()).toList();
    return singles.isEmpty() ? put : patched(put, singles, put);
  }
}
