package tessera.cluster.net;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import tessera.cluster.env.Network.Envelope;
import tessera.cluster.group.ClusterRecord;
import tessera.cluster.group.Member;
import tessera.cluster.group.Placements;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.cbor.CBORMapper;

/**
 * What a release wrote is read, and written back under the same names. If this fails after a
 * renaming, keep the old name in the frames with {@link JsonTypeName} or {@link JsonProperty}.
 */
class ReleasedFramesTest {
  private static final Path FIXTURES = Path.of("../fixtures");

  /** The only release whose nodes talk to this one's. */
  private static final Path PREVIOUS_RELEASE = FIXTURES.resolve("0.6.0");

  /**
   * The frames were drawn at random, with nulls wherever a type allowed them. These it allowed only
   * for 0.4.0's sake, and always sends. Each has a value to put in their place.
   */
  private static final Map<String, String> ALWAYS_SENT =
      Map.of(
          "/(end|logged)/epoch|/Deliver/builderEpoch", "{\"value\": 1}",
          "/percentBack|/meanWaitMillis|/meanListingBytes", "0",
          "/Opinion/unheard", "[]",
          "/Forward/onInvalid", "\"REFUSE\"",
          "/report/pace", "\"PROMPT\"",
          "/Deferred/needsBuild", "false");

  sealed interface Released {
    record Ping(long id, @Nullable String note) implements Released {}
  }

  sealed interface TypeRenamed {
    record Hello(long id, @Nullable String note) implements TypeRenamed {}
  }

  sealed interface ComponentRenamed {
    record Ping(long id, @Nullable String remark) implements ComponentRenamed {}
  }

  sealed interface Marked {
    @JsonTypeName("Ping")
    record Hello(@JsonProperty("id") long number, @Nullable String note) implements Marked {}
  }

  @Test
  void messagesKeepTheirNames() throws IOException {
    assertKept(
        Envelope.class,
        frames(PREVIOUS_RELEASE, "messages.frames", ".*").stream()
            .map(ReleasedFramesTest::asSent)
            .toList());
  }

  @Test
  void theClusterRecordKeepsItsNames() throws IOException {
    assertKept(ClusterRecord.class, frames(FIXTURES, "records.frames", ".*"));
    assertKept(
        ClusterRecord.class,
        frames(FIXTURES, ".znodes", "/tessera/(record|partitions/.+)").stream()
            .map(
                stored ->
                    new String(stored, ISO_8859_1)
                        .replaceFirst("^partitioned:", "")
                        .getBytes(ISO_8859_1))
            .toList());
  }

  @Test
  void theRegistryKeepsItsNames() throws IOException {
    assertKept(Member.class, frames(FIXTURES, ".znodes", "/tessera/(nodes|known)/.+"));
    assertKept(Placements.class, frames(FIXTURES, ".znodes", "/tessera/placements"));
  }

  @Test
  void aRenamingFailsUnlessItIsMarked() {
    byte[] frame = new FrameCodec<>(Released.class).encode(new Released.Ping(1, "a"));

    assertThatThrownBy(() -> assertKept(TypeRenamed.class, List.of(frame)))
        .hasMessageContaining("'Ping'");
    assertThatThrownBy(() -> assertKept(ComponentRenamed.class, List.of(frame)))
        .hasMessageContaining("/Ping/note");
    assertThat(new FrameCodec<>(Marked.class).encode(new Marked.Hello(1, "a"))).isEqualTo(frame);
  }

  private static byte[] asSent(byte[] frame) {
    JsonNode tree = treeOf(frame);
    fill("", tree);
    return new FrameCodec<>(JsonNode.class).encode(tree);
  }

  private static void fill(String path, JsonNode node) {
    if (node instanceof ObjectNode members) {
      for (var member : members.properties()) {
        String at = path + "/" + member.getKey();
        ALWAYS_SENT.forEach(
            (paths, value) -> {
              if (member.getValue().isNull() && at.matches(".*(" + paths + ")")) {
                member.setValue(JsonMapper.shared().readTree(value));
              }
            });
        fill(at, member.getValue());
      }
    } else {
      node.forEach(element -> fill(path, element));
    }
  }

  private static JsonNode treeOf(byte[] frame) {
    return CBORMapper.shared().readTree(frame, FrameHeader.BYTES, frame.length - FrameHeader.BYTES);
  }

  /** A frame may gain components, since readers ignore those that they do not know. */
  private static <T> void assertKept(Class<T> root, List<byte[]> frames) {
    var codec = new FrameCodec<>(root);
    assertThat(frames).isNotEmpty();
    for (byte[] frame : frames) {
      assertThat(values(codec.encode(codec.decode(frame)))).containsAllEntriesOf(values(frame));
    }
  }

  /** Each of a frame's values but the nulls, by its path. */
  private static Map<String, JsonNode> values(byte[] frame) {
    Map<String, JsonNode> values = new TreeMap<>();
    collect("", treeOf(frame), values);

    return values;
  }

  private static void collect(String path, JsonNode node, Map<String, JsonNode> values) {
    if (node.isObject()) {
      node.forEachEntry((name, member) -> collect(path + "/" + name, member, values));
    } else if (node.isArray()) {
      for (int i = 0; i < node.size(); i++) {
        collect(path + "/" + i, node.get(i), values);
      }
    } else if (!node.isNull()) {
      values.put(path, node);
    }
  }

  private static List<byte[]> frames(Path directory, String fileEnding, String names)
      throws IOException {
    List<byte[]> frames = new ArrayList<>();
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.filter(path -> path.toString().endsWith(fileEnding)).toList()) {
        for (String line : Files.readAllLines(file)) {
          String[] nameAndBytes = line.split(" ", 2);
          if (nameAndBytes[0].matches(names)) {
            frames.add(Base64.getDecoder().decode(nameAndBytes[1]));
          }
        }
      }
    }
    return frames;
  }
}
