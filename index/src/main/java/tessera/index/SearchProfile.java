package tessera.index;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;

/**
 * Where one search's time went, and counts of its work. One thread at a time uses it. {@link #OFF}
 * reads no clock and keeps nothing, so any thread may.
 */
public final class SearchProfile {
  public static final SearchProfile OFF = new SearchProfile(false);

  /** A search is in one stage at a time, and may return to one. */
  public enum Stage {
    PARSE,
    /** Looking up its words, and planning each segment. */
    PLAN,
    MATCH,
    FACETS,
    ORDER,
    SCORE,
    /** Reading and writing the hits, and the rest of the answer. */
    WRITE,
    /** Highlights, suggestions and explanations. */
    HIGHLIGHT,
    /** Merging the partitions' replies. */
    GATHER,
    /** Waiting for those replies. */
    WAIT
  }

  public enum Count {
    SEGMENTS,
    /** See {@link SearchContext#check}. */
    BATCHES,
    /** Candidates that were tested against the lists of a query's words. */
    GRADED,
    /** How often a segment's matches came from an earlier search. */
    RECALLED,
    FACETED,
    SCORED,
    HITS,
    ROUNDS,
    ASKS,
    REPLY_BYTES
  }

  private static final List<Stage> STAGES = List.of(Stage.values());
  private static final List<Count> COUNTS = List.of(Count.values());

  /** The size of what {@link #encode} gives. */
  public static final int BYTES = (STAGES.size() + COUNTS.size()) * Long.BYTES;

  private final boolean isOn;

  /** The nanoseconds of each stage, and then the counts. */
  private final long[] totals = new long[Stage.values().length + Count.values().length];

  private Stage stage = Stage.PARSE;
  private long enteredNanos = System.nanoTime();

  private SearchProfile(boolean isOn) {
    this.isOn = isOn;
  }

  /** One whose search is being parsed. */
  public static SearchProfile started() {
    return new SearchProfile(true);
  }

  /** One whose search has taken so long to parse. */
  public static SearchProfile after(long parseNanos) {
    SearchProfile profile = started();
    profile.enteredNanos -= parseNanos;
    return profile;
  }

  public boolean isOn() {
    return isOn;
  }

  /** Returns the stage that it leaves. */
  @SuppressWarnings("EnumOrdinal") // It outlasts no process.
  public Stage enter(Stage next) {
    Stage left = stage;
    if (isOn) {
      long nowNanos = System.nanoTime();
      totals[left.ordinal()] += nowNanos - enteredNanos;
      enteredNanos = nowNanos;
      stage = next;
    }
    return left;
  }

  @SuppressWarnings("EnumOrdinal")
  public void add(Count count, long amount) {
    if (isOn) {
      totals[STAGES.size() + count.ordinal()] += amount;
    }
  }

  /** All up to now, for a node of the same release. */
  public byte[] encode() {
    enter(stage);
    ByteBuffer out = ByteBuffer.allocate(BYTES);
    out.asLongBuffer().put(totals);
    return out.array();
  }

  /** Adds what another has {@linkplain #encode encoded}. */
  public void add(ByteBuffer encoded) {
    for (int i = 0; isOn && i < totals.length; i++) {
      totals[i] += encoded.getLong();
    }
  }

  /** Takes another's account of the time since this last entered a stage. */
  public void include(SearchProfile part) {
    if (isOn && part.isOn) {
      add(ByteBuffer.wrap(part.encode()));
      enteredNanos = part.enteredNanos;
    }
  }

  /** All up to now, as a JSON object. */
  @Override
  public String toString() {
    enter(stage);
    return "{\"micros\":%s,\"counts\":%s}"
        .formatted(jsonOf(STAGES, 0, 1000), jsonOf(COUNTS, STAGES.size(), 1));
  }

  private String jsonOf(List<? extends Enum<?>> names, int first, long unit) {
    StringJoiner json = new StringJoiner(",", "{", "}");
    for (int i = 0; i < names.size(); i++) {
      String name = names.get(i).name().toLowerCase(Locale.ROOT);
      json.add('"' + name + "\":" + Math.ceilDiv(totals[first + i], unit));
    }
    return json.toString();
  }
}
