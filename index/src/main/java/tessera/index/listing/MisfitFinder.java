package tessera.index.listing;

import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.schema.Field;

/**
 * Finds the values of one field that are stored but not indexed, since they are older than the
 * field and do not fit its type. One thread at a time.
 */
public final class MisfitFinder {
  private final int tag;
  private final BytesRefBuilder json = new BytesRefBuilder();

  public MisfitFinder(Field field) {
    this.tag = field.ordinal();
  }

  /** Whether the listing, which may be packed, has such a value. */
  public boolean isIn(BytesRef stored) {
    for (MemberCursor members = new MemberCursor(stored); members.next() && members.tag <= tag; ) {
      if (members.tag == tag) {
        json.clear();
        ValueCompression.appendJson(members.bytes, members.valueOffset, members.valueLength, json);
        return StoredMember.isMisfit(json.bytes(), 0);
      }
    }
    return false;
  }
}
