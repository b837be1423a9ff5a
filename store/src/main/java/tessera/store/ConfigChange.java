package tessera.store;

import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What an operator asks to have changed in the cluster's {@link Config}. The primary applies it to
 * the newest configuration in its log, so two changes never undo each other. Applying one twice
 * does what applying it once does, which makes it safe to repeat without a key.
 */
public sealed interface ConfigChange {
  /** The changed configuration, or a {@link tessera.index.Refusal}. Runs on the loop. */
  Config applyTo(Config config);

  /** Moves on to formats that every node reads. No format ever goes back. */
  record RaiseFormats(Formats formats) implements ConfigChange {
    @Override
    public Config applyTo(Config config) {
      return config.withFormats(config.formats().max(formats));
    }
  }

  /** Sets the limits that are not null. */
  record SetLimits(
      @Nullable Duration maxLag,
      @Nullable Duration pinLease,
      @Nullable Duration maxPinAge,
      @Nullable Long maxPinnedBytes)
      implements ConfigChange {
    @Override
    public Config applyTo(Config config) {
      Limits old = config.limits();
      return config.withLimits(
          new Limits(
              Objects.requireNonNullElse(maxLag, old.maxLag()),
              Objects.requireNonNullElse(pinLease, old.pinLease()),
              Objects.requireNonNullElse(maxPinAge, old.maxPinAge()),
              Objects.requireNonNullElse(maxPinnedBytes, old.maxPinnedBytes()),
              old.nodesPerDisk()));
    }
  }
}
