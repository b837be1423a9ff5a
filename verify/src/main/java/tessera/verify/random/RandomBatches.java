package tessera.verify.random;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tessera.verify.random.Values.NODES;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Batches of puts, patches and deletes, with absent fields, nulls, lists, ties and big numbers. */
public final class RandomBatches {
  private static final List<String> FIELDS =
      Stream.of(
              List.of("title", "description", "note"), Values.KEYWORD_FIELDS, Values.NUMERIC_FIELDS)
          .flatMap(List::stream)
          .toList();

  private static final List<List<String>> PRICE_OR_STOCK =
      List.of(List.of("price"), List.of("stock"), List.of("price", "stock"));
  private static final List<String> ATTRIBUTES = List.of("colour", "size.eu", "27\"");
  private static final List<String> SELLERS = List.of("Acme", "a", "é");
  private static final List<String> WHOLE_AMOUNTS = List.of("-1", "1", "0", "2.0");
  private static final List<String> AMOUNTS = List.of("-1", "0.1", "2.50", "1e1");
  private static final List<String> NOTES =
      List.of(
          "123456789012345678901234567890",
          "0.1234567890123456789012345",
          "true",
          "\"line\\nbreak \\u0000 </b>\"",
          "{\"a\":[1,null,{}],\"id\":null}");

  private static final List<String> INVALID_LINES =
      List.of(
          "{\"put\":{\"title\":\"no id\"}}",
          "{\"put\":{\"id\":\"\"}}",
          "{\"put\":{\"id\":\"" + "x".repeat(257) + "\"}}",
          "{\"put\":{\"id\":\"a0\",\"price\":1.234}}",
          "{\"put\":{\"id\":\"a0\",\"created\":\"yesterday\"}}",
          "{\"patch\":{\"id\":\"a0\",\"stock\":1.5}}",
          "{\"patch\":{\"id\":\"a0\",\"title\":{}}}",
          "{\"upsert\":{\"id\":\"a0\"}}",
          "{\"put\":{\"id\":\"a0\"");

  private final RandomGenerator random;
  private final Values values;
  private final Map<String, ObjectNode> lastPuts = new HashMap<>();
  private double versionedShare;
  private double repeatedShare;
  private long versionsDrawn;
  private double dependentShare;
  private boolean mayBeRefused;
  private boolean mayRestore;
  private boolean mayWinTies;
  private boolean hasAttributes;
  private boolean mayRestoreFilters;
  private double productShare;
  private Predicate<JsonNode> isInSchema = _ -> true;

  /** Draws on {@code idCount} ids, of which about three quarters come to exist at any time. */
  public RandomBatches(long seed, int idCount) {
    this(new SplittableRandom(seed), idCount);
  }

  public RandomBatches(RandomGenerator random, int idCount) {
    this.random = random;
    values = new Values(random, idCount);
  }

  /**
   * Gives this share of the operations a version. Those rise on the whole, with ties and
   * stragglers.
   */
  public RandomBatches withVersions(double share) {
    versionedShare = share;
    return this;
  }

  /**
   * Where there are versions, some lines restore them, and some deletes forget them. Those may be
   * refused.
   */
  public RandomBatches withRestores() {
    mayRestore = true;
    return this;
  }

  /** Makes this share of the batches replace all the listings of a seller, under one version. */
  public RandomBatches withProducts(double share) {
    productShare = share;
    return this;
  }

  /** Some of those have an export's filter in place of their delete. 0.5.0 refuses that. */
  public RandomBatches withRestoredFilters() {
    mayRestoreFilters = true;
    return this;
  }

  /** Lines also name the field of attributes {@code specs}, whole or by its attributes. */
  public RandomBatches withAttributes() {
    hasAttributes = true;
    return this;
  }

  /** Half of the versions come with {@code or_equal}. */
  public RandomBatches withOrEqual() {
    mayWinTies = true;
    return this;
  }

  /** About the greatest version so far. */
  public long newestVersion() {
    return versionsDrawn / 8;
  }

  /** Makes this share of the puts repeat their id's last, with at most its numbers changed. */
  public RandomBatches withRepeatedPuts(double share) {
    repeatedShare = share;
    return this;
  }

  /**
   * Gives this share of the lines a filter or an {@code add}.
   *
   * @param refusable whether there may also be an {@code if}, or a sum that is out of range
   * @param suitsSchema passes the filters and amounts that name only fields of the schema
   */
  public RandomBatches withDependentLines(
      double share, boolean refusable, Predicate<JsonNode> suitsSchema) {
    dependentShare = share;
    mayBeRefused = refusable;
    isInSchema = suitsSchema;
    return this;
  }

  /** The NDJSON body of a valid batch of 1 to {@code maxLines} lines. */
  public byte[] batch(int maxLines) {
    int count = 1 + random.nextInt(maxLines);
    return (productShare > 0 && random.nextDouble() < productShare ? product(count) : lines(count))
        .getBytes(UTF_8);
  }

