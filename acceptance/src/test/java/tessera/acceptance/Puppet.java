package tessera.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.UnaryOperator;
import tessera.index.Json;
import tools.jackson.databind.JsonNode;

/**
 * A client in any language, which does what a line of JSON says. Its member {@code do} is {@code
 * connect}, {@code write}, {@code dry_run}, {@code settle}, {@code get}, {@code export}, or {@code
 * take} for the next ids of that export. The answer has a {@code result} or a {@code failure}.
 */
record Puppet(String name, UnaryOperator<JsonNode> client, Runnable stop) {
  static Puppet start(InstalledClients clients, String file, Path ca) throws IOException {
    ProcessBuilder command =
        clients.command(file, Files.readString(Path.of("src/test/clients", file)));
    command.environment().put("NODE_EXTRA_CA_CERTS", ca.toString());
    Process process = command.redirectError(ProcessBuilder.Redirect.INHERIT).start();
    Writer orders = process.outputWriter(UTF_8);
    BufferedReader answers = process.inputReader(UTF_8);
    UnaryOperator<JsonNode> client =
        order -> {
          try {
            orders.append(order + "\n").flush();
            String answer = answers.readLine();
            assertThat(answer).as("%s's answer to %s", file, order).isNotNull();
            return Json.MAPPER.readTree(answer);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        };
    return new Puppet(file, client, process::destroyForcibly);
  }

  /** Single quotes stand for double ones. */
  JsonNode answer(String action, String members) {
    return client.apply(InBothLayouts.json("{'do':'" + action + "'," + members + "}"));
  }

  JsonNode result(String action, String members) {
    JsonNode answer = answer(action, members);
    assertThat(answer.has("result")).as("%s: %s %s: %s", name, action, members, answer).isTrue();
    return answer.get("result");
  }
}
