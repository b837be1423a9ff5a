package tessera.index.listing;

import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.ByteSearch;
import tessera.index.schema.Field;

/** Tells whether stored listings have any text in a field. One thread reuses it. */
public final class TextPresence {
  private final BytesRefBuilder json = new BytesRefBuilder();

  /** Takes the stored form, packed or not. An empty list is no text. */
  public boolean isIn(Field field, BytesRef stored) {
    for (MemberCursor member = new MemberCursor(stored);
        member.next() && member.tag <= field.ordinal(); ) {
      if (member.tag == field.ordinal()) {
        json.clear();
        ValueCompression.appendStart(member.bytes, member.valueOffset, member.valueLength, 1, json);
        if (json.length() == 1 && json.byteAt(0) == '"') {
          return true;
        }
        json.clear();
        ValueCompression.appendJson(member.bytes, member.valueOffset, member.valueLength, json);
        return !StoredMember.isMisfit(json.bytes(), 0)
            && ByteSearch.indexOf(json.bytes(), 0, json.length(), '"') < json.length();
      }
    }
    return false;
  }
}
