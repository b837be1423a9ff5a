package tessera.store.config;

import static tessera.index.Refusal.Code.INVALID_REQUEST;

import java.time.Duration;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tessera.index.Refusal;
import tessera.index.ranking.EntryKind;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tessera.index.search.request.StoredSearches;
import tessera.index.text.Synonyms;
import tessera.index.vector.Codebook;

/**
 * What an operator asks to have changed in the cluster's {@link Config}. The primary applies it to
 * the newest configuration in its log, so two changes never undo each other. Applying one twice
 * does what applying it once does, which makes it safe to repeat without a key.
 */
public sealed interface ConfigChange {
  /**
   * The changed configuration, or a {@link tessera.index.Refusal}. A pure function.
   *
   * @param nextSeq the seq that the change takes if it alters answers
   */
  Config applyTo(Config config, long nextSeq);

  /** Whether applying it parses anything, which the primary's loop must not. */
  default boolean parses() {
    return switch (this) {
      case AddFields _, Reindex _, SetCodebook _, SetRanking _ -> true;
      case RaiseFormats _, CancelFields _, SetSynonyms _, RefuseLimits _, SetLimits _ -> false;
    };
  }

  /** Why a node must not pass it on yet: the previous release's primary could not read it. */
  default Optional<Refusal> objectionIn(Formats formats) {
    return Optional.empty();
  }

  /** Every next schema is set here, so that none breaks a stored preset or rule. */
  private static Config goingOnTo(Schema next, Config config) {
    StoredSearches.checkChange(
        config.storedRanking().entries(), Schema.parse(config.schema()), next);
    return config.withNextSchema(next.toJson().equals(config.schema()) ? null : next.toJson());
  }

  private static void requireReadable(Schema schema, Formats formats) {
    if (!schema.vectorFields().isEmpty() && !formats.hasLog(Formats.SIXTH_LOG)) {
      throw Formats.needsThisRelease("a vector field");
    }
  }

  /** Moves on to formats that every node reads. No format ever goes back. */
  record RaiseFormats(Formats formats) implements ConfigChange {
    @Override
    public Config applyTo(Config config, long nextSeq) {
      return config.raisedTo(formats);
    }
  }

  /**
   * Begins to add fields, together with any that are being added. The primary puts the wider schema
   * in force once every listing is indexed for it.
   *
   * @param definitions what {@code fields} holds in a schema file
   */
  record AddFields(String definitions) implements ConfigChange {
    @Override
    public Config applyTo(Config config, long nextSeq) {
      String base = Objects.requireNonNullElse(config.nextSchema(), config.schema());
      Schema wider = Schema.parse(base).with(definitions);
      requireReadable(wider, config.formats());
      return wider.toJson().equals(base) ? config : goingOnTo(wider, config);
    }
  }

  /**
   * Begins to index every listing again, for a schema with these changes and any that wait already.
   *
   * @param changes what {@link Schema#changedBy} takes
   */
  record Reindex(String changes) implements ConfigChange {
    @Override
    public Config applyTo(Config config, long nextSeq) {

      String base = Objects.requireNonNullElse(config.nextSchema(), config.schema());
      Schema changed = Schema.parse(base).changedBy(changes);
      Schema.parse(config.schema()).requireMayBecome(changed);
      if (changed.analysis().version() > config.formats().analysis()) {
        throw Formats.needsThisRelease("analysis " + changed.analysis().version());
      }
      requireReadable(changed, config.formats());
      return goingOnTo(changed, config);
    }
  }

  /**
   * Begins to place every vector of a field in the cells of a codebook, as a re-index would.
   *
   * @param codebook its {@linkplain Codebook#text text}
   */
  record SetCodebook(String field, String codebook) implements ConfigChange {
    @Override
    public Config applyTo(Config config, long nextSeq) {
      Schema base = Schema.parse(Objects.requireNonNullElse(config.nextSchema(), config.schema()));
      Field vectors =
          base.vectorFields().stream()
              .filter(each -> each.name().equals(field))
              .findFirst()
              .orElseThrow(() -> INVALID_REQUEST.because(field + " is not a vector field"));
      return goingOnTo(
          base.withCodebook(vectors, Codebook.parse(codebook, vectors.dimensions())), config);
    }
  }

  /** Gives up the next schema: the fields that are being added, and any re-index. */
  record CancelFields() implements ConfigChange {
    @Override
    public Config applyTo(Config config, long nextSeq) {
      return config.withNextSchema(null);
    }
  }

  /**
   * Replaces the synonyms.
   *
   * @param json rules that {@link tessera.index.text.Synonyms#check} has taken
   * @param ifSince if not null, the seq that must have set the rules that these replace
   */
  record SetSynonyms(String json, @Nullable Long ifSince) implements ConfigChange {
    @Override
    public Config applyTo(Config config, long nextSeq) {
      SynonymRules old = config.synonyms();
      if (old.json().equals(json)) {
        return config;
      }
      if (ifSince != null && ifSince != old.since()) {
        throw INVALID_REQUEST.because("if_since: the synonyms were last set by seq " + old.since());
      }
      Optional<Refusal> objection = objectionIn(config.formats());
      if (objection.isPresent()) {
        throw objection.get();
      }
      return config.withSynonyms(new SynonymRules(json, nextSeq));
    }

    @Override
    public Optional<Refusal> objectionIn(Formats formats) {
      return formats.hasLog(Formats.SIXTH_LOG) || !Synonyms.nameLanguage(json)
          ? Optional.empty()
          : Optional.of(Formats.needsThisRelease("a synonym rule with a language"));
    }
  }

