package tessera.bench.compare;

import de.siegmar.fastcsv.reader.CsvParseException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import tessera.bench.measure.Catalogue;
import tessera.bench.measure.Mix;
import tessera.bench.workload.Corpus;
import tessera.bench.workload.Market;
import tessera.bench.workload.Variant;

/** The flags that choose a workload. */
public final class CatalogueOptions {
  @Spec(Spec.Target.MIXEE)
  CommandSpec spec;

  @Option(
      names = "--workload",
      description = "market or shop; or reference, or its churn, flash, long or versioned.")
  Mix mix = Mix.MARKET;

  @Option(
      names = "--variant",
      split = ",",
      description =
          "Of market or shop: any of long, short, tiny, indexed, specs, plain, relist, sale and"
              + " refresh.")
  Set<Variant> variants = EnumSet.noneOf(Variant.class);

  @Option(names = "--listings", description = "The size of the catalogue.")
  long listings = 4_000_000;

  @Option(
      names = "--text",
      paramLabel = "FILE",
      description = "For shop: CSV with a title, and perhaps a description and a category.")
  @Nullable Path text;

  @Option(
      names = "--queries",
      paramLabel = "FILE",
      description = "For shop: one query on each line, the most popular first.")
  @Nullable Path queries;

  private interface FileReader<T> {
    List<T> read(Path file) throws IOException;
  }

  public Catalogue catalogue() {
    if (listings < Market.MIN_LISTINGS) {
      throw new ParameterException(spec.commandLine(), "--listings is too small");
    }
    if (!mix.isMarket() && !variants.isEmpty()) {
      throw new ParameterException(spec.commandLine(), "Only market and shop have a --variant");
    }
    if (mix != Mix.SHOP && (text != null || queries != null)) {
      throw new ParameterException(spec.commandLine(), "Only shop takes --text and --queries");
    }
    var corpus = new Corpus(read(text, Corpus::readRows), read(queries, Corpus::readQueries));
    return new Catalogue(mix, variants, listings, corpus);
  }

  public String describe() {
    return new Catalogue(mix, variants, listings, Corpus.NONE).name()
        + (text == null ? "" : ", text of " + text.getFileName())
        + (queries == null ? "" : ", queries of " + queries.getFileName())
        + (", " + Table.number((double) listings) + " listings");
  }

  private <T> List<T> read(@Nullable Path file, FileReader<T> reader) {
    try {
      return file == null ? List.of() : reader.read(file);
    } catch (IOException | UncheckedIOException | CsvParseException e) {
      throw new ParameterException(spec.commandLine(), "Cannot read " + file + ": " + e, e);
    }
  }
}
