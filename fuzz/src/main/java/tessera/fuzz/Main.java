package tessera.fuzz;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code bin/tessera-fuzz}. */
@Command(
    name = "tessera-fuzz",
    sortOptions = false,
    showDefaultValues = true,
    description = "Fuzzes Tessera's parsers with Jazzer, and exits with 1 if it finds anything.")
public final class Main implements Callable<Integer> {
  @Parameters(paramLabel = "PARSER", description = "Which, in any case.")
  List<Parser> parsers = List.of(Parser.values());

  @Option(names = "--seconds", description = "For each parser.")
  int seconds = 300;

  @Option(names = "--jobs", description = "How many parsers at once, each on one core.")
  int jobs = 4;

  @Option(names = "--dir", description = "Keeps each parser's corpus, log and findings.")
  Path directory = Path.of("target", "fuzz");

  @Option(names = "--replay", paramLabel = "FILE", description = "Run just this input.")
  @Nullable Path replay;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  boolean help;

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new Main()).setCaseInsensitiveEnumValuesAllowed(true).execute(arguments));
  }

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    List<String> arguments =
        replay == null
            ? List.of("-max_total_time=" + seconds, "corpus")
            : List.of(replay.toAbsolutePath().toString());
    List<Future<Boolean>> runs = new ArrayList<>();
    try (var pool = Executors.newFixedThreadPool(jobs)) {
      for (Parser parser : parsers) {
        String name = parser.name().toLowerCase(Locale.ROOT);
        runs.add(
            pool.submit(
                () -> {
                  var outcome = Jazzer.run(List.of(parser), directory.resolve(name), arguments);
                  System.out.println(name + ": " + outcome.report());
                  return outcome.passed();
                }));
      }
    }
    for (Future<Boolean> run : runs) {
      if (!run.get()) {
        return 1;
      }
    }
    return 0;
  }
}
