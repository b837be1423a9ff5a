package tessera.verify.oracle;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.StringNode;

/** One version of a listing, or the members that a patch names. Immutable. */
final class Item {
  /** UTF-8's bytes are in the order of their code points, which UTF-16's units are not. */
  static final Comparator<String> BY_UTF8 =
      (a, b) -> {
        for (int i = 0; i < Math.min(a.length(), b.length()); i++) {
          if (a.charAt(i) != b.charAt(i)) {
            return Integer.compare(a.codePointAt(i), b.codePointAt(i));
          }
        }
        return Integer.compare(a.length(), b.length());
      };

  static final Comparator<Item> RANK_ORDER =
      Comparator.<Item, BigDecimal>comparing(item -> item.rank)
          .reversed()
          .thenComparing(Item::id, BY_UTF8);

  private final Schema schema;
  private final String id;
  private final @Nullable Cell[] cellsByOrdinal;
  private final Map<String, JsonNode> unindexed;
  private final BigDecimal rank;

  /** What {@link #under} last gave. */
  private volatile @Nullable Item converted;

  private Item(
      Schema schema, String id, @Nullable Cell[] cellsByOrdinal, Map<String, JsonNode> unindexed) {
    this.schema = schema;
    this.id = id;
    this.cellsByOrdinal = cellsByOrdinal;
    this.unindexed = Map.copyOf(unindexed);
    Cell rankCell = cellsByOrdinal[schema.rank().ordinal()];
    this.rank = rankCell == null ? BigDecimal.ZERO : Objects.requireNonNull(rankCell.number());
  }

  /** The members of the object that are not null. */
  static Item of(JsonNode object, Schema schema, Vocabulary vocabulary) {
    String id = object.required("id").asString();
    @Nullable Cell[] cells = new Cell[schema.fields().size()];
    Map<String, JsonNode> unindexed = new HashMap<>();
    for (Map.Entry<String, JsonNode> member : object.properties()) {
      String name = member.getKey();
      JsonNode value = name.equals("id") ? StringNode.valueOf(id) : member.getValue();
      if (!value.isNull()) {
        schema
            .field(name)
            .filter(field -> Fit.fits(field, value))
            .ifPresentOrElse(
                field -> cells[field.ordinal()] = vocabulary.cell(field, value, schema.analysis()),
                () -> unindexed.put(name, value));
      }
    }
    return new Item(schema, id, cells, unindexed);
  }

  /** This listing as another schema indexes it. */
  Item under(Schema other, Vocabulary vocabulary) {
    Item known = converted;
    if (known == null || !known.schema.equals(other)) {
      known = of(toJson(Cell::given), other, vocabulary);
      converted = known;
    }
    return known;
  }

  /** This listing with each named member as it is in {@code changes}, present or not. */
  Item patched(List<String> names, Item changes) {
    @Nullable Cell[] cells = cellsByOrdinal.clone();
    Map<String, JsonNode> others = new HashMap<>(unindexed);
    for (String name : names) {
      schema.field(name).ifPresent(field -> cells[field.ordinal()] = changes.cell(field));
      others.remove(name);
    }
    others.putAll(changes.unindexed);
    return new Item(schema, id, cells, others);
  }

  /** Just the named members. */
  Item only(List<String> names) {
    @Nullable Cell[] cells = new Cell[cellsByOrdinal.length];
    cells[0] = cellsByOrdinal[0];
    names.forEach(
        name -> schema.field(name).ifPresent(field -> cells[field.ordinal()] = cell(field)));
    Map<String, JsonNode> others = new HashMap<>(unindexed);
    others.keySet().retainAll(names);
    return new Item(schema, id, cells, others);
  }

  String id() {
    return id;
  }

  @Nullable Cell cell(Field field) {
    return cellsByOrdinal[field.ordinal()];
  }

  /** Whether it has a value that this schema would refuse. */
  boolean hasMisfit(Schema under) {
    return unindexed.keySet().stream().anyMatch(name -> under.field(name).isPresent());
  }

  /** Whether it has a member of this name that is not indexed. */
  boolean onlyStores(String name) {
    return unindexed.containsKey(name);
  }

  Stream<Cell> cells() {
    return Arrays.stream(cellsByOrdinal).filter(Objects::nonNull);
  }

  /** What a numeric field is filtered and sorted by. The rank field always has a value. */
  @Nullable BigDecimal number(Field field) {
    if (field.ordinal() == schema.rank().ordinal()) {
      return rank;
    }
    Cell cell = cell(field);
    return cell == null ? null : cell.number();
  }

  boolean has(Field field, Term term) {
    Cell cell = cell(field);
    return cell != null && cell.terms().contains(term);
  }

  ObjectNode toJson() {
    return toJson(Cell::kept);
  }

  private ObjectNode toJson(Function<Cell, JsonNode> valueOf) {
    ObjectNode json = Json.object();
    for (Field field : schema.fields()) {
      Cell cell = cell(field);
      if (cell != null) {
        json.set(field.name(), valueOf.apply(cell));
      }
    }
    return json.setAll(unindexed);
  }
}
