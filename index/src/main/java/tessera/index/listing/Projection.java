package tessera.index.listing;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;

/** Writes chosen fields of stored listings as JSON objects, without parsing them. Immutable. */
public final class Projection {
  private final Schema schema;

  /** By ordinal, or null for all fields. */
  private final boolean @Nullable [] chosen;

  /** The chosen names outside the schema, or null for all. */
  private final @Nullable Set<BytesRef> others;

  /** A bit for the length of each of those, which spares most members a look-up. */
  private final long lengthsOfOthers;

  /** No member after this tag is chosen. */
  private final int lastTag;

  private Projection(
      Schema schema, boolean @Nullable [] chosen, @Nullable Set<BytesRef> others, int lastTag) {
    this.schema = schema;
    this.chosen = chosen;
    this.others = others;
    long lengths = 0;
    for (BytesRef name : others == null ? Set.<BytesRef>of() : others) {
      lengths |= 1L << name.length;
    }
    lengthsOfOthers = lengths;
    this.lastTag = lastTag;
  }

  public static Projection all(Schema schema) {
    return new Projection(schema, null, null, StoredMember.NAMED);
  }

  /** What a hit has unless its search names fields. */
  public static Projection allButVectors(Schema schema) {
    if (schema.vectorFields().isEmpty()) {
      return all(schema);
    }
    boolean[] chosen = new boolean[schema.fields().size()];
    Arrays.fill(chosen, true);
    schema.vectorFields().forEach(field -> chosen[field.ordinal()] = false);
    return new Projection(schema, chosen, null, StoredMember.NAMED);
  }

  /** The named fields, in the schema or not, and {@code id}. */
  public static Projection of(List<String> names, Schema schema) {
    boolean[] chosen = new boolean[schema.fields().size()];
    chosen[StoredMember.ID] = true;
    Set<BytesRef> others = new HashSet<>();
    int lastTag = StoredMember.ID;
    for (String name : names) {
      Optional<Field> field = schema.field(name);
      if (field.isPresent()) {
        chosen[field.get().ordinal()] = true;
      } else {
        others.add(new BytesRef(StoredMember.escape(name)));
      }
      lastTag = Math.max(lastTag, field.isPresent() ? field.get().ordinal() : StoredMember.NAMED);
    }
    return new Projection(schema, chosen, others, lastTag);
  }

  /** Whether it writes a vector, which is no part of what a segment stores for a listing. */
  public boolean hasVector() {
    List<Field> vectors = schema.vectorFields();
    for (int i = 0; i < vectors.size(); i++) {
      if (chosen == null || chosen[vectors.get(i).ordinal()]) {
        return true;
      }
    }
    return false;
  }

  /** Appends one JSON object, on one line. The listing may be packed. */
  public void write(BytesRef stored, BytesRefBuilder json) {
    write(stored, Overlay.EMPTY, json);
  }

  /** The same, for a listing under an overlay. */
  public void write(BytesRef stored, Overlay overlay, BytesRefBuilder json) {
    for (MemberJoin join = new MemberJoin(stored, overlay.changes()); join.next(); ) {
      MemberCursor member = join.newest();
      if (member.tag > lastTag) {
        break;
      }
      if (member.valueLength > 0 && isChosen(member)) {
        // Every listing starts with its id.
        json.append((byte) (member.tag == StoredMember.ID ? '{' : ','));
        appendName(member, json);
        appendValue(member, json);
      }
    }
    json.append((byte) '}');
  }

  private boolean isChosen(MemberCursor member) {
    return member.tag == StoredMember.NAMED
        ? others == null
            || ((lengthsOfOthers >>> member.nameLength & 1) != 0 && others.contains(member.name()))
        : chosen == null || chosen[member.tag];
  }

  /** Without the mark of a misfit, which is no part of what was written. */
  private static void appendValue(MemberCursor member, BytesRefBuilder json) {
    int start = json.length();
    ValueCompression.appendJson(member.bytes, member.valueOffset, member.valueLength, json);
    if (StoredMember.isMisfit(json.bytes(), start)) {
      json.setLength(json.length() - 1);
      System.arraycopy(json.bytes(), start + 1, json.bytes(), start, json.length() - start);
    }
  }

  private void appendName(MemberCursor member, BytesRefBuilder json) {
    if (member.tag == StoredMember.NAMED) {
      json.append((byte) '"');
      json.append(member.bytes, member.nameOffset, member.nameLength);
      json.append((byte) '"');
      json.append((byte) ':');
    } else {
      byte[] label = schema.jsonLabel(member.tag);
      json.append(label, 0, label.length);
    }
  }
}
