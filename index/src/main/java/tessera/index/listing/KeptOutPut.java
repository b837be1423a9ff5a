package tessera.index.listing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.BytesRef;
import tessera.index.schema.Schema;

/**
 * The listing of a put that a {@linkplain FilterRows remembered filter} keeps out. A patch that is
 * older than that filter may yet come, and take the listing out of it. Immutable.
 *
 * <pre>
 * kept = 253 version length member*    each {@link StoredMember} by name, and none for the id
 * </pre>
 */
public final class KeptOutPut {
  /** No field has this tag. */
  static final int TAG = 253;

  /** An export gives the filter's version as that of the id, which no patch can have. */
  static final String EXPORTED_AS = "id";

  private final long version;
  private final byte[] members;

  private KeptOutPut(long version, byte[] members) {
    this.version = version;
    this.members = members;
  }

  public static KeptOutPut of(Listing listing, long version, Schema schema) {
    return of(MemberCursor.decode(listing.stored()), version, schema);
  }

  static KeptOutPut of(List<StoredMember> members, long version, Schema schema) {
    return new KeptOutPut(
        version,
        StoredMember.encode(
            members.stream()
                .filter(it -> it.tag() != StoredMember.ID && it.value().length > 0)
                .map(
                    it ->
                        new StoredMember(
                            StoredMember.NAMED, new BytesRef(it.nameIn(schema)), it.value()))
                .toList()));
  }

  /** That of the oldest filter that selects it. */
  public long version() {
    return version;
  }

  /**
   * On the line of a late operation. Its values are fitted to the schema afresh, since that may
   * have changed.
   */
  public Operation.Put asPut(Operation late, long ownVersion, Schema schema) {
    byte[] id = late.id();
    List<StoredMember> all = new ArrayList<>(MemberCursor.decode(members));
    all.replaceAll(member -> member.under(schema));
    byte[] quoted = StoredMember.quote(new String(id, UTF_8));
    all.add(new StoredMember(StoredMember.ID, StoredMember.NONE, new BytesRef(quoted)));
    Collections.sort(all);
    Listing listing = new Listing(StoredMember.encode(all), schema, id);
    return new Operation.Put(late.line(), ownVersion, false, null, listing);
  }

  /** Names are escaped for JSON, here and in {@link #forEach}. */
  KeptOutPut without(Predicate<String> isDropped) {
    List<StoredMember> rest = MemberCursor.decode(members);
    rest.removeIf(member -> isDropped.test(member.name().utf8ToString()));
    return new KeptOutPut(version, StoredMember.encode(rest));
  }

  void forEach(BiConsumer<String, BytesRef> visitor) {
    MemberCursor.decode(members)
        .forEach(it -> visitor.accept(it.name().utf8ToString(), it.value()));
  }

  int sizeBytes() {
    return members.length;
  }

  void encode(DataOutput out) throws IOException {
    out.writeByte((byte) TAG);
    out.writeVLong(version);
    out.writeVInt(members.length);
    out.writeBytes(members, members.length);
  }

  /** Reads what follows the tag. */
  static KeptOutPut decode(DataInput in) throws IOException {
    long version = in.readVLong();
    byte[] members = new byte[in.readVInt()];
    in.readBytes(members, 0, members.length);
    return new KeptOutPut(version, members);
  }
}
