package tessera.bench.compare;

import java.time.Duration;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import tessera.bench.measure.Load;

/** The flags that say what traffic to send. */
final class LoadOptions {
  static final class Rate implements ITypeConverter<Double> {
    @Override
    public Double convert(String text) {
      return text.equals("max") ? Double.POSITIVE_INFINITY : Integer.parseUnsignedInt(text);
    }
  }

  @Spec(Spec.Target.MIXEE)
  CommandSpec spec;

  @Mixin CatalogueOptions workload;

  @Option(
      names = "--updates",
      converter = Rate.class,
      defaultValue = "max",
      description = "A second, or max.")
  double updatesPerSecond;

  @Option(names = "--batch", description = "Updates in a request; 0 for the workload's own.")
  int batchSize;

  @Option(names = "--in-flight", description = "Unanswered updates at max; 0 to suit the engine.")
  int updatesInFlight;

  @Option(
      names = "--searches",
      converter = Rate.class,
      description = "A second over all replicas, or max.")
  double searchesPerSecond;

  @Option(names = "--class", description = "Send only this class of search.")
  String queryClass = "";

  @Option(names = "--steady", description = "Leave out the market's swells and rushes.")
  boolean steady;

  @Option(
      names = "--ramp",
      description = "Raise the market's rates over two thirds of the warm-up.")
  boolean ramps;

  @Option(names = "--exports", description = "Running at once over all replicas, for 30 s each.")
  int exports;

  @Option(
      names = "--export-rate",
      converter = Rate.class,
      defaultValue = "20000",
      description = "The listings a second at which each export is read, or max.")
  double exportRate;

  @Option(names = "--heavy", description = "Whole counts and 1,000-hit pages running at once.")
  int heavySearches;

  @Option(
      names = "--checked-searches",
      description = "Further searches a second, not timed, that the oracle can check in full.")
  double checkedSearches;

  @Option(
      names = "--features",
      paramLabel = "REGEX",
      description = "Afterwards, time each feature whose name matches, by itself. '.*' for all.")
  Pattern features = Pattern.compile("");

  @Option(
      names = "--each",
      description = "How long each is measured; classes and exports get three times that.")
  Duration each = Duration.ofSeconds(4);

  @Option(names = "--warm-up", description = "How long the traffic runs before it is measured.")
  Duration warmUp = Duration.ofSeconds(60);

  @Option(names = "--duration", description = "How long it is measured.")
  Duration duration = Duration.ofSeconds(90);

  Load load(int slice, int slices) {
    if (batchSize < 0 || exportRate < 1 || duration.toSeconds() < 1) {
      throw new ParameterException(
          spec.commandLine(), "--batch, --export-rate or --duration is too small");
    }
    if (slice < 0 || slice >= slices) {
      throw new ParameterException(spec.commandLine(), "--slice must be from 0 to --slices - 1");
    }
    if (workload.mix.hasPages() && !features.pattern().isEmpty()) {
      throw new ParameterException(
          spec.commandLine(), "shop and bazaar have no --features; try --class");
    }
    return new Load(
        workload.catalogue(),
        updatesPerSecond,
        batchSize,
        updatesInFlight,
        searchesPerSecond,
        queryClass,
        steady,
        ramps,
        new Load.Besides(exports, exportRate, heavySearches, checkedSearches),
        new Load.Features(features, each),
        Duration.ofSeconds(warmUp.toSeconds()),
        Duration.ofSeconds(duration.toSeconds()),
        slice,
        slices);
  }

  /** Runs are shown together just when they agree in this. */
  String describe() {
    return "%s%s, updates %s%s%s, searches %s%s%s%s, %d+%d s%s"
        .formatted(
            workload.describe(),
            steady ? ", steady" : "",
            rate(updatesPerSecond),
            batchSize > 0 ? " by " + batchSize : "",
            updatesInFlight > 0 ? " with " + updatesInFlight + " in flight" : "",
            rate(searchesPerSecond),
            queryClass.isEmpty() ? "" : " " + queryClass,
            exports > 0 ? ", " + exports + " exports at " + rate(exportRate) : "",
            heavySearches > 0 ? ", " + heavySearches + " heavy" : "",
            warmUp.toSeconds(),
            duration.toSeconds(),
            features.pattern().isEmpty()
                ? ""
                : ", then " + features + " " + each.toMillis() + " ms each");
  }

  private static String rate(double perSecond) {
    return Double.isFinite(perSecond) ? Math.round(perSecond) + "/s" : "max";
  }
}
