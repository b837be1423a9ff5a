package tessera.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedWriter;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tessera.bench.compare.CatalogueOptions;
import tessera.bench.measure.Catalogue;
import tessera.bench.measure.QuerySource;
import tessera.bench.measure.Scenario;

@Command(name = "workload", description = "Prints lines of a workload as NDJSON.")
final class WorkloadCommand implements Callable<Integer> {
  enum Kind {
    LISTINGS,
    WRITES,
    QUERIES,
    SCHEMA,
    SYNONYMS
  }

  @Parameters(
      paramLabel = "KIND",
      description = "listings, writes or queries; schema, for tessera init --schema; or synonyms")
  Kind kind;

  @Option(names = "--seed")
  long seed = 1;

  @Mixin CatalogueOptions workload;

  @Option(names = "--from", description = "The number of the first line.")
  long from = 0;

  @Option(names = "--count", description = "How many lines to print.")
  long count = 10;

  @Override
  public Integer call() throws IOException {
    Catalogue catalogue = workload.catalogue();
    Scenario scenario = catalogue.scenario(seed);
    var queries = new QuerySource(scenario);
    long end = from + (kind == Kind.SCHEMA || kind == Kind.SYNONYMS ? 1 : count);
    // System.out would swallow the error that says that the reader has gone.
    try (Writer out =
        new BufferedWriter(
            new OutputStreamWriter(new FileOutputStream(FileDescriptor.out), UTF_8))) {
      for (long n = from; n < end; n++) {
        out.write(
            switch (kind) {
              case LISTINGS -> scenario.load(n).object();
              case WRITES -> scenario.update(n).line();
              case QUERIES -> queries.query(n, "").line();
              case SCHEMA -> catalogue.schema().toJson();
              case SYNONYMS -> "{\"synonyms\":" + scenario.synonyms() + "}";
            });
        out.write('\n');
      }
    }
    return 0;
  }
}
