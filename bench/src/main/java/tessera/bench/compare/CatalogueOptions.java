package tessera.bench.compare;

import de.siegmar.fastcsv.reader.CsvParseException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.NoSuchElementException;
import java.util.Optional;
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
import tessera.bench.workload.PublicText;
import tessera.bench.workload.Variant;
import tools.jackson.core.JacksonException;

/** The flags that choose a workload. */
public final class CatalogueOptions {
  @Spec(Spec.Target.MIXEE)
  CommandSpec spec;

  @Option(
      names = "--workload",
      description = "market, shop or bazaar; or reference, or its churn, flash, long or versioned.")
  Mix mix = Mix.MARKET;

  @Option(
      names = "--variant",
      split = ",",
      description =
          "Of market or shop: any of long, short, tiny, indexed, specs, plain, relist, sale and"
              + " refresh. Of shop or bazaar: unique, in which no query repeats.")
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

  @Option(
      names = "--data",
      paramLabel = "DIR",
      description = "For bazaar: has amazon-google, amazon-pqa, esci and shopify-taxonomy.")
  @Nullable Path data;

  private interface FileReader<T> {
    T read(Path file) throws IOException;
  }

  public Catalogue catalogue() {
    if (listings < Market.MIN_LISTINGS) {
      throw new ParameterException(spec.commandLine(), "--listings is too small");
    }
    for (Variant variant : variants) {
      if (variant == Variant.UNIQUE ? !mix.hasPages() : mix != Mix.MARKET && mix != Mix.SHOP) {
        throw new ParameterException(
            spec.commandLine(), (mix + " has no --variant " + variant).toLowerCase(Locale.ROOT));
      }
    }
    if (mix == Mix.BAZAAR && data == null) {
      throw new ParameterException(spec.commandLine(), "bazaar needs --data");
    }
    if (mix != Mix.SHOP && (text != null || queries != null)) {
      throw new ParameterException(spec.commandLine(), "Only shop takes --text and --queries");
    }
    var corpus =
        new Corpus(
            read(text, Corpus::readRows).orElse(List.of()),
            read(queries, Corpus::readQueries).orElse(List.of()));
    return new Catalogue(mix, variants, listings, corpus, publicText());
  }

  public String describe() {
    return new Catalogue(mix, variants, listings, Corpus.NONE).name()
        + publicText().map(it -> ", data " + it.fingerprint()).orElse("")
        + (text == null ? "" : ", text of " + text.getFileName())
        + (queries == null ? "" : ", queries of " + queries.getFileName())
        + (", " + Table.number((double) listings) + " listings");
  }

  private Optional<PublicText> publicText() {
    return read(mix == Mix.BAZAAR ? data : null, PublicText::read);
  }

  private <T> Optional<T> read(@Nullable Path file, FileReader<T> reader) {
    try {
      return file == null ? Optional.empty() : Optional.of(reader.read(file));
    } catch (IOException
        | UncheckedIOException
        | CsvParseException
        | JacksonException
        | NoSuchElementException e) {
      throw new ParameterException(spec.commandLine(), "Cannot read " + file + ": " + e, e);
    }
  }
}
