package tessera.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tessera.cluster.secrets.Access;
import tessera.cluster.secrets.ApiKey;
import tessera.cluster.secrets.KeyLimits;
import tessera.cluster.secrets.Secrets;
import tessera.cluster.secrets.SecretsFile;
import tessera.cluster.secrets.SecretsFormat;
import tessera.index.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Only {@code key} prints a secret, so that the others are safe in a script's log. */
@Command(
    name = "secrets",
    description = "Make and change the file of a cluster's TLS identity and API keys.",
    synopsisSubcommandLabel = "COMMAND")
final class SecretsCommand {
  private static final String FILE = "The secrets file.";
  private static final String SPREAD =
      " Copy the file to every node, which reads it within a second.";

  @Spec CommandSpec spec;

  @Command(description = "Make a new file, with a key of each role.")
  void create(@Parameters(paramLabel = "FILE", description = "It must not exist.") Path file)
      throws IOException {
    SecretsFile.create(file, Secrets.generate());
    out()
        .printf(
            """
            Created %1$s, with the keys search, export, write and admin.
            Give it to every coordinator and node as --secrets, and to nobody else. A client needs:
              tessera secrets ca %1$s > ca.pem
              tessera secrets key %1$s search
            """,
            file);
  }

  @Command(description = "Print the certificate that clients trust. It is no secret.")
  void ca(@Parameters(paramLabel = "FILE", description = FILE) Path file) throws IOException {
    out().printf("%s", SecretsFormat.pem(SecretsFile.read(file).authority().certificate()));
  }

  @Command(description = "List the keys' names and roles.")
  void list(@Parameters(paramLabel = "FILE", description = FILE) Path file) throws IOException {
    SecretsFile.read(file).keys().forEach(out()::println);
  }

  @Command(description = "Print one key.")
  void key(
      @Parameters(paramLabel = "FILE", description = FILE) Path file,
      @Parameters(paramLabel = "NAME", description = "As 'list' gives it.") String name)
      throws IOException {
    out().println(SecretsFile.read(file).key(name).secret());
  }

  @Command(description = "Add a key.")
  void add(
      @Parameters(paramLabel = "FILE", description = FILE) Path file,
      @Parameters(paramLabel = "NAME", description = "Whose it is.") String name,
      @Option(
              names = "--role",
              required = true,
              paramLabel = "ROLE",
              description = "search, export, write or admin. Each includes those before it.")
          String role,
      @Option(
              names = "--scope",
              paramLabel = "FILTER",
              description = "It finds only the listings that pass this JSON filter.")
          @Nullable String scope,
      @Option(
              names = "--fields",
              split = ",",
              paramLabel = "FIELD",
              description = "It sees and uses only these.")
          @Nullable List<String> fields,
      @Option(
              names = "--rate",
              paramLabel = "N",
              description = "The most requests a second, on each node.")
          @Nullable Integer rate,
      @Option(
              names = "--origin",
              paramLabel = "URL",
              description = "Pages of this origin may use it. Repeatable.")
          @Nullable List<String> origins)
      throws IOException {
    JsonNode filter = scope == null ? null : Json.read(scope.getBytes(UTF_8));
    if (filter != null && !filter.isObject()) {
      throw new CommandFailure("--scope must be a JSON object, as a search's filter is");
    }
    var limits = new KeyLimits((ObjectNode) filter, fields, rate, origins);
    ApiKey key = ApiKey.generate(name, Access.ofKey(role)).limitedTo(limits);
    SecretsFile.change(file, secrets -> secrets.with(key));
    out().println("Added " + key + "." + SPREAD);
  }

  @Command(description = "Remove a key.")
  void revoke(
      @Parameters(paramLabel = "FILE", description = FILE) Path file,
      @Parameters(paramLabel = "NAME", description = "As 'list' gives it.") String name)
      throws IOException {
    SecretsFile.change(file, secrets -> secrets.without(name));
    out().println("Revoked " + name + "." + SPREAD);
  }

  private PrintWriter out() {
    return spec.commandLine().getOut();
  }
}
