package tessera.store.manifest;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tessera.store.Formats;
import tessera.store.log.Epoch;
import tessera.store.log.Jump;
import tessera.store.log.LogId;
import tessera.store.log.Position;

/** The epochs that a log has passed through, oldest first. */
public record History(List<Term> terms) {
  static final History EMPTY = new History(List.of());

  /**
   * One epoch.
   *
   * @param start its first record
   * @param seqBefore the last seq that it inherited
   */
  public record Term(LogId start, long seqBefore, Jump jump) {
    /** The seq of the snapshot that it opens with. */
    long openingSeq() {
      return jump.openingSeq(start.epoch(), seqBefore);
    }

    /** The first seq that belongs to it. The snapshot after a jump does. */
    long firstSeq() {
      return jump == Jump.NONE ? seqBefore + 1 : openingSeq();
    }
  }

  History with(Term term) {
    return new History(Stream.concat(terms.stream(), Stream.of(term)).toList());
  }

  /** The first version of the log that can express it. */
  int logFormat() {
    return terms.stream().mapToInt(term -> term.jump.logFormat()).max().orElse(Formats.FIRST_LOG);
  }

  public Epoch epochAt(Position position) {
    for (Term term : terms.reversed()) {
      if (!term.start.position().isAfter(position)) {
        return term.start.epoch();
      }
    }
    return Epoch.NONE;
  }

  /** Whether the seq is from before a {@link Salvage}, so that its batch may be partly lost. */
  boolean isSalvaged(long seq) {
    return !terms.isEmpty()
        && terms.getFirst().jump != Jump.NONE
        && 0 < seq
        && seq <= terms.getFirst().seqBefore;
  }

  /** The epoch in which a seq up to the newest was logged, unless a jump passed over it. */
  public Optional<Epoch> epochOf(long seq) {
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
