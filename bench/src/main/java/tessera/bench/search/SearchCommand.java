package tessera.bench.search;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import tessera.bench.load.Breakdown;
import tessera.bench.load.Timings;
import tessera.bench.search.lucene.TunedLucene;

@Command(
    name = "search",
    sortOptions = false,
    description =
        "Times the search engine alone, on one thread, beside tuned Lucene. Fails if their answers"
            + " differ.")
public final class SearchCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Option(
      names = "--dir",
      required = true,
      description = "Where the indexes are built, and kept for the next run.")
  Path directory;

  @Option(names = "--listings", description = "How many, the deleted tenth included.")
  int listings = 4_000_000;

  @Option(names = "--segments", description = "How many. Each is 0.7 of the one before.")
  int segments = 24;

  @Option(names = "--searches", description = "How many are timed, after as many to warm up.")
  int searches = 100_000;

  @Option(names = "--alone", description = "Leave Lucene out.")
  boolean alone;

  @Option(
      names = "--features",
      arity = "0..1",
      fallbackValue = ".",
      paramLabel = "REGEX",
      description = "Then time the kinds of request outside the mix, or those that match.")
  @Nullable Pattern features;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    if (segments < 1 || listings < segments || searches < 1) {
      throw new ParameterException(
          spec.commandLine(), "there must be a search, a segment, and a listing for each segment");
    }
    Catalogue catalogue = new Catalogue(listings, segments);
    Path home = directory.resolve(listings + "-in-" + segments);
    TesseraIndex tessera;
    List<Contestant> contestants;
    // Building is mostly one thread's merge, so the two are built side by side.
    try (ExecutorService beside = Executors.newSingleThreadExecutor()) {
      Future<TunedLucene> lucene =
          alone ? null : beside.submit(() -> TunedLucene.open(catalogue, home.resolve("lucene")));
      tessera = new TesseraIndex(catalogue, home.resolve("tessera"));
      contestants = lucene == null ? List.of(tessera) : List.of(tessera, lucene.get());
    }
    Race race = new Race(catalogue.workload(), contestants);
    race.run(searches);
    print(race.run(searches));
    if (features != null) {
      new Features(catalogue, tessera).time(features);
    }
    return 0;
  }

  private void print(List<Breakdown> times) {
    Breakdown ours = times.getFirst();
    Breakdown theirs = times.getLast();
    System.out.printf("%,d listings in %d segments; mean / p99 microseconds%n", listings, segments);
    printRow("class", "Tessera", "tuned Lucene", "ratio");
    printRow("all", ours.all(), theirs.all());
    ours.parts().forEach((kind, timings) -> printRow(kind, timings, theirs.of(kind)));
  }

  private void printRow(String kind, Timings ours, Timings theirs) {
    String ratio =
        "%.1f / %.1f"
            .formatted(
                theirs.meanMicros() / ours.meanMicros(), theirs.microsAt(99) / ours.microsAt(99));
    printRow(kind, Race.cell(ours), Race.cell(theirs), ratio);
  }

  private void printRow(String kind, String ours, String theirs, String ratio) {
    System.out.printf(
        "%-10s %18s%s%n", kind, ours, alone ? "" : " %18s %12s".formatted(theirs, ratio));
  }
}
