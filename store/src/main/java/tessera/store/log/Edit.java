package tessera.store.log;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.index.updates.PatchSet;
import tessera.store.config.Config;
import tessera.store.config.Formats;
import tessera.store.id.Lineage;
import tessera.store.id.LogPosition;
import tessera.store.id.SourceOffsets;
import tessera.store.id.StreamPosition;
import tessera.store.part.MergeChanges;
import tessera.store.part.Part;
import tessera.store.part.PartId;
import tessera.store.part.SourceShare;
import tessera.store.round.Attempt;
import tessera.store.round.Round;
import tessera.store.round.SharedState;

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

  /** The size of the overlays that it brings, for which checkpoints will need room too. */
  default long patchBytes() {
    return 0;
  }

  /** The one record of a source that it copies, or else itself. */
  default Edit unwrapped() {
    return this instanceof Copy copy && copy.edits.size() == 1 ? copy.edits.getFirst() : this;
  }

  /**
   * Whether it adds listings or keys to the log, as opposed to steering the cluster. A change of
   * the configuration may be what frees a full disk, so its one key does not count. Nor do a {@link
   * Publish}'s, since a standby that refused one would stop every partition's writes.
   */
  default boolean carriesData() {
    return switch (this) {
      case Commit _, Prepare _ -> true;
      case Merge _ -> parts().stream().anyMatch(Part::inline);
      case Decide decide -> decide.keys.isPresent() && decide.round.config() == null;
      case Copy copy -> copy.edits.stream().anyMatch(Edit::carriesData);
      case DecideCopy decided -> decided.copy.carriesData();
      case Reclaim _,
          Configure _,
          Lead _,
          Ancestors _,
          Align _,
          Group _,
          Publish _,
          Offsets _,
          Turn _,
          Adopt _ ->
          false;
    };
  }

  /**
   * The batches of one flush.
   *
   * @param servedMillis for how long primaries have served, by which keys age
   * @param segments the listings that it leaves live, split so that they were built in parallel;
   *     the versions that it sets; and the runs of the ids that it changes. One may have been built
   *     and copied ahead, and the commit may then delete and patch its listings too.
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

    @Override
    public long patchBytes() {
      return patchings.stream().mapToLong(each -> each.patches.bytes().length).sum();
    }

    /** Whether it has no batch, and just drops forgotten versions or old keys. */
    public boolean onlyFrees() {
      return lastSeq < firstSeq && keys.isEmpty();
    }

    @Override
    public int logFormat() {
      if (segments.stream().anyMatch(part -> part.id().kind() == PartId.Kind.IDS)) {
        return Formats.SIXTH_LOG;
      }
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
   * Replaces segments, or runs of keys or of ids, by one.
   *
   * @param output absent if no listing was left, or the runs are given up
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
      if (kind() == PartId.Kind.IDS) {
        return Formats.SIXTH_LOG;
      }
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

  /**
   * Opens an epoch. If seq jumps, committed writes may have been given up.
   *
   * @param sharedBeforeMillis see {@link tessera.store.keys.KeyLosses.Loss}
   * @param follower what the coordinators know the cluster to be, if the log does not. It is no
   *     record of its own, since all logs must open alike.
   */
  record Lead(SeqJump jump, long sharedBeforeMillis, @Nullable Lineage follower) implements Edit {
    public Lead(SeqJump jump) {
      this(jump, 0);
    }

    public Lead(SeqJump jump, long sharedBeforeMillis) {
      this(jump, sharedBeforeMillis, null);
    }

    @Override
    public int logFormat() {
      return sharedBeforeMillis == 0 && follower == null ? jump.logFormat() : Formats.SIXTH_LOG;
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

  /**
   * Begins a new cluster in each of its groups, if it has several. It keeps the listings as they
   * are, and drops any {@link Prepare}. Its configuration has formats that allow it.
   */
  record Align(SharedState state) implements Edit {
    public static final int LOG_FORMAT = 5;

    @Override
    public int logFormat() {
      return LOG_FORMAT;
    }
  }

  record Group(byte[] group) implements Edit {}

  /** Raises the offsets of feeds' logs. It takes no seq. */
  record Offsets(SourceOffsets reached) implements Edit {
    @Override
    public int logFormat() {
      return Formats.SIXTH_LOG;
    }
  }

  /** Changes the lineage of a cluster with one partition. */
  record Turn(Lineage next) implements Edit {
    @Override
    public int logFormat() {
      return Formats.SIXTH_LOG;
    }
  }

  /**
   * In a follower: applies records of its source, in order. With a {@link Lead} all are of one
   * epoch.
   *
   * @param through for each stream the last of them, or a later one if those between need no copy
   * @param edits records, or else an {@link Adopt} for each stream
   */
  record Copy(SourceShare share, List<StreamPosition> through, List<Edit> edits) implements Edit {
    /**
     * The first seq of a commit that leaves seq and time to another. Its last is that of its round,
     * or else this too.
     */
    public static final long NO_SEQS = 0;

    @Override
    public List<Part> parts() {
      return edits.stream().flatMap(edit -> edit.parts().stream()).toList();
    }

    @Override
    public long patchBytes() {
      return edits.stream().mapToLong(Edit::patchBytes).sum();
    }

    @Override
    public int logFormat() {
      return Formats.SIXTH_LOG;
    }
  }

  /** Within a {@link Copy}: replaces the state by an image of the source's. No part is inline. */
  record Adopt(Part checkpoint, List<Part> files) implements Edit {
    @Override
    public List<Part> parts() {
      return Stream.concat(files.stream(), Stream.of(checkpoint)).toList();
    }
  }

  /** A step of a write across partitions. */
  sealed interface OfRound extends Edit {
    int LOG_FORMAT = 4;

    @Override
    default int logFormat() {
      return LOG_FORMAT;
    }
  }

  /** A round's last step, in either kind of group. */
  sealed interface EndsRound extends OfRound {
    Round round();

    @Override
    default int logFormat() {
      return round().mark() == null ? LOG_FORMAT : Formats.SIXTH_LOG;
    }
  }

  /**
   * In a partition: holds a commit back until its round is published, and applies nothing. It
   * replaces any earlier attempt at that round.
   *
   * @param commit holds the encoded {@link Commit}, whose seqs and time mean nothing, or in a
   *     follower a {@link Copy}. Being a part keeps it off the heap, in all the old states that
   *     have it.
   * @param segments those of that commit
   */
  record Prepare(long round, Attempt attempt, Part commit, List<Part> segments, long patchBytes)
      implements OfRound {
    @Override
    public List<Part> parts() {
      return Stream.concat(segments.stream(), Stream.of(commit)).toList();
    }
  }

  /**
   * In a partition: ends a round that the primary has committed.
   *
   * @param appliesPrepared whether the pending {@link Prepare} is applied. If not, any is dropped.
   * @param keys a copy of the round's, so that they outlive the primary's group as its batches do
   */
  record Publish(Round round, boolean appliesPrepared, Optional<Part> keys) implements EndsRound {
    public Publish(Round round, boolean appliesPrepared) {
      this(round, appliesPrepared, Optional.empty());
    }

    @Override
    public List<Part> parts() {
      return keys.stream().toList();
    }

    @Override
    public int logFormat() {
      return keys.isPresent() ? Formats.SIXTH_LOG : EndsRound.super.logFormat();
    }
  }

  /**
   * In the primary's group: decides a round, and keeps it for the partitions.
   *
   * @param keys the answers to those of its batches that had idempotency keys
   * @param trimmedThrough every partition has committed this round, so those up to it are dropped
   */
  record Decide(Round round, Optional<Part> keys, long trimmedThrough) implements EndsRound {
    @Override
    public List<Part> parts() {
      return keys.stream().toList();
    }
  }

  /** In a follower's primary's group: decides a round, and applies this group's own copy in it. */
  record DecideCopy(Round round, Copy copy, long trimmedThrough) implements EndsRound {
    @Override
    public List<Part> parts() {
      return copy.parts();
    }
  }
}
