package tessera.store.manifest;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.store.changes.ChangeHistory;
import tessera.store.changes.IdRun;
import tessera.store.config.AncestorCluster;
import tessera.store.config.Config;
import tessera.store.config.Formats;
import tessera.store.file.Extent;
import tessera.store.id.Epoch;
import tessera.store.id.Lineage;
import tessera.store.id.LogId;
import tessera.store.id.SourceOffsets;
import tessera.store.id.Succession;
import tessera.store.keys.KeyLosses;
import tessera.store.keys.KeyRun;
import tessera.store.log.Edit;
import tessera.store.log.Log;
import tessera.store.log.LogRecord;
import tessera.store.log.SeqJump;
import tessera.store.part.Namesakes;
import tessera.store.part.Part;
import tessera.store.part.PartId;
import tessera.store.part.StoredPart;
import tessera.store.part.UnopenedPart;
import tessera.store.round.Round;
import tessera.store.round.RoundKeys;
import tessera.store.round.RoundList;
import tessera.store.round.RoundMark;
import tessera.store.round.SharedState;
import tessera.store.segment.StoredSegment;

/**
 * The one function from a manifest and a record to the next manifest, for primary, replica and
 * recovery alike. Its cost follows the record's size and the number of parts.
 *
 * <p>Its only effect is to append to journals of deletes and patches, which the older manifest does
 * not see. It opens new parts first, so if one is damaged it has changed nothing.
 */
public final class Replay {
  private static final Comparator<StoredSegment> LARGEST_FIRST =
      Comparator.comparingInt(segment -> -segment.live().segment().size());

  private final LogRecord record;
  private final Edit edit;
  private final ReplayParts parts;

  /** The record of a source that the edit is from, or the last of those that came with it. */
  private final @Nullable LogId source;

  private final List<StoredSegment> segments;
  private final List<StoredSegment> versions;
  private final List<KeyRun> keyRuns;
  private long seq;
  private long turnoverBytes;
  private long servedMillis;
  private long deletesKeptFromMillis;
  private Edit.Reclaim reclaimed;
  private EpochHistory history;
  private Manifest.@Nullable Settings settings;
  private Optional<Edit.Group> group;
  private long round;
  private List<Round> untrimmed;
  private KeyLosses keyLosses;
  private SourceOffsets offsets;
  private FollowState following;
  private ChangeHistory changes;
  private @Nullable Prepared prepared;

  private Replay(
      Manifest before, LogRecord record, Edit edit, @Nullable LogId source, ReplayParts parts) {
    this.record = record;
    this.edit = edit;
    this.source = source;
    this.parts = parts;
    segments = new ArrayList<>(before.segments());
    versions = new ArrayList<>(before.versions());
    keyRuns = new ArrayList<>(before.keyRuns());
    seq = before.seq();
    turnoverBytes = before.turnoverBytes();
    servedMillis = before.servedMillis();
    deletesKeptFromMillis = before.deletesKeptFromMillis();
    reclaimed = before.reclaimed();
    history = before.history();
    settings = before.settings();
    group = before.group();
    round = before.round();
    untrimmed = before.log().untrimmed();
    keyLosses = before.log().keyLosses();
    offsets = before.log().offsets();
    following = before.log().following();
    changes = before.changes();
    prepared = before.prepared();
  }

  public static Manifest apply(Manifest before, LogRecord record, ReplayParts parts) {
    if (!record.previous().equals(before.id())) {
      throw new IllegalStateException("record " + record.id() + " does not follow " + before.id());
    }
    Manifest copied = CopyReplay.applyCopies(before, record, parts);
    return new Replay(copied, record, record.edit(), null, parts).run(record.id());
  }

  /** The state after all the later records of a log, committed or not. */
  public static Manifest applyRest(Manifest before, Log log, ReplayParts parts) {
    Manifest state = before;
    while (log.last().position().isAfter(state.position())) {
      state = apply(state, log.read(state.position().next()), parts);
    }
    return state;
  }

  /** Applies a record that is not the next in the log, and so keeps the manifest's id. */
  public static Manifest applyInPlace(Manifest before, LogRecord record, ReplayParts parts) {
    Manifest copied = CopyReplay.applyCopies(before, record, parts);
    return new Replay(copied, record, record.edit(), null, parts).run(before.id());
  }

