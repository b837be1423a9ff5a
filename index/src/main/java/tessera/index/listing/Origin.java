package tessera.index.listing;

import static tessera.index.Refusal.Code.INVALID_REQUEST;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.store.InputStreamDataInput;
import org.apache.lucene.store.OutputStreamDataOutput;
import org.jspecify.annotations.Nullable;
import tessera.index.Json;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * The record of a feed that an operation came from. {@link Stamp} orders by it. Immutable.
 *
 * <pre>
 * origin = flags log offset time checksum epoch read-time raise?     each zigzag; flag 1 is overrides, 2 a raise
 * raise  = time epoch read
 * </pre>
 *
 * @param log names what the offset counts in, such as one partition of one topic
 * @param time orders the records of two logs
 * @param checksum tells a producer's repeat from another change of the same version, unless it is 0
 * @param epoch names the set of logs that the feed had when it read the record
 * @param read when that was
 * @param after it is known to follow what was read in these epochs up to these times. Not stored.
 * @param overrides whether an order that is known counts before the version
 * @param formerly the version with which it may have been sent with no origin, or -1. Not stored.
 * @param ahead its time is known to lie after its sending. Not stored.
 * @param raise is there if its time is not its own
 */
public record Origin(
    long log,
    long offset,
    long time,
    long checksum,
    long epoch,
    long read,
    Map<Long, Long> after,
    boolean overrides,
    long formerly,
    boolean ahead,
    @Nullable Raise raise) {
  /** A record's own time, and the reading of the record that it was raised above. */
  public record Raise(long time, long epoch, long read) {}

  private static final int OVERRIDES = 1;
  private static final int RAISED = 2;
  private static final int MAX_EPOCHS = 16;

  /** A time that lies further past a record's reading does not say when it was sent. */
  private static final long MAX_CLOCK_LEAD_MILLIS = 10_000;

  /** Reads the parser's next value, which is a line's {@code origin}. */
  static Origin parse(JsonParser parser) {
    require(parser.nextToken() == JsonToken.START_OBJECT, "must be an object");
    Map<String, Long> numbers = new HashMap<>();
    Map<Long, Long> after = Map.of();
    boolean overrides = false;
    boolean ahead = false;
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      JsonToken value = parser.nextToken();
      switch (name) {
        case "log", "offset", "time", "checksum", "epoch", "read", "formerly" ->
            numbers.put(name, LineReader.versionAt(parser, name));
        case "after" -> after = parseAfter(parser);
        case "overrides" -> overrides = isTrue(value, name);
        case "ahead" -> ahead = isTrue(value, name);
        default -> require(false, "cannot have " + Json.excerpt(name));
      }
    }
    require(
        numbers.containsKey("log") && numbers.containsKey("offset"),
        "needs a \"log\" and an \"offset\"");
    return new Origin(
        numbers.getOrDefault("log", 0L),
        numbers.getOrDefault("offset", 0L),
        numbers.getOrDefault("time", 0L),
        numbers.getOrDefault("checksum", 0L),
        numbers.getOrDefault("epoch", 0L),
        numbers.getOrDefault("read", 0L),
        after,
        overrides,
        numbers.getOrDefault("formerly", Operation.UNVERSIONED),
        ahead,
        null);
  }

  /** Reads what {@link #toText} gave, which a client may have changed. */
  static Origin fromText(String text) {
    try {
      var bytes = new ByteArrayInputStream(Base64.getUrlDecoder().decode(text));
      Origin read = decode(new InputStreamDataInput(bytes));
      if ((read.log | read.offset | read.time | read.checksum | read.epoch | read.read) < 0
          || !read.toText().equals(text)) {
        throw new IllegalArgumentException();
      }
      return read;
    } catch (IOException | IllegalArgumentException malformed) {
      throw INVALID_REQUEST.because("\"versions\" has an origin that no export gave");
    }
  }

  static Origin decode(DataInput in) throws IOException {
    long flags = in.readZLong();
    long log = in.readZLong();
    long offset = in.readZLong();
    long time = in.readZLong();
    return new Origin(
        log,
        offset,
        time,
        in.readZLong(),
        in.readZLong(),
        time + in.readZLong(),
        Map.of(),
        (flags & OVERRIDES) != 0,
        Operation.UNVERSIONED,
        false,
        (flags & RAISED) == 0 ? null : new Raise(in.readZLong(), in.readZLong(), in.readZLong()));
  }

  void encode(DataOutput out) throws IOException {
    long flags = (overrides ? OVERRIDES : 0) | (raise == null ? 0 : RAISED);
    for (long number : new long[] {flags, log, offset, time, checksum, epoch, read - time}) {
      out.writeZLong(number);
    }
    if (raise != null) {
      out.writeZLong(raise.time);
      out.writeZLong(raise.epoch);
      out.writeZLong(raise.read);
    }
  }

  /** As an export gives it. */
  String toText() {
    var bytes = new ByteArrayOutputStream();
    try {
      encode(new OutputStreamDataOutput(bytes));
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes.toByteArray());
  }

  public long heapBytes() {
    return 96 + 64L * after.size();
  }

  /** Whether it is the later record, though the stored one has the later time. */
  boolean follows(Origin stored) {
    if (log == stored.log) {
      return offset > stored.offset;
    }
    return isAfter(stored.epoch, stored.read) || followsOwnTimeOf(stored);
  }

  /** Whether it lies before the stored one in their log, and yet was sent after that was read. */
  boolean reusesOffsetBefore(Origin stored) {
    return !ahead
        && log == stored.log
        && offset < stored.offset
        && time > Math.max(stored.time, stored.read)
        && time - read < MAX_CLOCK_LEAD_MILLIS;
  }

  /** The time before any raise. After several it may be that of an earlier record. */
  long ownTime() {
    return raise == null ? time : raise.time;
  }

  /** With at least the stored one's time, which keeps out all that lost to that. */
  Origin raisedAbove(Origin stored) {
    Raise earlier = stored.raise;
    Raise next =
        earlier == null || (isAfter(stored.epoch, stored.read) && !followsOwnTimeOf(stored))
            ? new Raise(time, stored.epoch, stored.read)
            : new Raise(Math.max(time, earlier.time), earlier.epoch, earlier.read);
    long tick = log != stored.log && stored.time < Long.MAX_VALUE ? 1 : 0;
    // Its own may be the later, if the stored one is above it by a raised base.
    long raised = Math.max(time, stored.time + tick);
    return new Origin(
        log, offset, raised, checksum, epoch, read, after, overrides, formerly, ahead, next);
  }

  /** Two records that both follow the one whose time was too late are ordered by their own. */
  private boolean followsOwnTimeOf(Origin stored) {
    Raise its = stored.raise;
    return its != null
        && isAfter(its.epoch, its.read)
        && (time > its.time || (time == its.time && log >= stored.log));
  }

  private boolean isAfter(long otherEpoch, long otherRead) {
    return after.containsKey(otherEpoch) && otherRead <= after.get(otherEpoch);
  }

  private static Map<Long, Long> parseAfter(JsonParser parser) {
    String shape =
        "must have as its \"after\" up to " + MAX_EPOCHS + " pairs of an epoch and a time";
    require(parser.hasToken(JsonToken.START_ARRAY), shape);
    Map<Long, Long> after = new HashMap<>();
    while (parser.nextToken() == JsonToken.START_ARRAY) {
      after.merge(nextNumber(parser), nextNumber(parser), Math::max);
      require(parser.nextToken() == JsonToken.END_ARRAY && after.size() <= MAX_EPOCHS, shape);
    }
    require(parser.hasToken(JsonToken.END_ARRAY), shape);
    return Map.copyOf(after);
  }

  private static boolean isTrue(JsonToken value, String name) {
    require(value.isBoolean(), "must have a boolean as its \"" + name + "\"");
    return value == JsonToken.VALUE_TRUE;
  }

  private static long nextNumber(JsonParser parser) {
    parser.nextToken();
    return LineReader.versionAt(parser, "after");
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw INVALID_REQUEST.because("\"origin\" " + otherwise);
    }
  }
}
