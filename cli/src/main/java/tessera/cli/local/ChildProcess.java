package tessera.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** A server that this process started, and where its output begins in its log. */
record ChildProcess(String name, Process process, Path log, long logStartBytes) {
  private static final Path SETSID = Path.of("/usr/bin/setsid");
  private static final String ERROR_PREFIX = "tessera: ";
  private static final int MAX_LOG_BYTES = 1 << 20;

  /** Starts it out of reach of this terminal's signals. Either wrapper passes its pid on. */
  static ChildProcess start(String name, List<String> command, Path log) throws IOException {
    String detach = Files.isExecutable(SETSID) ? SETSID.toString() : "nohup";
    long logStartBytes = log.toFile().length();
    Process process =
        new ProcessBuilder(Stream.concat(Stream.of(detach), command.stream()).toList())
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(log.toFile()))
            .start();
    return new ChildProcess(name, process, log, logStartBytes);
  }

  void requireAlive() throws IOException {
    if (!process.isAlive()) {
      throw new IOException(
          "%s ended with status %s: %s (see %s)"
              .formatted(name, process.exitValue(), lastWords(), log));
    }
  }

  /** Its own error line, or else what the JVM or a crash left, less the stack trace. */
  private String lastWords() throws IOException {
    List<String> lines;
    try (InputStream in = Files.newInputStream(log)) {
      in.skipNBytes(Math.max(logStartBytes, Files.size(log) - MAX_LOG_BYTES));
      lines = new String(in.readNBytes(MAX_LOG_BYTES), UTF_8).lines().toList();
    }
    for (String line : lines.reversed()) {
      if (line.startsWith(ERROR_PREFIX)) {
        return line.substring(ERROR_PREFIX.length());
      }
    }
    String words =
        lines.stream()
            .filter(line -> !line.matches("\\s.*|WARNING: .*|\\S+ (INFO|WARN) .*|"))
            .limit(2)
            .collect(joining(" "));
    return words.isEmpty() ? "it gave no reason" : words;
  }
}