  static Manifest applyCopy(
      Manifest before, LogRecord record, Edit edit, LogId source, ReplayParts parts) {
    return new Replay(before, record, edit, source, parts).run(before.id());
  }

  private Manifest run(LogId id) {
    switch (edit) {
      case Edit.Commit share when share.firstSeq() == Edit.Copy.NO_SEQS && source != null ->
          commitWithoutSeqs(share);
      case Edit.Commit commit -> commit(commit);
      case Edit.Merge merge -> merge(merge);
      case Edit.Reclaim reclaim -> reclaimed = reclaim;
      case Edit.Configure configure -> configure(configure);
      case Edit.Lead lead -> {
        lead(lead);
        Optional.ofNullable(lead.follower()).ifPresent(this::turn);
      }
      case Edit.Ancestors(List<Long> clusterIds) -> {
        standAlone(history.lastEpoch().leapLackedBy(record.id().epoch()));
        history = history.descendingFrom(clusterIds);
        seq++;
        if (!clusterIds.isEmpty()) {
          noteLostKeys();
        }
      }
      case Edit.Align(SharedState state) -> align(state);
      case Edit.Group next -> group = Optional.of(next);
      case Edit.Offsets(SourceOffsets reached) -> {
        offsets = offsets.raisedTo(reached);
        turnoverBytes += record.bytes().length;
      }
      case Edit.Prepare prepare -> prepare(prepare);
      case Edit.Turn(Lineage next) -> turn(next);
      case Edit.Copy _, Edit.Adopt _ -> {}
      case Edit.DecideCopy(Round ended, _, long trimmedThrough) -> {
        untrimmed = RoundList.copyOf(untrimmed).with(ended).after(trimmedThrough);
        endCopy(ended);
      }
      case Edit.Publish(Round ended, _, _) when ended.isCopy() -> endCopy(ended);
      case Edit.Publish publish -> publish(publish, /* isLogged= */ id.equals(record.id()));
      case Edit.Decide decide -> decide(decide);
    }
    segments.sort(LARGEST_FIRST);
    versions.sort(LARGEST_FIRST);
    return new Manifest(
        new LogState(
            id,
            seq,
            turnoverBytes,
            servedMillis,
            reclaimed,
            history,
            group,
            keyRuns,
            round,
            untrimmed,
            keyLosses,
            offsets,
            following),
        settings,
        new IndexState(segments, versions, deletesKeptFromMillis, changes, prepared));
  }

  private void commit(Edit.Commit commit) {
    require(commit.firstSeq() == seq + 1, "leaves a gap in the seqs");
    requireNonePrepared();
    applyChanges(commit);
    if (commit.lastSeq() > seq) {
      noteChanges(commit.segments(), commit.lastSeq());
    }
    Config config = Objects.requireNonNull(settings).config();
    if (commit.lastSeq() > seq && config.formats().log() == Formats.THIRD_LOG) {
      long keptFrom = commit.servedMillis() - config.limits().keepDeletes().toMillis();
      deletesKeptFromMillis = Math.max(deletesKeptFromMillis, keptFrom);
    }
    advanceTo(commit.lastSeq(), commit.servedMillis());
  }

  private void commitWithoutSeqs(Edit.Commit commit) {
    requireNonePrepared();
    applyChanges(commit);
    if (commit.lastSeq() != Edit.Copy.NO_SEQS) {
      noteChanges(commit.segments(), commit.lastSeq());
    }
    advanceTo(seq, servedMillis);
  }

  private void prepare(Edit.Prepare prepare) {
    require(prepare.round() == round + 1, "prepares a round that is not the next");
    require(
        prepared == null || prepare.attempt().isAfter(prepared.attempt()),
        "replaces a later attempt");
    dropPrepared();
    prepared =
        new Prepared(
            prepare,
            prepare.parts().stream()
                .<StoredPart>map(part -> new UnopenedPart(part, locate(part)))
                .toList());
    turnoverBytes += record.bytes().length;
  }

  /** A state that a record is applied to in place does not keep that record's file. */
  private void publish(Edit.Publish publish, boolean isLogged) {
    requireNext(publish.round());
    if (isLogged) {
      addKeys(publish.keys());
    }
    if (publish.appliesPrepared()) {
      require(
          prepared != null && prepared.attempt().equals(publish.round().attempt()),
          "applies an attempt that was not prepared");
      applyPrepared();
      noteChanges(Objects.requireNonNull(prepared).edit().segments(), publish.round().lastSeq());
      prepared = null;
    } else {
      dropPrepared();
    }
    end(publish.round());
  }

