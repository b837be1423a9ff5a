package tessera.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.apache.lucene.util.IOUtils;

/**
 * One run of Jazzer, in a JVM of its own. Its directory keeps the corpus, a log and any finding.
 */
final class Jazzer {
  private static final int FINDING_LINES = 14;

  /** If it passed, the report is the fuzzer's last line of figures; otherwise the finding. */
  record Outcome(boolean passed, String report) {}

  private Jazzer() {}

  /** The arguments are libFuzzer's: flags, then a corpus or the files to replay. */
  static Outcome run(List<Parser> parsers, Path directory, List<String> arguments)
      throws IOException, InterruptedException {
    Files.createDirectories(directory.resolve("corpus"));
    IOUtils.rm(directory.resolve("scratch"));
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    // With so small a heap, believing a damaged length shows at once.
    command.addAll(List.of("-Xmx512m", "-XX:+UseSerialGC", "-XX:ActiveProcessorCount=2"));
    command.addAll(
        List.of("--add-modules=jdk.incubator.vector", "--enable-native-access=ALL-UNNAMED"));
    command.add("--add-exports=java.base/sun.nio.ch=ALL-UNNAMED");
    command.addAll(List.of("-XX:+EnableDynamicAgentLoading", "-XX:-OmitStackTraceInFastThrow"));
    command.addAll(
        List.of(
            "-cp",
            hookJar(directory) + File.pathSeparator + System.getProperty("java.class.path")));
    command.add("com.code_intelligence.jazzer.Jazzer");
    command.add("--target_class=" + Entry.class.getName());
    command.add("--target_args=" + parsers.stream().map(Parser::name).collect(joining(" ")));
    command.add("--instrumentation_includes=tessera.**");
    command.add("--custom_hooks=" + NoChecksums.class.getName());
    command.add("--custom_hook_includes=tessera.**");
    // The target of HTTP connects to the server that it has started.
    command.add(
        "--disabled_hooks=com.code_intelligence.jazzer.sanitizers.ServerSideRequestForgery");
    command.add("-timeout=60");
    command.addAll(arguments);
    Path log = directory.resolve("jazzer.log");
    Process process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      return outcomeOf(process.waitFor() == 0, log);
    } finally {
      process.destroyForcibly();
    }
  }

  /** Jazzer moves a hook's whole jar to the boot class path, from where Tessera cannot be seen. */
  private static Path hookJar(Path directory) throws IOException {
    Path jar = directory.resolve("hook.jar").toAbsolutePath();
    String name = NoChecksums.class.getName().replace('.', '/') + ".class";
    try (var in = requireNonNull(ClassLoader.getSystemResourceAsStream(name));
        var out = new JarOutputStream(Files.newOutputStream(jar))) {
      out.putNextEntry(new JarEntry(name));
      in.transferTo(out);
    }
    return jar;
  }

  private static Outcome outcomeOf(boolean passed, Path log) throws IOException {
    List<String> lines = Files.readAllLines(log, ISO_8859_1);
    if (passed) {
      return new Outcome(
          true,
          lines.stream().filter(line -> line.contains("DONE")).findAny().orElse("no finding"));
    }
    String finding =
        lines.stream()
            .dropWhile(line -> !line.startsWith("==") && !line.contains("ERROR"))
            .limit(FINDING_LINES)
            .collect(joining("\n"));
    return new Outcome(false, "FAILED; see " + log + "\n" + finding);
  }
}
