package tessera.bench.faults;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tessera.bench.cluster.LocalProcess;

/** Sets one process's wall clock, through libfaketime. The machine's clock is never touched. */
public final class Clocks {
  private static final DateTimeFormatter JCMD_DATE =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSSZ");

  private final Path directory;

  public Clocks(Path directory, List<LocalProcess> servers) throws IOException {
    this.directory = Files.createDirectories(directory);
    for (LocalProcess server : servers) {
      set(server, Duration.ZERO);
    }
  }

  public static Optional<Path> library() {
    return Stream.of("lib/x86_64-linux-gnu", "lib/aarch64-linux-gnu", "lib64", "lib", "local/lib")
        .map(libraries -> Path.of("/usr", libraries, "faketime", "libfaketimeMT.so.1"))
        .filter(Files::exists)
        .findFirst();
  }

  /** What to start the server behind. */
  public List<String> wrapper(LocalProcess server) {
    return wrapper(
        "FAKETIME_TIMESTAMP_FILE=" + directory.resolve(server.name()), "FAKETIME_CACHE_DURATION=1");
  }

  /** What to start a command behind, so that its clock stays this far ahead. */
  public static List<String> wrapper(Duration lead) {
    return wrapper("FAKETIME=%+d".formatted(lead.toSeconds()), "FAKETIME_DISABLE_SHM=1");
  }

  private static List<String> wrapper(String time, String option) {
    return List.of(
        "env",
        "LD_PRELOAD=" + library().orElseThrow(),
        time,
        option,
        "FAKETIME_DONT_FAKE_MONOTONIC=1",
        // That fix makes every timed wait of a JVM return at once.
        "FAKETIME_FORCE_MONOTONIC_FIX=0");
  }

  /** Deletes what libfaketime leaves when killed, which would upset the pid's next owner. */
  public void tidyAfter(LocalProcess server) {
    try {
      Files.deleteIfExists(Path.of("/dev/shm/faketime_shm_" + server.pid()));
      Files.deleteIfExists(Path.of("/dev/shm/sem.faketime_sem_" + server.pid()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The server's clock jumps within two seconds. */
  public void set(LocalProcess server, Duration lead) throws IOException {
    Path next = Files.writeString(directory.resolve("next"), "%+d\n".formatted(lead.toSeconds()));
    Files.move(next, directory.resolve(server.name()), ATOMIC_MOVE);
  }

  /** How far ahead the server's own JVM finds its clock. */
  public static Duration lead(LocalProcess server) throws IOException, InterruptedException {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    String output = Shell.run(jcmd, Long.toString(server.pid()), "VM.uptime", "-date");
    String date = output.lines().skip(1).findFirst().orElseThrow().split(": ", -1)[0];
    return Duration.between(Instant.now(), OffsetDateTime.parse(date, JCMD_DATE).toInstant());
  }
}