  /**
   * Sets and removes some presets, models and rules, and leaves the others.
   *
   * @param changes what {@link EntryKind#takeChanges} gave
   * @param ifSince if not null, the seq that must have been the last to change any
   */
  record SetRanking(NavigableMap<String, String> changes, @Nullable Long ifSince)
      implements ConfigChange {
    @Override
    public Config applyTo(Config config, long nextSeq) {
      Optional<Refusal> objection = objectionIn(config.formats());
      if (objection.isPresent()) {
        throw objection.get();
      }
      StoredRanking old = config.storedRanking();
      NavigableMap<String, String> next = new TreeMap<>(old.entries());
      next.putAll(changes);
      next.values().removeIf(EntryKind.REMOVED::equals);
      if (next.equals(old.entries())) {
        return config;
      }
      if (ifSince != null && ifSince != old.since()) {
        throw INVALID_REQUEST.because("if_since: the ranking was last set by seq " + old.since());
      }
      EntryKind.requireRoomFor(next);
      // Any preset may call a model that has changed.
      Predicate<String> isChecked = key -> changes.containsKey(key) || EntryKind.PRESETS.has(key);
      StoredSearches.check(next, isChecked, Schema.parse(config.schema()));
      if (config.nextSchema() != null) {
        StoredSearches.check(next, isChecked, Schema.parse(config.nextSchema()));
      }
      return config.withRanking(new StoredRanking(next, nextSeq));
    }

    @Override
    public Optional<Refusal> objectionIn(Formats formats) {
      return formats.hasLog(Formats.SIXTH_LOG)
          ? Optional.empty()
          : Optional.of(Formats.needsThisRelease("a stored preset, model or rule"));
    }
  }

  /**
   * Limits that the node which took the request has found fault with. The primary commits that
   * refusal under the request's key.
   */
  record RefuseLimits(SetLimits asked, String detail) implements ConfigChange {
    @Override
    public Config applyTo(Config config, long nextSeq) {
      throw INVALID_REQUEST.because(detail);
    }

    /** A key's requests are told apart by this, and it is the same request. */
    @Override
    public String toString() {
      return asked.toString();
    }
  }

  /** Sets the limits that are not null. A lower lag limit becomes a {@link PendingLag}. */
  record SetLimits(
      @Nullable Duration maxLag,
      @Nullable Duration pinLease,
      @Nullable Duration maxPinAge,
      @Nullable Long maxPinnedBytes,
      @Nullable Duration keepDeletes,
      @Nullable Long versionFloor,
      VersionFloor.@Nullable Unit versionUnit,
      @Nullable Long keepChangesBytes)
      implements ConfigChange {
    public SetLimits(
        @Nullable Duration maxLag,
        @Nullable Duration pinLease,
        @Nullable Duration maxPinAge,
        @Nullable Long maxPinnedBytes,
        @Nullable Duration keepDeletes) {
      this(maxLag, pinLease, maxPinAge, maxPinnedBytes, keepDeletes, null, null, null);
    }

    public static SetLimits ofFloor(@Nullable Long value, VersionFloor.@Nullable Unit unit) {
      return new SetLimits(null, null, null, null, null, value, unit, null);
    }

    public static SetLimits ofKeptChanges(long bytes) {
      return new SetLimits(null, null, null, null, null, null, null, bytes);
    }

    @Override
    public Config applyTo(Config config, long nextSeq) {
      Config next = maxLag == null ? config : withMaxLag(config, maxLag, nextSeq);
      Limits old = next.limits();
      return next.withLimits(
          new Limits(
              old.maxLag(),
              Objects.requireNonNullElse(pinLease, old.pinLease()),
              Objects.requireNonNullElse(maxPinAge, old.maxPinAge()),
              Objects.requireNonNullElse(maxPinnedBytes, old.maxPinnedBytes()),
              old.nodesPerDisk(),
              Objects.requireNonNullElse(keepDeletes, old.keepDeletes()),
              floorAfter(old.floor(), nextSeq),
              keepChangesBytes == null ? old.keepChangesBytes() : keepChangesBytes));
    }

    @Override
    public Optional<Refusal> objectionIn(Formats formats) {
      return keepChangesBytes == null || formats.hasLog(Formats.SIXTH_LOG)
          ? Optional.empty()
          : Optional.of(Formats.needsThisRelease("keep_changes_bytes"));
    }

    private VersionFloor floorAfter(VersionFloor old, long nextSeq) {
      long value = Objects.requireNonNullElse(versionFloor, old.value());
      if (value < old.value()) {
        throw INVALID_REQUEST.because(
            "version_floor: is %d already, and never falls".formatted(old.value()));
      }
      return new VersionFloor(
          value,
          value > old.value() ? nextSeq : old.since(),
          Objects.requireNonNullElse(versionUnit, old.unit()));
    }

    private static Config withMaxLag(Config config, Duration wanted, long nextSeq) {
      if (!isLower(wanted, config)) {
        return config.withPendingLag(null).withLimits(config.limits().withMaxLag(wanted));
      }
      return wanted.equals(config.enforcedMaxLag())
          ? config
          : config.withPendingLag(new PendingLag(wanted, nextSeq));
    }

    private static boolean isLower(Duration wanted, Config config) {
      return wanted.compareTo(config.limits().maxLag()) < 0;
    }
  }
}
