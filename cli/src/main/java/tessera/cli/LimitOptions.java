package tessera.cli;

import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import tessera.store.config.Limits;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The limits that hold for a whole cluster, as far as the command line gives them. */
final class LimitOptions {
  private static final String AUTO = "auto";
  private static final String NONE = "none";

  @Option(
      names = "--max-lag",
      paramLabel = "DURATION",
      description = "A node that is further behind refuses reads. A new cluster has 5s.")
  @Nullable Duration maxLag;

  @Option(
      names = "--pin-lease",
      paramLabel = "DURATION",
      description = "How long a snapshot stays readable after its last use. A new cluster has 15s.")
  @Nullable Duration pinLease;

  @Option(
      names = "--max-pin-age",
      paramLabel = "DURATION",
      description = "The longest that a reader may hold an old snapshot. A new cluster has 5m.")
  @Nullable Duration maxPinAge;

  @Option(
      names = "--max-pinned-bytes",
      paramLabel = "SIZE",
      converter = SizeOrAuto.class,
      description =
          "The most disk that old snapshots may hold on a node. A new cluster has 'auto', which is half the free space.")
  @Nullable Long maxPinnedBytes;

  @Option(
      names = "--keep-deletes",
      paramLabel = "DURATION",
      description =
          "How long a deleted listing keeps its versions, once `set --version-unit` has said that they are times. A new cluster has 24h.")
  @Nullable Duration keepDeletes;

  @Option(
      names = "--keep-changes",
      paramLabel = "SIZE",
      converter = SizeOrNone.class,
      description =
          "How much each partition keeps of the ids of changed listings, for `export --since`. 'none' keeps none. A new cluster has 512MiB.")
  @Nullable Long keepChanges;

  static final class SizeOrNone implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) throws Exception {
      return parseSize(text, NONE);
    }
  }

  static final class SizeOrAuto implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) throws Exception {
      return parseSize(text, AUTO);
    }
  }

  private static long parseSize(String text, String zero) throws Exception {
    return text.equals(zero) ? 0 : Main.converter(Units::parseSize).convert(text).bytes();
  }

  /** Those that were given, and the defaults for the rest. */
  Limits orDefaults(int nodesPerDisk) {
    requireInRange("--max-lag", maxLag);
    requireInRange("--pin-lease", pinLease);
    requireInRange("--max-pin-age", maxPinAge);
    requireInRange("--keep-deletes", keepDeletes);
    if (maxPinnedBytes != null && maxPinnedBytes > 0 && maxPinnedBytes < Limits.MIN_PINNED_BYTES) {
      throw new CommandFailure(
          "--max-pinned-bytes must be at least " + formatPinnedBytes(Limits.MIN_PINNED_BYTES));
    }
    Limits usual = Limits.DEFAULT;
    return new Limits(
        requireNonNullElse(maxLag, usual.maxLag()),
        requireNonNullElse(pinLease, usual.pinLease()),
        requireNonNullElse(maxPinAge, usual.maxPinAge()),
        requireNonNullElse(maxPinnedBytes, usual.maxPinnedBytes()),
        nodesPerDisk,
        requireNonNullElse(keepDeletes, usual.keepDeletes()),
        null,
        keptChangesBytes());
  }

  /** Those that were given, as the HTTP API names them. */
  ObjectNode toJson() {
    ObjectNode given = JsonNodeFactory.instance.objectNode();
    put(given, "max_lag_ms", maxLag);
    put(given, "pin_lease_ms", pinLease);
    put(given, "max_pin_age_ms", maxPinAge);
    put(given, "keep_deletes_ms", keepDeletes);
    if (keepChanges != null) {
      given.put("keep_changes_bytes", keptChangesBytes());
    }
    return maxPinnedBytes == null ? given : given.put("max_pinned_bytes", maxPinnedBytes);
  }

  /** What a cluster has, as options, wherever another value was given. */
  List<String> differencesFrom(Limits actual) {
    List<String> differences = new ArrayList<>();
    compare("--max-lag", maxLag, actual.maxLag(), differences);
    compare("--pin-lease", pinLease, actual.pinLease(), differences);
    compare("--max-pin-age", maxPinAge, actual.maxPinAge(), differences);
    compare("--keep-deletes", keepDeletes, actual.keepDeletes(), differences);
    if (maxPinnedBytes != null && maxPinnedBytes != actual.maxPinnedBytes()) {
      differences.add("--max-pinned-bytes " + formatPinnedBytes(actual.maxPinnedBytes()));
    }
    if (keepChanges != null && keepChanges != actual.keptChangesBytes()) {
      differences.add("--keep-changes " + formatKeptChanges(actual.keptChangesBytes()));
    }
    return differences;
  }

  private @Nullable Long keptChangesBytes() {
    Long bytes = keepChanges;
    if (bytes != null
        && bytes != 0
        && (bytes < Limits.MIN_KEPT_CHANGES_BYTES || bytes > Limits.MAX_KEPT_CHANGES_BYTES)) {
      throw new CommandFailure(
          "--keep-changes must be none, or from %s to %s"
              .formatted(
                  formatKeptChanges(Limits.MIN_KEPT_CHANGES_BYTES),
                  formatKeptChanges(Limits.MAX_KEPT_CHANGES_BYTES)));
    }
    return bytes;
  }

  static String formatKeptChanges(long bytes) {
    return bytes == 0 ? NONE : Units.format(new Units.Size(bytes));
  }

  static String formatPinnedBytes(long bytes) {
    return bytes == 0 ? AUTO : Units.format(new Units.Size(bytes));
  }

  private static void requireInRange(String option, @Nullable Duration given) {
    if (given != null
        && (given.compareTo(Limits.SHORTEST) < 0 || given.compareTo(Limits.LONGEST) > 0)) {
      throw new CommandFailure(
          "%s must be from %s to %s"
              .formatted(option, Units.format(Limits.SHORTEST), Units.format(Limits.LONGEST)));
    }
  }

  private static void put(ObjectNode json, String name, @Nullable Duration given) {
    if (given != null) {
      json.put(name, given.toMillis());
    }
  }

  private static void compare(
      String option, @Nullable Duration given, Duration actual, List<String> differences) {
    if (given != null && !given.equals(actual)) {
      differences.add(option + " " + Units.format(actual));
    }
  }
}
