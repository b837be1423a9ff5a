package tessera.store.config;

import static tessera.index.Refusal.Code.UNAVAILABLE;

import java.util.Optional;
import java.util.function.IntBinaryOperator;
import java.util.function.ToIntFunction;
import tessera.index.Refusal;
import tessera.index.segment.Segment;
import tessera.index.text.Analysis;

/**
 * A version of each thing that one node makes and another must read. The cluster's are in its
 * {@link Config}, and whatever writes one of them must write that version. They rise only when
 * every node reads the newer, which is what lets a release roll out one node at a time.
 *
 * @param log records, checkpoints and runs of keys
 * @param analysis the newest that a schema may have. The one in use changes only by a re-index.
 */
public record Formats(int wire, int log, int segment, int analysis) {
  public static final int FIRST_WIRE = 1;
  public static final int WIRE = 6;
  public static final int FIRST_LOG = 1;
  public static final int SECOND_LOG = 2;
  public static final int THIRD_LOG = 3;
  public static final int FOURTH_LOG = 4;
  public static final int FIFTH_LOG = 5;
  public static final int SIXTH_LOG = 6;
  public static final int SEVENTH_LOG = 7;

  /** The newest. It moves with each release, so a gate names one of the numbers above. */
  public static final int LOG = SEVENTH_LOG;

  /** Those of 0.4.0. A log with older ones rises to these when it is opened, which takes no seq. */
  public static final Formats LEAST_WRITTEN = new Formats(3, FOURTH_LOG, 5, 4);

  /** Those of 0.5.0, the first in which partitions can begin a new cluster together. */
  public static final Formats OF_FIFTH_RELEASE = new Formats(4, FIFTH_LOG, 5, 5);

  /** Those of 0.6.0, the only other release that may run beside this one. */
  public static final Formats PREVIOUS = new Formats(5, SIXTH_LOG, 6, 6);

  /** The versions that a release reads. */
  public record Range(Formats oldest, Formats newest) {
    public static final Range THIS_RELEASE =
        new Range(
            new Formats(FIRST_WIRE, FIRST_LOG, Segment.OLDEST_FORMAT, Analysis.OLDEST_VERSION),
            new Formats(WIRE, LOG, Segment.FORMAT, Analysis.VERSION));

    public static final Range PREVIOUS_RELEASE = new Range(THIS_RELEASE.oldest, PREVIOUS);

    /** Why a node of this release cannot work with these formats, if it cannot. */
    public Optional<String> objectionTo(Formats used) {
      return objection("wire", Formats::wire, used)
          .or(() -> objection("log", Formats::log, used))
          .or(() -> objection("segment", Formats::segment, used))
          .or(() -> objection("analysis", Formats::analysis, used));
    }

    private Optional<String> objection(String name, ToIntFunction<Formats> version, Formats used) {
      int wanted = version.applyAsInt(used);
      int least = version.applyAsInt(oldest);
      int most = version.applyAsInt(newest);
      if (least <= wanted && wanted <= most) {
        return Optional.empty();
      }
      return Optional.of(
          "the cluster's %s format is %d, and this release reads %s; run %s release"
              .formatted(
                  name,
                  wanted,
                  least == most ? "only " + least : least + " to " + most,
                  wanted > most ? "a newer" : "an older"));
    }
  }

  /** Whether the log has risen to that format, so that every node reads what came with it. */
  public boolean hasLog(int format) {
    return log >= format;
  }

  /** The retryable refusal of what the previous release could not read, or would do otherwise. */
  public static Refusal needsThisRelease(String what) {
    return UNAVAILABLE.because(
        what
            + " needs every node to run this release; the cluster allows it a minute after the last is upgraded");
  }

  public Formats min(Formats other) {
    return combine(other, Math::min);
  }

  public Formats max(Formats other) {
    return combine(other, Math::max);
  }

  private Formats combine(Formats other, IntBinaryOperator choice) {
    return new Formats(
        choice.applyAsInt(wire, other.wire),
        choice.applyAsInt(log, other.log),
        choice.applyAsInt(segment, other.segment),
        choice.applyAsInt(analysis, other.analysis));
  }
}
