package tessera.cli.local;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.store.env.Disk;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * {@code cluster.json}, for other programs to read. It exists once the cluster has been created.
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
record ClusterFile(
    @JsonProperty("base_port") int basePort,
    int partitions,
    @Nullable String secrets,
    List<Entry> coordinators,
    List<Node> nodes) {
  private static final String NAME = "cluster.json";
  private static final JsonMapper JSON =
      JsonMapper.builder().enable(SerializationFeature.INDENT_OUTPUT).build();

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Entry(
      String name, @Nullable String http, @Nullable Long pid, String data, List<String> command) {}

  /** A node of the primary's group has no partition. */
  record Node(@JsonUnwrapped Entry process, @Nullable Integer partition) {}

  /** The layout that the file records, wherever the directory has been moved since. */
  static Optional<ClusterLayout> layoutOf(Path directory) throws IOException {
    Path file = directory.resolve(NAME);
    if (Files.notExists(file)) {
      return Optional.empty();
    }
    try {
      var content = JSON.readTree(Files.readAllBytes(file));
      // An earlier release wrote no partitions.
      long rows =
          content
              .required("nodes")
              .valueStream()
              .filter(
                  node -> !node.has("partition") || node.get("partition").toString().equals("0"))
              .count();
      var size = new ClusterLayout.Size(content.path("partitions").asInt(1), (int) rows - 1);
      Path secrets = content.has("secrets") ? Path.of(content.get("secrets").asString()) : null;
      return Optional.of(
          new ClusterLayout(directory, size, content.required("base_port").asInt(), secrets));
    } catch (JacksonException | IllegalArgumentException e) {
      throw new IOException(file + " is damaged", e);
    }
  }

  void writeTo(Disk directory) {
    try (Disk.File file = directory.create(NAME + ".new")) {
      file.write(0, MemorySegment.ofArray(JSON.writeValueAsBytes(this)));
      file.sync();
    }
    directory.rename(NAME + ".new", NAME);
    directory.syncDirectory();
  }
}
