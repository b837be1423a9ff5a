package tessera.cli.feed;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.StringJoiner;
import org.apache.lucene.internal.hppc.LongArrayList;
import org.apache.lucene.internal.hppc.LongIntHashMap;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;
import tools.jackson.databind.node.ObjectNode;

/**
 * Finds the rows that repeat an id, and those that only continue an earlier row, as a shop's export
 * does for a product's variants, images and translations. It sees the rows in order, on one thread.
 */
final class Continuations {
  /** They take some 150 MiB. Past them, a row is compared only with the one above it. */
  private static final int MAX_REMEMBERED_IDS = 5_000_000;

  /** The fields of a row are a set of bits. All that come after these share the last. */
  private static final int DISTINCT_FIELDS = Integer.SIZE - 1;

  private final Schema schema;
  private final String title;
  private final boolean guardsIds;
  private final boolean guardsTitles;
  private final Map<String, Integer> bits = new LinkedHashMap<>();

  /** For each id, its last row's line in the high half and that row's fields in the low. */
  private final LongArrayList lastRows = new LongArrayList();

  private final LongIntHashMap indexByIdHash = new LongIntHashMap();

  private long aboveHash;
  private long above;
  private @Nullable ObjectNode titled;
  private long titledLine;

  Continuations(Schema schema, boolean guardsIds, boolean guardsTitles) {
    this.schema = schema;
    this.title = Names.titleOf(schema);
    this.guardsIds = guardsIds;
    this.guardsTitles = guardsTitles;
  }

  /**
   * The line of the last row with this one's id, or 0 if there is none.
   *
   * @throws BadRow if it only continues an earlier row
   */
  long see(long line, ObjectNode row) {
    String id = JsonValues.text(row.path(Names.ID));
    if (id.isEmpty()) {
      return 0;
    }
    long hash = StringHelper.murmurhash3_x64_128(new BytesRef(id))[0];
    int index = indexByIdHash.getOrDefault(hash, -1);
    long before = index >= 0 ? lastRows.get(index) : hash == aboveHash ? above : 0;
    long lineBefore = before >>> Integer.SIZE;
    int fields = fieldsOf(row);
    int lost = (int) before & ~fields;
    if (guardsIds && lost != 0) {
      throw new BadRow(
          ("has the id of line %d and lacks its %s, which it would erase: give it an id of its own,"
                  + " or give --replace if the last row is to win")
              .formatted(lineBefore, namesOf(lost)));
    }
    if (guardsTitles) {
      requireOwnTitle(line, row);
    }
    aboveHash = hash;
    above = line << Integer.SIZE | Integer.toUnsignedLong(fields);
    if (index >= 0) {
      lastRows.set(index, above);
    } else if (lastRows.size() < MAX_REMEMBERED_IDS) {
      indexByIdHash.put(hash, lastRows.size());
      lastRows.add(above);
    }
    return lineBefore;
  }

  /** A variant's row leaves the title out, and repeats its product's key or has no text at all. */
  private void requireOwnTitle(long line, ObjectNode row) {
    if (row.has(title)) {
      titled = row;
      titledLine = line;
    } else if (titled != null) {
      ObjectNode product = titled;
      boolean repeats =
          row.propertyStream().anyMatch(cell -> cell.getValue().equals(product.get(cell.getKey())));
      if (repeats || (texts(row) == 0 && texts(product) > 1)) {
        throw new BadRow(
            "has no %s, and seems to continue line %d: fill it in, or give --replace to import it as it is"
                .formatted(title, titledLine));
      }
    }
  }

  private long texts(ObjectNode row) {
    return schema.fields().stream()
        .filter(field -> field.type() == FieldType.TEXT || field.type() == FieldType.KEYWORD)
        .filter(field -> row.has(field.name()))
        .count();
  }

  private int fieldsOf(ObjectNode row) {
    int fields = 0;
    for (String name : row.propertyNames()) {
      if (bits.size() < DISTINCT_FIELDS) {
        bits.putIfAbsent(name, 1 << bits.size());
      }
      fields |= bits.getOrDefault(name, 1 << DISTINCT_FIELDS);
    }
    return fields;
  }

  private String namesOf(int fields) {
    var names = new StringJoiner(", ").setEmptyValue("other fields");
    bits.entrySet().stream()
        .filter(each -> (fields & each.getValue()) != 0)
        .forEach(each -> names.add(each.getKey()));
    return names.toString();
  }
}
