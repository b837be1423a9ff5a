package tessera.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.foreign.Arena;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What {@code bin/jvm.options} is there for. */
class JvmOptionsTest {
  /** Each method that has code, as {@code tessera.a.Class::method(descriptor)}. */
  private static final List<String> METHODS = new ArrayList<>();

  @BeforeAll
  static void listMethods() throws IOException, URISyntaxException {
    for (URL module : Collections.list(Main.class.getClassLoader().getResources("tessera"))) {
      URI uri = module.toURI();
      try (FileSystem _ =
          uri.getScheme().equals("jar") ? FileSystems.newFileSystem(uri, Map.of()) : null) {
        addAll(uri);
      }
    }
    addAll(URI.create("jrt:/java.base/jdk/internal/foreign"));
  }

  private static void addAll(URI folder) throws IOException {
    try (Stream<Path> files = Files.walk(Path.of(folder))) {
      for (Path file : files.filter(path -> path.toString().endsWith(".class")).toList()) {
        add(ClassFile.of().parse(file));
      }
    }
  }

  static Stream<String> patterns() throws IOException {
    return Files.readAllLines(Path.of("../bin/jvm.options")).stream()
        .filter(line -> line.startsWith("-XX:CompileCommand=") && line.contains(","))
        .map(line -> line.split(",", -1)[1]);
  }

  /**
   * The JVM says nothing of a pattern that a renaming has left behind. Searches just get slower.
   */
  @ParameterizedTest
  @MethodSource("patterns")
  void everyCompileCommandNamesAMethod(String pattern) {
    // A star stands for any part of a name, and the start of a descriptor for the whole.
    String whole = pattern.contains("(") ? pattern + "*" : pattern + "(*";
    Pattern regex = Pattern.compile(Pattern.quote(whole).replace("*", "\\E[^:(]*\\Q"));

    assertThat(METHODS.stream().anyMatch(regex.asMatchPredicate())).as(pattern).isTrue();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void freedNativeMemoryGoesBackToTheSystem() throws Exception {
    Process jvm =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@../bin/jvm.options",
                "-Xmx64m",
                "-cp",
                "target/test-classes",
                FreesMemory.class.getName())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(jvm.getInputStream().readAllBytes(), UTF_8)).contains("given back");
  }

  /** Frees 256 MiB between small blocks that stay, as snapshots do, and watches its own size. */
  static final class FreesMemory {
    private static final int BLOCK_BYTES = 64 << 10;
    private static final int BLOCKS = 4096;

    static void main() throws IOException, InterruptedException {
      long fullKib;
      try (Arena freed = Arena.ofConfined()) {
        for (int i = 0; i < BLOCKS; i++) {
          freed.allocate(BLOCK_BYTES).fill((byte) 1);
          Arena.global().allocate(2048).fill((byte) 1);
        }
        fullKib = residentKib();
      }
      for (int tenths = 0; tenths < 200; tenths++) {
        if (fullKib - residentKib() > BLOCKS * (BLOCK_BYTES >> 10) / 2) {
          IO.println("given back");
          return;
        }
        Thread.sleep(100);
      }
    }

    private static long residentKib() throws IOException {
      return Files.readAllLines(Path.of("/proc/self/status")).stream()
          .filter(line -> line.startsWith("RssAnon"))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
          .sum();
    }
  }

  private static void add(ClassModel type) {
    String name = type.thisClass().asInternalName().replace('/', '.');
    type.methods().stream()
        .filter(method -> method.code().isPresent())
        .forEach(method -> METHODS.add(name + "::" + method.methodName() + method.methodType()));
  }
}
