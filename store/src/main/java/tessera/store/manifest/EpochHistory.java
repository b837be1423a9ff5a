package tessera.store.manifest;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.store.config.AncestorCluster;
import tessera.store.config.Formats;
import tessera.store.id.Epoch;
import tessera.store.id.LogId;
import tessera.store.id.LogPosition;
import tessera.store.log.Edit;
import tessera.store.log.SeqJump;
import tessera.store.round.InheritedTerm;
import tessera.store.round.Round;
import tessera.store.round.RoundTerm;
import tessera.store.round.SharedState;

/**
 * The epochs and the earlier clusters that a log has passed through, oldest first.
 *
 * @param roundTerms in a partitioned cluster, the primaries that logged its rounds. Seqs belong to
 *     these, so that all groups agree, and only records belong to the group's own terms.
 * @param ownTerms once it shares its history with another cluster, the first records of this log's
 *     epochs. The {@code terms} are then those of the seqs alone.
 */
public record EpochHistory(
    List<Term> terms,
    List<AncestorCluster> ancestors,
    List<RoundTerm> roundTerms,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<LogId> ownTerms) {
  static final EpochHistory EMPTY = new EpochHistory(List.of(), List.of(), List.of());

  public EpochHistory(
      List<Term> terms, List<AncestorCluster> ancestors, List<RoundTerm> roundTerms) {
    this(terms, ancestors, roundTerms, null);
  }

  /**
   * One epoch.
   *
   * @param start its first record
   * @param seqBefore the last seq that it inherited
   */
  public record Term(LogId start, long seqBefore, SeqJump jump) {
    /** The seq of the snapshot that it opens with. */
    public long openingSeq() {
      return jump.openingSeq(start.epoch(), seqBefore);
    }

    /** The first seq that belongs to it. The snapshot after a jump does. */
    long firstSeq() {
      return jump == SeqJump.NONE ? seqBefore + 1 : openingSeq();
    }
  }

  /** Seqs from the first to the last. */
  public record SeqRange(long firstSeq, long lastSeq) {}

  /** The seqs whose writes it lacks, wholly or in part, because a recovery gave them up. */
  public List<SeqRange> givenUp() {
    return Stream.concat(givenUpByEpochs(), givenUpByRounds()).toList();
  }

  /** Each epoch with its first seq. A seq belongs to the last of them that begins no later. */
  public List<RoundTerm> epochsBySeq() {
    return Stream.concat(
            terms.stream().map(term -> new RoundTerm(term.start.epoch(), term.firstSeq())),
            roundTerms.stream())
        .toList();
  }

  /** Whether a jump passed over this seq, which is not after the newest. */
  public boolean hasPassedOver(long seq) {
    return epochOf(seq).isEmpty()
        || givenUpByRounds().anyMatch(range -> range.firstSeq <= seq && seq <= range.lastSeq);
  }

  /**
   * The first round of a forced primary takes all the seqs that it passes. No round opens the term
   * that follows a restore's seqs, or those that an alignment tore.
   */
  private Stream<SeqRange> givenUpByRounds() {
    List<SeqRange> passed = new ArrayList<>();
    Epoch before = Epoch.NONE;
    boolean opensWithARound = !roundTerms.isEmpty() && roundTerms.getFirst().firstSeq() <= 1;
    for (RoundTerm term : roundTerms) {
      if (opensWithARound && SeqJump.isForcedBetween(before, term.epoch())) {
        long openingSeq = SeqJump.BY_EPOCH.openingSeq(term.epoch(), term.firstSeq() - 1);
        passed.add(new SeqRange(term.firstSeq(), openingSeq - 1));
      }
      opensWithARound = !term.epoch().equals(Epoch.NONE);
      before = Collections.max(List.of(before, term.epoch()));
    }
    return passed.stream().filter(range -> range.firstSeq <= range.lastSeq);
  }

  private Stream<SeqRange> givenUpByEpochs() {
    return terms.stream()
        .filter(term -> term.jump != SeqJump.NONE)
        .map(
            term ->
                new SeqRange(
                    isSalvaged(term.seqBefore) ? 1 : term.seqBefore + 1, term.openingSeq() - 1));
  }

  EpochHistory with(Term term) {
    return new EpochHistory(
        Stream.concat(terms.stream(), Stream.of(term)).toList(), ancestors, roundTerms, ownTerms);
  }

  /** With the epochs of its records apart from those of its seqs. */
  EpochHistory shared() {
    return ownTerms != null
        ? this
        : new EpochHistory(terms, ancestors, roundTerms, terms.stream().map(Term::start).toList());
  }

  /** With a further epoch of its records, if those are apart. */
  EpochHistory withOwn(LogId start) {
    return ownTerms == null
        ? this
        : new EpochHistory(
            terms,
            ancestors,
            roundTerms,
            Stream.concat(ownTerms.stream(), Stream.of(start)).toList());
  }

  EpochHistory withLogOf(EpochHistory other) {
    return new EpochHistory(terms, ancestors, roundTerms, other.shared().ownTerms);
  }

  Epoch lastEpoch() {
    return terms.isEmpty() ? Epoch.NONE : terms.getLast().start.epoch();
  }

  EpochHistory with(Round round) {
    return withRoundsIn(round.epoch(), round.firstSeq());
  }

  EpochHistory withRoundsIn(Epoch epoch, long firstSeq) {
    if (epoch.equals(lastRoundEpoch())) {
      return this;
    }
    RoundTerm term = new RoundTerm(epoch, firstSeq);
    return new EpochHistory(
        terms, ancestors, Stream.concat(roundTerms.stream(), Stream.of(term)).toList(), ownTerms);
  }

  /**
   * The same epochs for all seqs so far, as terms of its own that hold no record, and then other
   * rounds. Its own terms alone would not do, since an alignment changes only those of the rounds.
   *
   * @param last the last record, whose state has {@code lastSeq}
   */
  public EpochHistory withRoundsAfresh(LogId last, long lastSeq, List<RoundTerm> next) {
    List<Term> folded = new ArrayList<>(terms);
    for (RoundTerm term : roundTerms) {
      folded.add(
          new Term(new LogId(term.epoch(), last.position()), term.firstSeq() - 1, SeqJump.NONE));
    }
    if (!roundTerms.isEmpty()) {
      folded.add(new Term(last, lastSeq, SeqJump.NONE));
    }
    return new EpochHistory(List.copyOf(folded), ancestors, next, ownTerms);
  }

  /** The terms of the seqs before the first round. */
  List<InheritedTerm> inherited() {
    return terms.stream()
        .filter(term -> !roundTerms.isEmpty() && term.firstSeq() < roundTerms.getFirst().firstSeq())
        .map(term -> new InheritedTerm(term.start.epoch(), term.seqBefore, term.openingSeq()))
        .toList();
  }

  /** With that state's epochs for all seqs, and its own for its records. */
  EpochHistory alignedTo(SharedState state) {
    List<Term> aligned = new ArrayList<>();
    for (InheritedTerm term : state.inherited()) {
      LogId withoutRecords = new LogId(term.epoch(), LogPosition.START.next());
      aligned.add(new Term(withoutRecords, term.seqBefore(), SeqJump.of(term)));
    }
    terms.stream()
        .filter(term -> epochAt(term.start.position()).equals(term.start.epoch()))
        .map(term -> new Term(term.start, state.seq(), SeqJump.NONE))
        .distinct()
        .forEach(aligned::add);
    return new EpochHistory(
        state.inherited().isEmpty() ? terms : List.copyOf(aligned),
        state.ancestors(),
        state.terms(),
        ownTerms);
  }

  /**
   * The epoch of the last round, or {@link Epoch#NONE}. No earlier epoch has a seq still to come.
   */
  public Epoch lastRoundEpoch() {
    return roundTerms.isEmpty() ? Epoch.NONE : roundTerms.getLast().epoch();
  }

  /** With just these ancestors. A new one passes on what the last epoch inherited. */
  EpochHistory descendingFrom(List<Long> clusterIds) {
    long inherited = terms.getLast().seqBefore;
    return new EpochHistory(
        terms,
        clusterIds.stream()
            .map(id -> ancestor(id).orElse(new AncestorCluster(id, inherited)))
            .toList(),
        roundTerms,
        ownTerms);
  }

  EpochHistory withAncestor(AncestorCluster parent) {
    return new EpochHistory(
        terms, Stream.concat(ancestors.stream(), Stream.of(parent)).toList(), roundTerms, ownTerms);
  }

  public List<Long> ancestorIds() {
    return ancestors.stream().map(AncestorCluster::clusterId).toList();
  }

  /** Whether a seq of another cluster is among those that this one has inherited from it. */
  public boolean inherits(long clusterId, long seq) {
    return ancestor(clusterId).filter(ancestor -> seq <= ancestor.lastSeq()).isPresent();
  }

  private Optional<AncestorCluster> ancestor(long clusterId) {
    return ancestors.stream().filter(ancestor -> ancestor.clusterId() == clusterId).findAny();
  }

  /** The first version of the log that can express it. */
  public int logFormat() {
    if (ownTerms != null) {
      return Formats.SIXTH_LOG;
    }
    if (!roundTerms.isEmpty()) {
      return Edit.OfRound.LOG_FORMAT;
    }
    if (!ancestors.isEmpty()) {
      return Edit.Ancestors.LOG_FORMAT;
    }
    return terms.stream().mapToInt(term -> term.jump.logFormat()).max().orElse(Formats.FIRST_LOG);
  }

  public Epoch epochAt(LogPosition position) {
    if (ownTerms != null) {
      return ownTerms.reversed().stream()
          .filter(start -> !start.position().isAfter(position))
          .map(LogId::epoch)
          .findFirst()
          .orElse(Epoch.NONE);
    }
    for (Term term : terms.reversed()) {
      if (!term.start.position().isAfter(position)) {
        return term.start.epoch();
      }
    }
    return Epoch.NONE;
  }

  /**
   * Whether the seq is from before a {@link tessera.store.recovery.Salvage}, so that its batch may
   * be partly lost.
   */
  boolean isSalvaged(long seq) {
    return !terms.isEmpty()
        && terms.getFirst().jump != SeqJump.NONE
        && 0 < seq
        && seq <= terms.getFirst().seqBefore;
  }

  /**
   * The latest served time at which keys may have been given up, for a state of this served time
   * whose formats do not record that. Every recovery and restore may have given up keys.
   */
  public OptionalLong keysLostByMillis(long servedMillis) {
    return givenUp().isEmpty() && ancestors.isEmpty()
        ? OptionalLong.empty()
        : OptionalLong.of(servedMillis);
  }

  /** The epoch in which a seq up to the newest was logged, unless a jump passed over it. */
  public Optional<Epoch> epochOf(long seq) {
    for (RoundTerm term : roundTerms.reversed()) {
      if (seq >= term.firstSeq()) {
        return Optional.of(term.epoch());
      }
    }
    if (seq == 0 && !roundTerms.isEmpty()) {
      return Optional.of(roundTerms.getFirst().epoch());
    }
    for (Term term : terms.reversed()) {
      if (seq >= term.firstSeq()) {
        return Optional.of(term.start.epoch());
      }
      if (seq > term.seqBefore) {
        return Optional.empty();
      }
    }
    return terms.stream().findFirst().map(first -> first.start.epoch());
  }
}
