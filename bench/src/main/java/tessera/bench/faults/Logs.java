package tessera.bench.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import tessera.bench.cluster.LocalProcess;

/** What the servers have logged since this was made. */
final class Logs {
  private final Map<LocalProcess, Long> startBytes;

  Logs(List<LocalProcess> servers) {
    startBytes =
        servers.stream().collect(toMap(s -> s, server -> DataFiles.sizeBytes(server.log())));
  }

  /** The first such line of this server, less its time, level and source. */
  Optional<String> find(LocalProcess server, String regex) {
    Predicate<String> wanted = Pattern.compile(regex).asPredicate();
    try (InputStream log = Files.newInputStream(server.log())) {
      log.skipNBytes(startBytes.getOrDefault(server, 0L));
      return new String(log.readAllBytes(), UTF_8)
          .lines()
          .filter(wanted)
          .map(line -> line.replaceFirst("^\\S+ [A-Z]+ \\S+ - ", ""))
          .findFirst();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Optional<LocalProcess> whoSaid(List<LocalProcess> servers, String regex) {
    return servers.stream().filter(server -> find(server, regex).isPresent()).findFirst();
  }
}
