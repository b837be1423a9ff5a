package tessera.store.part;

import java.io.IOException;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import tessera.store.id.Epoch;

/**
 * Names a part for good, by the epoch of the leader that made it and a number that this counted.
 *
 * <pre>
 *   from 0                 a history's first owner
 *   from FIRST_PROMOTED    any other cluster, under 0.6.0
 *   from FIRST_DRAWN       any other cluster, in a range that the leader drew
 *   from FIRST_RENAMED     one of two {@link Namesakes}
 *   from FIRST_COPIED      a source's image, in its follower
 * </pre>
 */
public record PartId(Kind kind, Epoch epoch, long number) {
  private static final Pattern NAME =
      Pattern.compile(
          "(segment|versions|keys|changes|prepared|ids|image)-([0-9]{1,18})-([0-9]{1,18})");

  /** The rest of a number says from which of its source's groups a follower took the part. */
  private static final long NUMBERS_PER_ORIGIN = 1_000_000_000_000_000L;

  public static final long MOST_ORIGINS = 999;

  private static final long FIRST_PROMOTED = 100_000_000_000L;
  public static final long FIRST_DRAWN = NUMBERS_PER_ORIGIN / 10;
  public static final long FIRST_RENAMED = 4 * FIRST_DRAWN;
  private static final long FIRST_COPIED = 5 * FIRST_DRAWN;

  /** What a part holds. */
  public enum Kind {
    SEGMENT,
    KEYS,
    /** A segment of rows, which hold the versions of ids. */
    VERSIONS,
    /**
     * One {@link tessera.store.segment.CatchUpRound} of what changed in a merge's inputs while its
     * output was copied.
     */
    CHANGES,
    /** The encoded commit that a {@code PREPARE} holds back. */
    PREPARED,
    /** A run of the ids of changed listings. */
    IDS,
    /** A checkpoint for another node. Its epoch and number are those of its last record. */
    IMAGE;

    public boolean isSegment() {
      return this == SEGMENT || this == VERSIONS;
    }
  }

  /** For the one part that a salvage makes. The leader of its epoch never counts so far. */
  public static PartId ofSalvage(Kind kind, Epoch epoch) {
    return new PartId(kind, epoch, NUMBERS_PER_ORIGIN - 1);
  }

  /** The part that a blob or file of this name holds, if it is such a name. */
  public static Optional<PartId> parse(String name) {
    Matcher match = NAME.matcher(name);
    if (!match.matches()) {
      return Optional.empty();
    }
    return Optional.of(
        new PartId(
            Kind.valueOf(match.group(1).toUpperCase(Locale.ROOT)),
            new Epoch(Long.parseLong(match.group(2))),
            Long.parseLong(match.group(3))));
  }

  public static PartId read(DataInput in) throws IOException {
    Kind kind =
        switch (in.readByte()) {
          case 0 -> Kind.SEGMENT;
          case 1 -> Kind.KEYS;
          case 2 -> Kind.VERSIONS;
          case 3 -> Kind.CHANGES;
          case 4 -> Kind.PREPARED;
          case 5 -> Kind.IDS;
          default -> throw new IOException("unknown kind of part");
        };
    return new PartId(kind, new Epoch(in.readVLong()), in.readVLong());
  }

  public void write(DataOutput out) throws IOException {
    out.writeByte(
        switch (kind) {
          case SEGMENT -> (byte) 0;
          case KEYS -> (byte) 1;
          case VERSIONS -> (byte) 2;
          case CHANGES -> (byte) 3;
          case PREPARED -> (byte) 4;
          case IDS -> (byte) 5;
          case IMAGE -> throw new IllegalStateException("no record names an image");
        });
    out.writeVLong(epoch.value());
    out.writeVLong(number);
  }

  /** See {@link SourceShare#rename}. It is 0 for a part that was never renamed. */
  public long origin() {
    return number / NUMBERS_PER_ORIGIN;
  }

  public PartId withOrigin(long origin) {
    return new PartId(kind, epoch, origin * NUMBERS_PER_ORIGIN + number % NUMBERS_PER_ORIGIN);
  }

  /** In a follower, whose own images have the same names as its source's. */
  public PartId asCopied() {
    return kind == Kind.IMAGE ? new PartId(Kind.PREPARED, epoch, FIRST_COPIED + number) : this;
  }

  public boolean mayHaveNamesake() {
    return isBetween(FIRST_PROMOTED, FIRST_DRAWN);
  }

  /** The name of its namesake. */
  public PartId renamed() {
    return new PartId(kind, epoch, FIRST_RENAMED + number);
  }

  public boolean isRenamed() {
    return isBetween(FIRST_RENAMED, FIRST_COPIED);
  }

  private boolean isBetween(long first, long end) {
    long own = number % NUMBERS_PER_ORIGIN;
    return first <= own && own < end;
  }

  /** The name of its blob and of its file. */
  public String name() {
    return kind.name().toLowerCase(Locale.ROOT) + "-" + epoch + "-" + number;
  }
}
