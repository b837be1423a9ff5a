package tessera.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** A project outside the checkout, with the packages that {@code clients/build} has made. */
record InstalledClients(Path project) {
  private static final Path HOME = Release.THIS.home();
  private static final Path PACKAGES = HOME.resolve("target/clients");

  /** The tests have no network, so the dependencies are those that the build used. */
  private static final String INSTALL =
      """
      source "$HOME_OF_TESSERA/bin/lib.sh"
      PATH=$PRIVATE_TOOLS/bin:$PATH
      python3 -m venv --system-site-packages venv
      venv/bin/pip install --quiet --no-index "$ROOT"/target/clients/*.whl
      echo '{}' >package.json
      npm install --silent --offline --no-audit "$ROOT"/target/clients/*.tgz
      """;

  static InstalledClients in(Path project) throws IOException, InterruptedException {
    assumeTrue(Files.isDirectory(PACKAGES), "clients/build has not been run");
    Files.createDirectories(project);
    Manual.run(INSTALL, project, Map.of("HOME_OF_TESSERA", HOME.toString()));
    return new InstalledClients(project);
  }

  /** Runs a program of {@code src/test/clients}, which must succeed. */
  void run(String file, String... arguments) throws IOException, InterruptedException {
    ProcessBuilder command = command(file).redirectErrorStream(true);
    command.command().addAll(List.of(arguments));
    Process program = command.start();
    String output = program.inputReader().readAllAsString();
    assertThat(program.waitFor()).as("%s", output).isZero();
  }

  /** The command that runs a program of {@code src/test/clients}. */
  ProcessBuilder command(String file) throws IOException {
    return command(file, Files.readString(Path.of("src/test/clients", file)));
  }

  /** The command that runs a program, whose name ends with {@code .py} or {@code .mjs}. */
  ProcessBuilder command(String name, String program) throws IOException {
    Files.writeString(project.resolve(name), program);
    String interpreter = name.endsWith(".py") ? project + "/venv/bin/python" : "node";
    return new ProcessBuilder(interpreter, name).directory(project.toFile());
  }
}
