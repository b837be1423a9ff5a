package tessera.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.commons.io.input.ReversedLinesFileReader;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDirFactory;
import org.opentest4j.TestAbortedException;

/** Makes each test's directory. If the test fails, it prints the end of every log there. */
final class FailureLogs implements TempDirFactory {
  private static final int LINES = 40;

  private final Map<Path, ExtensionContext> tests = new HashMap<>();

  @Override
  public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext test)
      throws Exception {
    Path directory = Standard.INSTANCE.createTempDirectory(element, test);
    tests.put(directory, test);
    return directory;
  }

  @Override
  public void close() throws IOException {
    for (var test : tests.entrySet()) {
      if (test.getValue()
          .getExecutionException()
          .filter(failure -> !(failure instanceof TestAbortedException))
          .isPresent()) {
        printLogsIn(test.getKey());
      }
    }
  }

  static void printLogsIn(Path directory) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path log : files.filter(file -> file.toString().endsWith(".log")).sorted().toList()) {
        try (var lines = ReversedLinesFileReader.builder().setPath(log).setCharset(UTF_8).get()) {
          System.out.println("The end of " + log + ":\n" + lines.toString(LINES));
        }
      }
    }
  }
}
