package tessera.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Runs {@code bin/tessera}. */
final class Launcher {
  private static final Path TESSERA = Path.of("../bin/tessera").toAbsolutePath();

  private Launcher() {}

  /** Requires the command to end with this status, and gives all that it printed. */
  static String tessera(int status, Object... arguments) throws IOException, InterruptedException {
    return tessera(List.of(), status, arguments);
  }

  /** The same, behind a command such as {@code env}. */
  static String tessera(List<String> wrapper, int status, Object... arguments)
      throws IOException, InterruptedException {
    ProcessBuilder command = command(arguments);
    List<String> words = Stream.concat(wrapper.stream(), command.command().stream()).toList();
    Process process = command.command(words).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isEqualTo(status);
    return output;
  }

  static Process start(Object... arguments) throws IOException {
    return command(arguments).start();
  }

  static ProcessBuilder command(Object... arguments) {
    Stream<Object> words = Stream.concat(Stream.of(TESSERA), Stream.of(arguments));
    return new ProcessBuilder(words.map(String::valueOf).toList()).redirectErrorStream(true);
  }
}
