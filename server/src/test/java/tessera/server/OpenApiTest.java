package tessera.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.index.Refusal;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** That the file leaves nothing out. OpenApiIT checks what it says, against a real cluster. */
class OpenApiTest extends ServerFixture {
  @Test
  void itHasExactlyTheRoutes() throws IOException {
    List<String> described = new ArrayList<>();
    for (Map.Entry<String, JsonNode> path : file().get("paths").properties()) {
      path.getValue().propertyNames().stream()
          .filter(name -> !name.equals("parameters"))
          .map(method -> method.toUpperCase(Locale.ROOT) + " " + path.getKey().replace("{id}", ""))
          .forEach(described::add);
    }
    Dashboard.filesByPath().keySet().forEach(page -> described.add("GET " + page));
    assertThat(described).containsExactlyInAnyOrderElementsOf(server.routes.all());
  }

  @Test
  void itHasEveryRefusal() throws IOException {
    JsonNode codes = file().requiredAt("/components/schemas/Problem/properties/code/enum");
    assertThat(codes.valueStream().map(JsonNode::asString))
        .containsAll(Stream.of(Refusal.Code.values()).map(Refusal.Code::wireName).toList());
  }

  @Test
  void itHasEveryOperatorOfACondition() throws IOException {
    assertThat(file().requiredAt("/components/schemas/Conditions/properties").propertyNames())
        .containsExactlyInAnyOrder("$and", "$or", "$not", "$stored");
  }

  @Test
  void everyMemberOfASearchIsAParameterToo() throws IOException {
    JsonNode file = file();
    JsonNode search = file.requiredAt("/paths/~1v1~1search");
    assertThat(search.requiredAt("/get/parameters").valueStream())
        .map(parameter -> resolved(file, parameter).path("name").asString())
        .containsExactlyInAnyOrderElementsOf(
            members(file, search.requiredAt("/post/requestBody/content/application~1json/schema"))
                .toList());
  }

  private static Stream<String> members(JsonNode file, JsonNode reference) {
    JsonNode schema = resolved(file, reference);
    return Stream.concat(
        schema.path("properties").propertyNames().stream(),
        schema.path("allOf").valueStream().flatMap(part -> members(file, part)));
  }

  private static JsonNode resolved(JsonNode file, JsonNode node) {
    return node.has("$ref") ? file.requiredAt(node.get("$ref").asString().substring(1)) : node;
  }

  private JsonNode file() throws IOException {
    return new YAMLMapper().readTree(client.send("GET", "/openapi.yaml", "").body());
  }
}
