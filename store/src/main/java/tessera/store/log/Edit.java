package tessera.store.log;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tessera.index.updates.PatchSet;
import tessera.store.config.Config;
import tessera.store.config.Formats;
import tessera.store.id.LogPosition;
import tessera.store.part.MergeChanges;
import tessera.store.part.Part;
import tessera.store.part.PartId;

/** What one record does to the manifest. */
public sealed interface Edit {
  /** The parts that it introduces. The inline ones follow it in the record, in this order. */
  default List<Part> parts() {
    return List.of();
  }

  /** The first version of the log that can express it, which is the one that its record has. */
  default int logFormat() {
    return Formats.FIRST_LOG;
  }

  /**
   * The batches of one flush.
   *
   * @param servedMillis for how long primaries have served, by which keys age
   * @param segments the listings that it leaves live, split so that they were built in parallel;
   *     and the versions that it sets. One may have been built and copied ahead, and the commit may
   *     then delete and patch its listings too.
   */
  record Commit(
      long firstSeq,
      long lastSeq,
      long servedMillis,
      List<Part> segments,
      Optional<Part> keys,
      List<Removal> removals,
      List<Patching> patchings)
      implements Edit {
    @Override
    public List<Part> parts() {
      return Stream.concat(segments.stream(), keys.stream()).toList();
    }

    /** Whether it has no batch, and just drops forgotten versions or old keys. */
    public boolean onlyFrees() {
      return lastSeq < firstSeq && keys.isEmpty();
    }

    @Override
    public int logFormat() {
      return patchings.stream().anyMatch(each -> each.patches.hasOverlays())
              || !segments.stream().allMatch(Part::inline)
          ? Formats.SECOND_LOG
          : Formats.FIRST_LOG;
    }
  }

  /** The listings of one segment that a commit replaces or deletes, in ascending order. */
  record Removal(PartId segment, int[] positions) {}

  /** What a commit lays over the listings of one segment. */
  record Patching(PartId segment, PatchSet patches) {}

  /**
   * Replaces segments, or runs of keys, by one.
   *
   * @param output absent if no listing was left
   * @param rounds files with what changed in the output after it was written, in order
   * @param deleted the output's positions that were deleted after those, ascending
   * @param patches those of the output that came after those
   */
  record Merge(
      List<PartId> inputs,
      Optional<Part> output,
      List<Part> rounds,
      int[] deleted,
      PatchSet patches)
      implements Edit {
    public Merge(List<PartId> inputs, Optional<Part> output, int[] deleted, PatchSet patches) {
      this(inputs, output, List.of(), deleted, patches);
    }

    @Override
    public List<Part> parts() {
      return Stream.concat(output.stream(), rounds.stream()).toList();
    }

    @Override
    public int logFormat() {
      if (!rounds.isEmpty() || (output.isEmpty() && kind() == PartId.Kind.KEYS)) {
        return Formats.THIRD_LOG;
      }
      return patches.hasOverlays() ? Formats.SECOND_LOG : Formats.FIRST_LOG;
    }

    public MergeChanges changes() {
      return new MergeChanges(deleted, patches);
    }

    public PartId.Kind kind() {
      return inputs.getFirst().kind();
    }
  }

  /** Names the oldest state that stays readable. A primary that lacks it gives an earlier seq. */
  record Reclaim(LogPosition position, long seq) implements Edit {}

  /**
   * Sets the configuration.
   *
   * @param keys the answer to the change, if that had an idempotency key
   */
  record Configure(Config config, Optional<Part> keys) implements Edit {
    public Configure(Config config) {
      this(config, Optional.empty());
    }

    @Override
    public List<Part> parts() {
      return keys.stream().toList();
    }

    /** Later records may have parts that an earlier release would misread, so it must stop here. */
    @Override
    public int logFormat() {
      int log = config.formats().log();
      return log > Formats.SECOND_LOG ? log : Formats.FIRST_LOG;
    }
  }

  /** Opens an epoch. If seq jumps, committed writes may have been given up. */
  record Lead(SeqJump jump) implements Edit {
    @Override
    public int logFormat() {
      return jump.logFormat();
    }
  }

  /**
   * Names the clusters that this one descends from. Those that the log did not name before pass on
   * the seqs up to this epoch's opening. It takes a seq, which is the new cluster's first.
   */
  record Ancestors(List<Long> clusterIds) implements Edit {
    /** A new cluster has no node of an earlier release, whatever formats it has inherited. */
    public static final int LOG_FORMAT = 4;

    @Override
    public int logFormat() {
      return LOG_FORMAT;
    }
  }

  record Group(byte[] group) implements Edit {}
}
