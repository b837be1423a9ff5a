package tessera.index.listing;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.Refusal;
import tessera.index.schema.Schema;

/** One valid line of a batch. */
public sealed interface Operation {
  /** The version of an operation that has none. */
  long UNVERSIONED = -1;

  /** The listing's id as UTF-8. */
  byte[] id();

  /** Where it stood in the request, from 1. */
  int line();

  /** From 0 up, or {@link #UNVERSIONED}. See {@link FieldVersions}. */
  long version();

  /** Whether an equal version counts as newer, if the listing exists. */
  boolean orEqual();

  @Nullable Origin origin();

  default Stamp stamp() {
    return new Stamp(version(), origin());
  }

  record Put(int line, long version, boolean orEqual, @Nullable Origin origin, Listing listing)
      implements Operation {
    @Override
    public byte[] id() {
      return listing.id();
    }
  }

  /** Sets or removes top-level fields, and {@linkplain AttributeMembers attributes}. */
  record Patch(
      int line, long version, boolean orEqual, @Nullable Origin origin, byte[] id, byte[] changes)
      implements Operation {
    /** Whether it names a single attribute, as {@code FIELD.NAME}. */
    public boolean namesAttribute(Schema schema) {
      return AttributeMembers.areAmong(changes, schema);
    }

    /** Takes changes that are in order. */
    Patch with(List<StoredMember> otherChanges) {
      return new Patch(line, version, orEqual, origin, id, StoredMember.encode(otherChanges));
    }

    /** The same, naming only whole members of this stored listing. */
    Patch resolvedFor(byte[] stored, Schema schema) {
      var listing = new AttributeMembers(MemberCursor.decode(stored), schema);
      try {
        return with(listing.resolved(MemberCursor.decode(changes)));
      } catch (Refusal refusal) {
        throw refusal.at("line " + line);
      }
    }
  }

  record Delete(int line, long version, boolean orEqual, @Nullable Origin origin, byte[] id)
      implements Operation {}

  /**
   * An operation whose effect depends on what the listings hold when its turn comes. Its filters
   * are JSON that is yet to be checked.
   *
   * @param plain the line without its other members. With a {@code where}, its id is empty.
   * @param where selects the listings, for {@code delete_where} and {@code patch_where}
   * @param precondition the line's {@code if}
   * @param restored the {@link FieldVersions} that it restores, encoded with their values. The
   *     plain operation is its put, or a delete if its listing is absent.
   * @param forgets whether a delete also drops its id's versions
   * @param atMost how many listings its {@code where} may select
   */
  record Dependent(
      Operation plain,
      byte @Nullable [] where,
      byte @Nullable [] precondition,
      @Nullable Increments increments,
      byte @Nullable [] restored,
      boolean forgets,
      @Nullable Long atMost)
      implements Operation {
    @Override
    public byte[] id() {
      return plain.id();
    }

    @Override
    public int line() {
      return plain.line();
    }

    @Override
    public long version() {
      return plain.version();
    }

    @Override
    public boolean orEqual() {
      return plain.orEqual();
    }

    @Override
    public @Nullable Origin origin() {
      return plain.origin();
    }
  }
}
