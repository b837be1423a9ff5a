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
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tessera.bench.workload.Workload;

@Command(name = "workload", description = "Prints lines of the reference workload as NDJSON.")
final class WorkloadCommand implements Callable<Integer> {
  enum Kind {
    LISTINGS,
    WRITES,
    QUERIES
  }

  @Parameters(paramLabel = "KIND", description = "listings, writes or queries")
  Kind kind;

  @Option(names = "--seed")
  long seed = 1;

  @Option(names = "--listings", description = "The size of the catalogue.")
  long listings = 1_000_000;

  @Option(names = "--from", description = "The number of the first line.")
  long from = 0;

  @Option(names = "--count", description = "How many lines to print.")
  long count = 10;

  @Override
  public Integer call() throws IOException {
    Workload workload = new Workload(seed, listings);
    // System.out would swallow the error that says that the reader has gone.
    try (Writer out =
        new BufferedWriter(
            new OutputStreamWriter(new FileOutputStream(FileDescriptor.out), UTF_8))) {
      for (long n = from; n < from + count; n++) {
        out.write(
            switch (kind) {
              case LISTINGS -> workload.listing(n);
              case WRITES -> workload.write(n);
              case QUERIES -> workload.query(n);
            });
        out.write('\n');
      }
    }
    return 0;
  }
}