  private void applyPrepared() {
    IndexState applied = parts.appliedEarly(round + 1);
    if (applied == null) {
      applyChanges((Edit.Commit) Objects.requireNonNull(prepared).readEdit());
    } else {
      segments.clear();
      segments.addAll(applied.segments());
      versions.clear();
      versions.addAll(applied.versions());
    }
  }

  private void decide(Edit.Decide decide) {
    requireNext(decide.round());
    addKeys(decide.keys());
    RoundKeys keys =
        decide
            .keys()
            .filter(_ -> source == null && hasSixthLog())
            .map(record::bytesOf)
            .map(RoundKeys::new)
            .orElse(null);
    untrimmed =
        RoundList.copyOf(untrimmed)
            .with(decide.round().withKeys(keys))
            .after(decide.trimmedThrough());
    end(decide.round());
  }

  private void align(SharedState state) {
    require(state.seq() > seq, "takes a seq again");
    dropPrepared();
    setConfig(state.config());
    round = state.round();
    untrimmed = List.of();
    history = history.alignedTo(state);
    advanceTo(state.seq(), state.servedMillis());
    keep(changes.forgetting(seq));
    standAlone(0);
    noteLostKeys();
  }

  /** No log can show that it lacks no later write, and each of those took its key with it. */
  private void noteLostKeys() {
    keyLosses = KeyLosses.at(servedMillis);
  }

  private void requireNext(Round next) {
    require(next.number() == round + 1, "leaves a gap in the rounds");
    require(next.firstSeq() == seq + 1, "leaves a gap in the seqs");
  }

  /** What is prepared names positions in the segments as they are. */
  private void requireNonePrepared() {
    require(prepared == null, "changes the index under a prepared round");
  }

  private void dropPrepared() {
    if (prepared != null) {
      retire(new ArrayList<>(prepared.parts()), _ -> true);
      prepared = null;
    }
  }

  private void end(Round ended) {
    Config config = ended.config();
    if (config != null) {
      setConfig(config);
    }
    round = ended.number();
    Epoch before = history.lastRoundEpoch();
    history = history.with(ended);
    advanceTo(ended.lastSeq(), ended.servedMillis());
    if (SeqJump.isForcedBetween(before, ended.epoch())) {
      if (SeqJump.isForcedBetween(before, keyLosses.lastEpoch())) {
        // This round completes the jump that the opening of its epoch began.
        keyLosses = keyLosses.withLastAt(servedMillis);
      } else {
        noteLostKeys();
      }
    }
    Optional.ofNullable(ended.mark()).map(RoundMark::turn).ifPresent(this::turn);
  }

  /** The copied records have done the rest. */
  private void endCopy(Round ended) {
    require(ended.number() == round + 1, "leaves a gap in the rounds");
    require(ended.lastSeq() == seq, "ends at another seq than its copies");
    round = ended.number();
  }

  private void turn(Lineage next) {
    history = history.shared();
    if (edit instanceof Edit.Turn && source == null && next.takesWrites()) {
      // One partition has no rounds, though its source may have had.
      history =
          history.withRoundsAfresh(
              new LogId(history.lastEpoch(), record.id().position()), seq, List.of());
    }
    Epoch epoch = next.tokenEpoch(next.turn().epoch());
    if (next.takesWrites() && epoch.isAfter(history.lastEpoch())) {
      boolean jumps =
          edit instanceof Edit.Turn && SeqJump.isForcedBetween(history.lastEpoch(), epoch);
      open(epoch, new Edit.Lead(jumps ? SeqJump.BY_EPOCH : SeqJump.NONE));
    }
    Succession before = following.lineage().succession();
    Succession after = next.succession();
    if (next.takesWrites() && after.count() > before.count()) {
      history = history.withAncestor(new AncestorCluster(after.parentId(), after.sharedSeq()));
    }
    if (next.takesWrites() && !after.equals(before)) {
      // Until now a try may have gone to a rival.
      noteLostKeys();
    }
    following = source == null ? following.turnedTo(next, record) : following.copying(next, source);
  }

