package tessera.index.listing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;

/** Writes chosen fields of stored listings as JSON objects, without parsing them. Immutable. */
public final class Projection {
  /** By ordinal, what goes before the field's value, or null if it is not chosen. */
  private final byte[] @Nullable [] prefixes;

  /** The chosen names outside the schema, or null for all. */
  private final @Nullable Set<BytesRef> others;

  /** No member after this tag is chosen. */
  private final int lastTag;

  private Projection(List<Field> chosen, @Nullable Set<BytesRef> others, Schema schema) {
    this.others = others;
    prefixes = new byte[schema.fields().size()][];
    prefixes[Member.ID] = "{\"id\":".getBytes(UTF_8);
    int lastOrdinal = Member.ID;
    for (Field field : chosen) {
      if (field.ordinal() != Member.ID) {
        // A schema's names have no character that JSON escapes.
        prefixes[field.ordinal()] = (",\"" + field.name() + "\":").getBytes(UTF_8);
        lastOrdinal = Math.max(lastOrdinal, field.ordinal());
      }
    }
    lastTag = others != null && others.isEmpty() ? lastOrdinal : Member.NAMED;
  }

  public static Projection all(Schema schema) {
    return new Projection(schema.fields(), null, schema);
  }

  /** The named fields, in the schema or not, and {@code id}. */
  public static Projection of(List<String> names, Schema schema) {
    List<Field> chosen = new ArrayList<>(names.size());
    Set<BytesRef> others = new HashSet<>();
    for (String name : names) {
      schema
          .field(name)
          .ifPresentOrElse(chosen::add, () -> others.add(new BytesRef(Member.escape(name))));
    }
    return new Projection(chosen, others, schema);
  }

  /** Appends one JSON object, on one line. The listing may be packed. */
  public void write(BytesRef stored, BytesRefBuilder json) {
    Members members = new Members(stored.bytes, stored.offset, stored.length);
    while (members.next() && members.tag <= lastTag) {
      if (members.tag != Member.NAMED) {
        byte[] prefix = prefixes[members.tag];
        if (prefix != null) {
          json.append(prefix, 0, prefix.length);
          Packing.appendJson(stored.bytes, members.valueOffset, members.valueLength, json);
        }
      } else if (others == null || others.contains(members.name())) {
        json.append((byte) ',');
        json.append((byte) '"');
        json.append(stored.bytes, members.nameOffset, members.nameLength);
        json.append((byte) '"');
        json.append((byte) ':');
        Packing.appendJson(stored.bytes, members.valueOffset, members.valueLength, json);
      }
    }
    json.append((byte) '}');
  }
}
