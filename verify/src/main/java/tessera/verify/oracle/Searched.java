package tessera.verify.oracle;

import java.util.List;
import java.util.Objects;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;
import tessera.index.text.Analysis;
import tools.jackson.databind.JsonNode;

/** The fields in which a request's words are sought, and the analysis of a schema of just those. */
record Searched(List<Field> fields, Analysis analysis) {
  static Searched by(JsonNode request, Schema schema) {
    List<String> named = request.path("in").valueStream().map(JsonNode::stringValue).toList();
    List<Field> fields =
        schema.fields().stream()
            .filter(field -> field.searched() && (named.isEmpty() || named.contains(field.name())))
            .toList();
    return new Searched(
        fields,
        new Analysis(
            schema.analysis().version(),
            fields.stream().map(Field::language).filter(Objects::nonNull).distinct().toList(),
            fields.stream()
                .anyMatch(field -> field.type() == FieldType.TEXT && field.language() == null)));
  }
}
