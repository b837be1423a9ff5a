package tessera.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The manual's recipes, for tests to run as they are written. */
final class Manual {
  private Manual() {}

  /** The first block of code in this language after a page's heading. */
  static String block(String page, String heading, String language) throws IOException {
    Matcher block =
        Pattern.compile("(?s)# %s\n.*?```%s\n(.*?)```".formatted(Pattern.quote(heading), language))
            .matcher(Files.readString(Release.THIS.home().resolve("docs").resolve(page)));
    assertThat(block.find()).as("%s has a recipe under %s", page, heading).isTrue();
    return block.group(1);
  }

  /** Requires a recipe's commands to succeed, and gives their standard output. */
  static String run(String page, String heading, Path directory, Map<String, String> variables)
      throws IOException, InterruptedException {
    return run(block(page, heading, "sh"), directory, variables);
  }

  static String run(String commands, Path directory, Map<String, String> variables)
      throws IOException, InterruptedException {
    Path errors = Files.createTempFile(directory, "recipe", ".log");
    var shell = new ProcessBuilder("bash", "-euo", "pipefail", "-c", commands);
    shell.environment().putAll(variables);
    shell.environment().merge("PATH", Release.THIS.home() + "/bin:", (old, ours) -> ours + old);
    Process process = shell.directory(directory.toFile()).redirectError(errors.toFile()).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output + Files.readString(errors)).isZero();
    return output;
  }
}
