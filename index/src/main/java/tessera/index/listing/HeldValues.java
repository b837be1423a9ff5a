package tessera.index.listing;

import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import tessera.index.Refusal;
import tessera.index.listing.FieldHistory.Change;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;

/** Gives the values that some {@link FieldVersions} hold to the put that they wait for. */
public final class HeldValues {
  private static final byte[] ANY_ID = {'_'};

  private HeldValues() {}

  /**
   * The put, with the newer fields. A patch that does not fit its listing is left out, since in the
   * order of the versions that patch would have been refused, and not the put.
   */
  public static Operation.Put amended(Operation.Put put, FieldVersions versions, Schema schema) {
    Listing listing = put.listing();
    try {
      listing = listing.patched(versions.asPatch(put, schema));
    } catch (Refusal tooMuch) {
      for (List<Change> patch :
          versions
              .changesThatCount(schema)
              .collect(groupingBy(Change::version, TreeMap::new, Collectors.toList()))
              .values()) {
        listing = patchedIfItFits(listing, patchOf(patch.stream(), put, schema));
      }
    }
    return new Operation.Put(put.line(), put.version(), put.orEqual(), put.origin(), listing);
  }

  private static Listing patchedIfItFits(Listing listing, Operation.Patch patch) {
    try {
      return listing.patched(patch);
    } catch (Refusal tooMuch) {
      return listing;
    }
  }

  /** The put that a filter keeps out, with the newer fields, on the line of a late operation. */
  public static Optional<Operation.Put> keptOutPut(
      FieldVersions versions, Operation late, Schema schema) {
    return Optional.ofNullable(versions.keptOut())
        .map(kept -> amended(kept.asPut(late, versions.wholeVersion(), schema), versions, schema));
  }

  /** Throws the line's refusal if the attributes that wait for a put could fit no listing. */
  public static void requireFit(FieldVersions versions, Operation line, Schema schema) {
    try {
      var _ = emptyListing(schema).patched(versions.asPatch(line, schema));
    } catch (Refusal tooMuch) {
      throw tooMuch.at("line " + line.line() + ", with the patches that wait for its put");
    }
  }

  /** One with just these values. */
  static Listing listingOf(List<Change> changes, Schema schema) {
    var line = new Operation.Delete(0, Operation.UNVERSIONED, false, null, ANY_ID);
    return patchedIfItFits(emptyListing(schema), patchOf(changes.stream(), line, schema));
  }

  private static Listing emptyListing(Schema schema) {
    var id = new StoredMember(StoredMember.ID, StoredMember.NONE, new BytesRef("\"_\""));
    return new Listing(StoredMember.encode(List.of(id)), schema, ANY_ID);
  }

  /** A patch in an operation's place. */
  static Operation.Patch patchOf(Stream<Change> changes, Operation instead, Schema schema) {
    List<StoredMember> members = new ArrayList<>();
    changes.forEach(change -> members.add(member(change.name(), change.value(), schema)));
    Collections.sort(members);
    return new Operation.Patch(
        instead.line(),
        instead.version(),
        instead.orEqual(),
        instead.origin(),
        instead.id(),
        StoredMember.encode(members));
  }

  /** A held value may be older than its field, and so is fitted to the schema afresh. */
  private static StoredMember member(String name, BytesRef value, Schema schema) {
    Optional<Field> field = schema.field(name);
    return field.isPresent() && value.length == 0
        ? new StoredMember(field.get().ordinal(), StoredMember.NONE, value)
        : new StoredMember(StoredMember.NAMED, new BytesRef(name), value).under(schema);
  }
}