  private void advanceTo(long lastSeq, long millis) {
    seq = lastSeq;
    servedMillis = millis;
    turnoverBytes += record.bytes().length;
    retire(keyRuns, run -> run.isExpired(servedMillis));
  }

  private void addKeys(Optional<Part> keys) {
    keys.filter(part -> !isLost(part)).ifPresent(part -> keyRuns.add(openKeys(part)));
  }

  private void noteChanges(List<Part> ofCommit, long lastSeq) {
    List<Part> own = ofCommit.stream().filter(it -> it.id().kind() == PartId.Kind.IDS).toList();
    List<IdRun> runs =
        own.stream().anyMatch(this::isLost)
            ? List.of()
            : own.stream().map(part -> new IdRun(part, locate(part), lastSeq)).toList();
    keep(changes.afterCommit(runs, lastSeq).within(keptChangesBytes()));
  }

  private void keep(ChangeHistory next) {
    retire(new ArrayList<>(changes.runs()), Predicate.not(Set.copyOf(next.runs())::contains));
    changes = next;
  }

  private long keptChangesBytes() {
    return settings == null ? 0 : settings.config().keptChangesBytes();
  }

  private void applyChanges(Edit.Commit commit) {
    for (Part part : commit.segments()) {
      if (part.id().kind().isSegment() && !isLost(part)) {
        segmentsOf(part.id().kind())
            .add(parts.ownShare(opener().open(part, parts.loadedJournals(part))));
      }
    }
    addKeys(commit.keys());
    new SegmentChanges(this::segmentsOf, parts, record.id()).apply(commit);
  }

  private void merge(Edit.Merge merge) {
    requireNonePrepared();
    List<PartId> named = Namesakes.toldApart(merge.inputs());
    if (Namesakes.areAmbiguous(named, this::holds)) {
      return;
    }
    Predicate<StoredPart> isInput = part -> named.contains(part.id());
    if (merge.kind() == PartId.Kind.IDS) {
      mergeIds(merge, changes.runs().stream().filter(isInput).toList());
    } else if (merge.inputs().stream().anyMatch(parts.lostParts()::has)
        || merge.parts().stream().anyMatch(this::isLost)) {
      mergeWithLosses(merge, isInput);
    } else if (merge.kind().isSegment()) {
      List<StoredSegment> family = segmentsOf(merge.kind());
      List<StoredSegment> inputs = family.stream().filter(isInput).toList();
      require(inputs.size() == named.size(), "merges an unknown segment");
      List<StoredSegment> output =
          merge.output().stream().map(part -> opener().openMerged(part, merge, inputs)).toList();
      if (Manifest.liveCount(output) != Manifest.liveCount(inputs)) {
        // 0.6.0 took one namesake's deletes for both, and stopped here.
        require(!named.equals(merge.inputs()), "changes the number of listings");
        return;
      }
      retire(family, isInput);
      family.addAll(output);
    } else {
      require(retire(keyRuns, isInput) == merge.inputs().size(), "merges unknown keys");
      merge.output().ifPresent(part -> keyRuns.add(openKeys(part)));
    }
    turnoverBytes += record.bytes().length;
    turnoverBytes += merge.rounds().stream().mapToLong(Part::lengthBytes).sum();
  }

  private boolean holds(PartId id) {
    return Stream.of(segments, versions, keyRuns, changes.runs())
        .<StoredPart>flatMap(List::stream)
        .anyMatch(part -> part.id().equals(id));
  }

  /**
   * After a loss no history is left, so its runs may be unknown. A follower that joins partitions
   * has forgotten the oldest sooner than they.
   */
  private void mergeIds(Edit.Merge merge, List<IdRun> inputs) {
    if ((source == null && inputs.size() < merge.inputs().size())
        || merge.parts().stream().anyMatch(this::isLost)) {
      keep(changes.forgetting(seq));
    } else if (!inputs.isEmpty()) {
      long lastSeq = IdRun.lastSeqOf(inputs);
      keep(
          changes.afterMerge(inputs, merge.output().map(it -> new IdRun(it, locate(it), lastSeq))));
    }
  }

  /** An output has all that a lost input had. One without its later changes is of no use. */
  private void mergeWithLosses(Edit.Merge merge, Predicate<StoredPart> isInput) {
    List.of(segments, versions, keyRuns).forEach(family -> family.removeIf(isInput));
    Part output = merge.output().orElse(null);
    if (output == null) {
      return;
    }
    if (merge.parts().stream().anyMatch(this::isLost)) {
      parts.lostParts().add(output.id());
    } else if (merge.kind().isSegment()) {
      segmentsOf(merge.kind()).add(opener().openMerged(output, merge, List.of()));
    } else {
      keyRuns.add(openKeys(output));
    }
  }

