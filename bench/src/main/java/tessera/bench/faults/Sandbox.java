package tessera.bench.faults;

import com.sun.security.auth.module.UnixSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Proof that this process has a network and a mount table of its own. Whatever is done to them
 * touches nothing else on the machine, and goes when the run does.
 */
final class Sandbox {
  /** Holds the namespaces of the process that made the sandbox. */
  private static final String OUTSIDE = "TESSERA_BENCH_OUTSIDE";

  private static final List<String> NAMESPACES = List.of("net", "mnt");

  private Sandbox() {}

  /** Whether any of these faults can be played only in a sandbox. */
  static boolean isNeededBy(Collection<Kind> kinds) {
    return kinds.stream().anyMatch(kind -> kind.needs(Means.LINKS) || kind.needs(Means.DISKS));
  }

  /** What this machine lacks for these faults, in words that say what to do. */
  static Set<String> lacks(Collection<Kind> kinds) {
    Set<String> lacks = new TreeSet<>();
    if (isNeededBy(kinds)) {
      if (new UnixSystem().getUid() != 0) {
        lacks.add("root, to cut links or fill disks in a namespace of the run's own");
      }
      want(lacks, "unshare", "util-linux");
      want(lacks, "ip", "iproute2");
    }
    if (kinds.stream().anyMatch(kind -> kind.needs(Means.LINKS))) {
      want(lacks, "setpriv", "util-linux");
      want(lacks, "nft", "nftables");
      want(lacks, "tc", "iproute2");
    }
    if (kinds.stream().anyMatch(kind -> kind.needs(Means.CLOCKS)) && Clocks.library().isEmpty()) {
      lacks.add("libfaketime (apt install libfaketime)");
    }
    return lacks;
  }

  /** The sandbox that this process is in, if {@link #runInside} started it. */
  static Optional<Sandbox> current() throws IOException, InterruptedException {
    String outside = System.getenv(OUTSIDE);
    if (outside == null) {
      return Optional.empty();
    }
    for (String namespace : namespaces()) {
      if (outside.contains(namespace)) {
        throw new IOException("refusing to run in the machine's own namespace " + namespace);
      }
    }
    Shell.run("ip", "link", "set", "lo", "up");
    return Optional.of(new Sandbox());
  }

  /** Runs {@code bin/tessera-bench} with these arguments in a new sandbox, and gives its status. */
  static int runInside(List<String> arguments) throws IOException, InterruptedException {
    Path launcher = Path.of(System.getProperty("tessera.home", "."), "bin", "tessera-bench");
    List<String> command = new ArrayList<>(List.of("unshare", "--net", "--mount"));
    command.add(launcher.toString());
    command.addAll(arguments);
    ProcessBuilder builder = new ProcessBuilder(command).inheritIO();
    builder.environment().put(OUTSIDE, String.join(" ", namespaces()));
    Process inside = builder.start();
    Runtime.getRuntime().addShutdownHook(new Thread(inside::destroy));
    return inside.waitFor();
  }

  /** Runs a program that changes the network or the mounts. */
  String run(String... command) throws IOException, InterruptedException {
    return Shell.run(command);
  }

  private static List<String> namespaces() throws IOException {
    List<String> names = new ArrayList<>();
    for (String type : NAMESPACES) {
      names.add(Files.readSymbolicLink(Path.of("/proc/self/ns", type)).toString());
    }
    return names;
  }

  private static void want(Set<String> lacks, String program, String debianPackage) {
    if (!Shell.has(program)) {
      lacks.add(program + " (apt install " + debianPackage + ")");
    }
  }
}