  /**
   * All the listings that a seller is to have from a version on, as a product's variants are sent.
   */
  private String product(int lineCount) {
    String seller = values.pick(SELLERS);
    long version = version();
    versionsDrawn += lineCount;
    List<ObjectNode> lines = new ArrayList<>();
    for (int i = 1; i < lineCount; i++) {
      ObjectNode listing = Json.object().set("id", values.idValue());
      fill(listing);
      if (hasAttributes) {
        listing.set("specs", attributes());
      }
      lines.add(Json.object().set("put", listing.put("seller", seller)));
    }
    ObjectNode filter = Json.object().put("seller", seller);
    boolean isExported = mayRestoreFilters && values.oneIn(4);
    ObjectNode delete = Json.object().set(isExported ? "restore_filter" : "delete_where", filter);
    if (!isExported && !lines.isEmpty() && values.oneIn(3)) {
      ObjectNode more = someValuesOf(lines.getFirst().path("put"));
      if (!isInSchema.test(more)) {
        more.removeAll();
      }
      if (mayBeRefused && values.oneIn(4)) {
        delete.set("if", more);
      } else {
        filter.setAll(more);
      }
    }
    lines.add(values.oneIn(4) ? 0 : lines.size(), delete);
    boolean forgets = mayRestore && !isExported && values.oneIn(8);
    StringBuilder batch = new StringBuilder();
    for (ObjectNode line : lines) {
      boolean isUnversioned = forgets && !line.has("put");
      if (mayWinTies && !isUnversioned && line.has("put") && values.oneIn(2)) {
        line.put("or_equal", true);
      }
      batch.append(isUnversioned ? line.put("forget", true) : line.put("version", version));
      batch.append('\n');
    }
    return batch.toString();
  }

  /** A filter of exact values that holds for the listing. */
  private ObjectNode someValuesOf(JsonNode listing) {
    ObjectNode filter = Json.object();
    for (String field : List.of("tags", "stock", "id", "specs." + values.pick(ATTRIBUTES))) {
      JsonNode value =
          field.startsWith("specs.")
              ? listing.path("specs").get(field.substring("specs.".length()))
              : listing.get(field);
      if (value != null && !value.isNull() && values.oneIn(2)) {
        filter.set(
            field, value.isArray() && values.oneIn(2) ? Json.object().set("all", value) : value);
      }
    }
    return filter;
  }

  /** A batch that must be refused whole, although all its lines but one are valid. */
  public byte[] invalidBatch() {
    return (lines(random.nextInt(3)) + values.pick(INVALID_LINES) + "\n" + lines(random.nextInt(3)))
        .getBytes(UTF_8);
  }

  public String invalidLine() {
    return values.pick(INVALID_LINES);
  }

  /** One line of a batch. */
  public ObjectNode operation() {
    ObjectNode operation = Json.object();
    int kind = random.nextInt(30);
    ObjectNode listing = operation.putObject(kind < 10 ? "put" : kind < 27 ? "patch" : "delete");
    listing.set("id", values.idValue());
    if (kind < 10) {
      fill(listing);
    } else if (kind < 16) {
      for (int i = random.nextInt(4); i > 0; i--) {
        set(listing, values.pick(values.oneIn(2) ? FIELDS : Values.NUMERIC_FIELDS));
      }
    } else if (kind < 27) {
      setPriceOrStock(listing);
    }
    if (hasAttributes && !operation.has("delete") && values.oneIn(2)) {
      listing.set("specs", values.oneIn(6) ? NODES.nullNode() : attributes());
    }
    if (versionedShare > 0 && random.nextDouble() < versionedShare) {
      operation.put("version", version());
    }
    if (mayRestore && versionedShare > 0 && !operation.has("patch") && values.oneIn(4)) {
      if (operation.has("put") || !values.oneIn(4)) {
        return restore(operation, listing);
      }
      operation.put("forget", true).remove("version");
    }
    if (hasAttributes && listing.size() > 1 && !operation.has("delete")) {
      ATTRIBUTES.stream()
          .filter(name -> values.oneIn(3) && !listing.path("specs").has(name))
          .forEach(name -> listing.set("specs." + name, attribute(!listing.has("specs"))));
    }
    if (dependentShare > 0 && random.nextDouble() < dependentShare) {
      makeDependent(operation, listing);
    }
    if (mayWinTies && operation.has("version") && values.oneIn(2)) {
      operation.put("or_equal", true);
    }
    return operation;
  }

  private long version() {
    return Math.max(0, versionsDrawn++ / 8 - random.nextInt(12));
  }

