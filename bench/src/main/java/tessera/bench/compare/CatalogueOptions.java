package tessera.bench.compare;

import java.util.EnumSet;
import java.util.Set;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import tessera.bench.measure.Catalogue;
import tessera.bench.measure.Mix;
import tessera.bench.workload.Market;
import tessera.bench.workload.Variant;

/** The flags that choose a workload. */
public final class CatalogueOptions {
  @Spec(Spec.Target.MIXEE)
  CommandSpec spec;

  @Option(
      names = "--workload",
      description = "market; or reference, or its churn, flash, long or versioned.")
  Mix mix = Mix.MARKET;

  @Option(
      names = "--variant",
      split = ",",
      description =
          "Of market: any of long, short, tiny, indexed, specs, plain, relist, sale and refresh.")
  Set<Variant> variants = EnumSet.noneOf(Variant.class);

  @Option(names = "--listings", description = "The size of the catalogue.")
  long listings = 4_000_000;

  public Catalogue catalogue() {
    if (listings < Market.MIN_LISTINGS) {
      throw new ParameterException(spec.commandLine(), "--listings is too small");
    }
    if (mix != Mix.MARKET && !variants.isEmpty()) {
      throw new ParameterException(spec.commandLine(), "Only market has a --variant");
    }
    return new Catalogue(mix, variants, listings);
  }

  public String describe() {
    return catalogue().name() + ", " + Table.number((double) listings) + " listings";
  }
}
