package tessera.cli.feed;

import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;
import tools.jackson.databind.node.ObjectNode;

/**
 * Finds the rows that repeat an id, and those that only continue an earlier row, as a shop's export
 * does for a product's variants, images and translations. It sees the rows in order, on one thread.
 */
final class Continuations {
  private static final int MAX_NAMES = 10_000;
  private static final int MAX_SHAPE_BITS = 1 << 28;

  /** What a shape takes beside its own bits. */
  private static final int SHAPE_OVERHEAD_BITS = 800;

  /** Stands for the fields that there is no room to remember. No row is known to have them. */
  private static final int OTHER_FIELDS = 0;

  private static final BitSet UNKNOWN = BitSet.valueOf(new long[] {1L << OTHER_FIELDS});

  private final Schema schema;
  private final String title;
  private final RepeatedIds repeats;
  private final boolean guardsIds;
  private final boolean guardsTitles;
  private final Map<String, Integer> bitByName = new LinkedHashMap<>();

  /** Each set of fields is kept once. */
  private final Map<BitSet, BitSet> shapes = new HashMap<>();

  /** For each id that may repeat, its last row's line and fields. */
  private final long[] lastLines;

  private final BitSet[] lastShapes;

  private long shapeBits;
  private @Nullable ObjectNode titled;
  private long titledLine;

  Continuations(Schema schema, RepeatedIds repeats, boolean guardsIds, boolean guardsTitles) {
    this.schema = schema;
    this.title = FieldMapping.titleOf(schema);
    this.repeats = repeats;
    this.guardsIds = guardsIds;
    this.guardsTitles = guardsTitles;
    this.lastLines = new long[repeats.size()];
    this.lastShapes = new BitSet[repeats.size()];
  }

  /**
   * The line of the last row with this one's id, or 0 if there is none.
   *
   * @throws BadRow if it only continues an earlier row
   */
  long see(long line, RowDraft row) {
    if (row.id().isEmpty()) {
      return 0;
    }
    int number = repeats.numberOf(row.id());
    long lineBefore = number < 0 ? 0 : lastLines[number];
    BitSet fields = guardsIds && number >= 0 ? fieldsOf(row.members()) : UNKNOWN;
    if (guardsIds && lineBefore > 0) {
      requireAll(lastShapes[number], fields, lineBefore);
    }
    if (guardsTitles) {
      requireOwnTitle(line, row.members());
    }
    if (number >= 0) {
      lastLines[number] = line;
      lastShapes[number] = kept(fields);
    }
    return lineBefore;
  }

  private void requireAll(BitSet before, BitSet fields, long lineBefore) {
    BitSet lost = (BitSet) before.clone();
    lost.andNot(fields);
    if (!lost.isEmpty() || before.get(OTHER_FIELDS)) {
      throw new BadRow(
          ("has the id of line %d and %s, which it would erase: give it an id of its own,"
                  + " or give --replace if the last row is to win")
              .formatted(lineBefore, namesOf(lost)));
    }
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

  private BitSet fieldsOf(ObjectNode row) {
    var fields = new BitSet();
    for (String name : FieldLosses.namesIn(row, schema)) {
      if (bitByName.size() < MAX_NAMES) {
        bitByName.putIfAbsent(name, bitByName.size() + 1);
      }
      fields.set(bitByName.getOrDefault(name, OTHER_FIELDS));
    }
    return fields;
  }

  private BitSet kept(BitSet fields) {
    if (shapeBits < MAX_SHAPE_BITS && shapes.putIfAbsent(fields, fields) == null) {
      shapeBits += fields.size() + SHAPE_OVERHEAD_BITS;
    }
    return shapes.getOrDefault(fields, UNKNOWN);
  }

  private String namesOf(BitSet fields) {
    var names = new StringJoiner(", ", "lacks its ", "").setEmptyValue("may lack fields of it");
    bitByName.entrySet().stream()
        .filter(each -> fields.get(each.getValue()))
        .forEach(each -> names.add(each.getKey()));
    return names.toString();
  }
}
