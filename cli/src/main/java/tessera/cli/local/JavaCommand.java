package tessera.cli.local;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import tessera.cli.local.ClusterLayout.Server;
import tessera.store.env.ThreadLoop;

/**
 * The command lines of servers that share this machine. They run the JVM and jars that this does.
 */
final class JavaCommand {
  static final String MAIN_CLASS = "tessera.cli.Main";

  private static final long MIN_HEAP_MIB = 512;
  private static final long MAX_HEAP_MIB = 4096;

  private JavaCommand() {}

  static List<String> ofCoordinator(Server coordinator) {
    return java(List.of("-Xmx128m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"), coordinator);
  }

  /** Left to itself, each JVM would size its heap and threads as though it were alone. */
  static List<String> ofNode(Server node, ClusterLayout.Size size) {
    int nodes = size.nodes();
    long memoryMib =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    // The other half is for the index: its loaded segments, and the page cache.
    long heapMib = Math.clamp(memoryMib / 2 / nodes, MIN_HEAP_MIB, MAX_HEAP_MIB);
    int threads = Math.clamp(2L * Runtime.getRuntime().availableProcessors() / nodes, 2, 8);
    List<String> options = new ArrayList<>();
    options.add("--add-modules=jdk.incubator.vector");
    options.add("-Xmx" + heapMib + "m");
    options.add("-XX:InitialRAMPercentage=0.25");
    options.add("-XX:ParallelGCThreads=" + threads);
    options.add("-XX:CICompilerCount=" + threads);
    options.addAll(
        List.of("-XX:FreqInlineSize=100", "-XX:InlineSmallCode=1000")); // As bin/tessera.
    Pattern.compile("\\s+")
        .splitAsStream(Objects.requireNonNullElse(System.getenv("TESSERA_JAVA_OPTS"), ""))
        .filter(option -> !option.isEmpty())
        .forEach(options::add);
    List<String> command = new ArrayList<>(java(options, node));
    // The primary's group holds no listings, and so leaves its share to the others.
    long besideHeapMib = (memoryMib - nodes * heapMib) / (nodes - size.nodesWithoutListings());
    long indexMib = Math.max(1, ThreadLoop.indexShareOf(besideHeapMib << 20) >> 20);
    command.addAll(List.of("--index-memory", indexMib + "MiB"));
    return command;
  }

  private static List<String> java(List<String> options, Server server) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("@" + Path.of(fromScript("tessera.home"), "bin", "jvm.options"));
    command.addAll(options);
    // The JVM's own property lists every jar, and Java cannot read back so long a command line.
    command.addAll(List.of("-cp", fromScript("tessera.classpath"), MAIN_CLASS));
    command.addAll(server.arguments());
    return List.copyOf(command);
  }

  private static String fromScript(String property) {
    return Objects.requireNonNull(System.getProperty(property), "start this with bin/tessera");
  }
}
