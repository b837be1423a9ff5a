package tessera.store.round;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.Refusal;

/**
 * What one partition makes of its lines of one batch. Lines are numbered as the client sent them.
 */
public sealed interface Verdict {
  record LineId(int line, String id) {}

  /**
   * The lines can be applied.
   *
   * @param hasVersions whether any has a version, so that the answer lists the stale ones
   * @param matched how many listings each line with a filter selected
   * @param spared how many near matches each of those spared; null unless one has words
   */
  record Accepted(
      List<LineId> missing,
      List<LineId> stale,
      boolean hasVersions,
      List<Integer> matched,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Integer> spared)
      implements Verdict {
    public Accepted(List<LineId> missing, List<LineId> stale, boolean hasVersions) {
      this(missing, stale, hasVersions, List.of(), null);
    }
  }

  /**
   * They cannot.
   *
   * @param line the one that was being read or applied, or {@link #AFTER_ALL_LINES}
   * @param isInvalid whether reading them showed it, before any was put to a listing
   */
  record Refused(Refusal.Code code, String detail, int line, boolean isInvalid) implements Verdict {
    public static final int AFTER_ALL_LINES = Integer.MAX_VALUE;

    /** The client hears the first. One partition would read every line before it applied any. */
    public static final Comparator<Refused> ORDER =
        Comparator.comparing((Refused refused) -> !refused.isInvalid)
            .thenComparingInt(Refused::line)
            .thenComparing(Refused::detail);

    /** For a reason that lies in no one line. */
    public static Refused of(Refusal refusal) {
      return new Refused(refusal.code(), refusal.detail(), AFTER_ALL_LINES, false);
    }
  }

  /**
   * They were not judged: those before have filled the round, or their filters need more time.
   *
   * @param needsBuild whether they are to be indexed ahead
   */
  record Deferred(boolean needsBuild) implements Verdict {
    public Deferred() {
      this(false);
    }
  }
}