  private ObjectNode restore(ObjectNode putOrDelete, ObjectNode listing) {
    ObjectNode line = Json.object().set("restore", listing);
    ObjectNode versions = line.putObject("versions");
    putOrDelete.optional("version").ifPresent(whole -> versions.set("whole", whole));
    boolean isAbsent = putOrDelete.has("delete");
    for (int i = random.nextInt(3); i > 0; i--) {
      String field = values.pick(values.oneIn(2) ? FIELDS : Values.NUMERIC_FIELDS);
      versions.withObjectProperty("fields").put(field, version());
      if (isAbsent) {
        set(versions.withObjectProperty("held"), field);
      }
    }
    for (int i = hasAttributes ? random.nextInt(3) : 0; i > 0; i--) {
      boolean isWhole = values.oneIn(3);
      String name = isWhole ? "specs" : "specs." + values.pick(ATTRIBUTES);
      versions.withObjectProperty("fields").put(name, version());
      if (isAbsent) {
        versions.withObjectProperty("held").set(name, isWhole ? attributes() : attribute(true));
      }
    }
    if (isAbsent) {
      versions.put("deleted", true);
      versions.put("early", versions.has("fields") && !versions.has("whole") && values.oneIn(2));
    }
    return line;
  }

  private ObjectNode attributes() {
    ObjectNode specs = Json.object();
    ATTRIBUTES.stream().filter(_ -> values.oneIn(2)).forEach(it -> specs.set(it, attribute(false)));
    return specs;
  }

  private JsonNode attribute(boolean mayBeNull) {
    if (mayBeNull && values.oneIn(3)) {
      return NODES.nullNode();
    }
    return values.oneIn(4) ? values.list(values::keyword) : values.keyword();
  }

  private void makeDependent(ObjectNode operation, ObjectNode listing) {
    if (operation.has("patch") && values.oneIn(2)) {
      String field = values.pick(List.of("price", "popularity", mayBeRefused ? "stock" : "price"));
      JsonNode amount = Json.parse(values.pick(field.equals("stock") ? WHOLE_AMOUNTS : AMOUNTS));
      ObjectNode add = Json.object().set(field, amount);
      if (isInSchema.test(add)) {
        listing.remove(field);
        operation.set("add", add).remove("version");
      }
    }
    if (mayBeRefused && values.oneIn(3)) {
      operation.set("if", filter());
    }
    if (!operation.has("put") && values.oneIn(2)) {
      // An empty filter is refused, and this entry holds for every listing.
      ObjectNode where = Json.object();
      where.putArray("$and").add(filter()).addObject().putObject("id").put("exists", true);
      if (operation.remove("patch") != null) {
        operation.set("patch_where", where).set("set", listing.without("id"));
      } else {
        operation.set("delete_where", where).remove("delete");
      }
      if (mayBeRefused && values.oneIn(6)) {
        operation.put("at_most", random.nextInt(1 + values.idCount() / values.pick(List.of(1, 4))));
      }
    }
  }

  private ObjectNode filter() {
    RandomRequests filters = new RandomRequests(random, values.idCount());
    return Stream.generate(() -> filters.filter(random.nextInt(3)))
        .filter(isInSchema)
        .findFirst()
        .orElseThrow();
  }

  /** Sets the price, the stock or both of a listing or a patch that has its id. */
  public void setPriceOrStock(ObjectNode listing) {
    for (String field : values.pick(PRICE_OR_STOCK)) {
      listing.set(field, value(listing, field));
    }
  }

  private void fill(ObjectNode listing) {
    String id = listing.path("id").asString();
    ObjectNode last = lastPuts.get(id);
    if (last != null && random.nextDouble() < repeatedShare) {
      listing.setAll(last);
      if (!values.oneIn(3)) {
        setPriceOrStock(listing);
      }
      return;
    }
    boolean sparse = values.oneIn(10);
    FIELDS.stream().filter(_ -> values.oneIn(6) == sparse).forEach(field -> set(listing, field));
    if (repeatedShare > 0) {
      lastPuts.put(id, listing.deepCopy());
    }
  }

  private String lines(int count) {
    StringBuilder lines = new StringBuilder();
    for (int i = 0; i < count; i++) {
      lines.append(operation()).append('\n');
    }
    return lines.toString();
  }

  private void set(ObjectNode listing, String field) {
    listing.set(field, values.oneIn(10) ? NODES.nullNode() : value(listing, field));
  }

  private JsonNode value(ObjectNode listing, String field) {
    if (field.equals("price") && !values.oneIn(4)) {
      return values.usualPrice(listing.path("id").asString());
    }
    if (Values.NUMERIC_FIELDS.contains(field)) {
      return values.number(field);
    }
    if (Values.KEYWORD_FIELDS.contains(field)) {
      return values.oneIn(field.equals("tags") ? 1 : 5)
          ? values.list(values::keyword)
          : values.keyword();
    }
    if (field.equals("note")) {
      return Json.parse(values.pick(NOTES));
    }
    return values.oneIn(5) ? values.list(this::text) : text();
  }

  private JsonNode text() {
    return NODES.stringNode(values.words(random.nextInt(6)));
  }
}