  /** Finds a part of this record, or of the one that it publishes. */
  private Extent locate(Part part) {
    return prepared != null && edit instanceof Edit.Publish own && !own.parts().contains(part)
        ? prepared.locate(part)
        : parts.locate(record, part);
  }

  private boolean isLost(Part part) {
    return parts.lostParts().claims(part, () -> locate(part));
  }

  private void configure(Edit.Configure configure) {
    if (settings == null) {
      reclaimed = new Edit.Reclaim(record.id().position(), seq);
    } else {
      seq += configure.config().takesSeqAfter(settings.config()) ? 1 : 0;
      turnoverBytes += record.bytes().length;
    }
    setConfig(configure.config());
    addKeys(configure.keys());
  }

  private void setConfig(Config config) {
    Manifest.Settings next = Manifest.Settings.of(config, settings, record.id().position());
    if (settings != null && !next.schema().equals(settings.schema())) {
      segments.replaceAll(segment -> segment.under(next.schema()));
      keep(changes.afterSchemaChange(settings.schema(), next.schema(), config.schemaSince()));
    }
    if (settings != null
        && !settings.config().formats().hasLog(Formats.FIFTH_LOG)
        && config.formats().hasLog(Formats.FIFTH_LOG)) {
      // So far each node has had a bound of its own, and from here on images hold it.
      keyLosses = KeyLosses.at(history.keysLostByMillis(servedMillis));
    }
    // A checkpoint leaves this seq out while no changes are kept, so nodes may differ in it.
    keep(keptChangesBytes() == 0 ? changes.forgetting(seq) : changes);
    settings = next;
    keep(changes.within(keptChangesBytes()));
  }

  private void lead(Edit.Lead lead) {
    if (source == null) {
      history = history.withOwn(record.id());
      if (following.lineage().follows()) {
        following = lead.jump() == SeqJump.NONE ? following : following.inDoubt();
        return;
      }
    }
    open(following.lineage().tokenEpoch((source == null ? record.id() : source).epoch()), lead);
  }

  /** A new cluster shares its history with no other, whatever the log that it began with did. */
  private void standAlone(long epochOffset) {
    if (!following.equals(FollowState.NONE)) {
      following = FollowState.alone(epochOffset);
      open(following.lineage().tokenEpoch(record.id().epoch()), new Edit.Lead(SeqJump.NONE));
    }
  }

  private void open(Epoch epoch, Edit.Lead lead) {
    SeqJump jump = lead.jump() == SeqJump.BY_ROUND ? SeqJump.NONE : lead.jump();
    EpochHistory.Term term =
        new EpochHistory.Term(new LogId(epoch, record.id().position()), seq, jump);
    history = history.with(term);
    seq = term.openingSeq();
    if (jump != SeqJump.NONE || (lead.jump() == SeqJump.BY_ROUND && hasSixthLog())) {
      keyLosses = keyLosses.and(servedMillis, lead.sharedBeforeMillis(), epoch);
    }
  }

  private boolean hasSixthLog() {
    return settings != null && settings.config().formats().hasLog(Formats.SIXTH_LOG);
  }

  /** Removes parts, and returns how many. Inline ones were counted as log when they came. */
  private <T extends StoredPart> int retire(List<T> from, Predicate<? super T> retired) {
    List<Part> gone = from.stream().filter(retired).map(StoredPart::part).toList();
    turnoverBytes +=
        gone.stream().filter(part -> !part.inline()).mapToLong(Part::lengthBytes).sum();
    from.removeIf(retired);
    return gone.size();
  }

  private SegmentOpener opener() {
    return new SegmentOpener(parts, this::locate, Objects.requireNonNull(settings).schema());
  }

  private KeyRun openKeys(Part part) {
    return new KeyRun(part, locate(part));
  }

  private List<StoredSegment> segmentsOf(PartId.Kind kind) {
    return kind == PartId.Kind.VERSIONS ? versions : segments;
  }

  private void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalStateException("record " + record.id() + " " + otherwise);
    }
  }
}
