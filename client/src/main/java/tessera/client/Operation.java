package tessera.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.exc.InvalidDefinitionException;
import tools.jackson.databind.node.ObjectNode;

/**
 * One change to one listing, or to all that a filter selects, fixed when it is made.
 *
 * <p>Listings and changes are given as a record, a bean, a {@code Map}, a {@link Listing} or a
 * {@code JsonNode}: anything that Jackson writes as a JSON object.
 */
public final class Operation {
  private final String id;

  /** Its line, but for the ending. */
  private final byte[] verbAndListing;

  /** The line's other members. */
  private final ObjectNode others;

  private final byte[] ending;

  private Operation(String id, byte[] verbAndListing, ObjectNode others) {
    this.id = id;
    this.verbAndListing = verbAndListing;
    this.others = others;
    if (others.isEmpty()) {
      ending = new byte[] {'}'};
    } else {
      ending = Reply.JSON.writeValueAsBytes(others);
      ending[0] = ',';
    }
  }

  private static Operation of(String id, ObjectNode line) {
    byte[] json = Reply.JSON.writeValueAsBytes(line);
    return new Operation(id, Arrays.copyOf(json, json.length - 1), Reply.JSON.createObjectNode());
  }

  private static Operation of(String verb, String id, ObjectNode members) {
    return of(id, Reply.JSON.createObjectNode().set(verb, members));
  }

  /** Creates the listing, or replaces all of it. */
  public static Operation put(Object listing) {
    ObjectNode members = tree(listing);
    JsonNode key = members.path("id");
    if (!key.isString() && !key.isIntegralNumber()) {
      throw new IllegalArgumentException("a listing needs an \"id\": a string or an integer");
    }
    return of("put", key.asString(), members);
  }

  /**
   * Sets the top-level fields that the changes name, or single attributes as {@code FIELD.NAME}. A
   * null in a {@code Map} or a {@code JsonNode} removes its field. A null member of a record or a
   * bean leaves its field as it is, since such an object cannot leave a member out.
   */
  public static Operation patch(String id, Object changes) {
    ObjectNode members = Reply.JSON.createObjectNode().put("id", id);
    if (!members.setAll(changesIn(changes)).path("id").asString("").equals(id)) {
      throw new IllegalArgumentException("a patch cannot change the id " + id);
    }
    return of("patch", id, members);
  }

  /** A patch that only {@linkplain #andAdd adds} to a number. */
  public static Operation add(String id, String field, Number amount) {
    return patch(id, Map.of()).andAdd(field, amount);
  }

  /** A {@link #patch} of every listing that the filter selects. They all change at one snapshot. */
  public static Operation patchWhere(Filter filter, Object changes) {
    ObjectNode line = Reply.JSON.createObjectNode().set("patch_where", tree(filter));
    return of("", line.set("set", changesIn(changes)));
  }

  /**
   * Deletes every listing that the filter selects, at one snapshot. With a {@link #version}, a
   * filter of exact values also keeps out the older puts that come later. So to replace a product's
   * listings, send a put of each and this, all with one version, in one batch.
   */
  public static Operation deleteWhere(Filter filter) {
    return of("delete_where", "", tree(filter));
  }

  /** A patch that removes these top-level fields. */
  public static Operation remove(String id, String... fields) {
    ObjectNode nulls = Reply.JSON.createObjectNode();
    Arrays.stream(fields).forEach(nulls::putNull);
    return patch(id, nulls);
  }

  /**
   * Puts an exported listing, or deletes a deleted one, and gives it the versions that it had. What
   * the cluster has of a later version stays. It is refused with {@code precondition_failed} if the
   * delete had no version and the cluster has the listing, or if it lies below the version floor.
   */
  public static Operation restore(Object listing, Versions versions) {
    return restore(listing, versions, List.of());
  }

  /** The same, for a listing that has {@linkplain #withMisfits misfits}. */
  public static Operation restore(Object listing, Versions versions, Collection<String> misfits) {
    String id = put(listing).id;
    return of(id, versions.restoring(id, tree(listing))).withMisfits(misfits);
  }

  public static Operation delete(String id) {
    return of("delete", id, Reply.JSON.createObjectNode().put("id", id));
  }

  /**
   * Deletes the listing and drops its versions, so that a put of a lower version is taken again. So
   * is a late one.
   */
  public static Operation forget(String id) {
    return delete(id).with(Reply.JSON.createObjectNode().put("forget", true));
  }

  /**
   * This operation, applied only to the fields in which it is newer than all before it. If there
   * are none, its id is among the answer's {@link Written#stale}. One that {@linkplain #andAdd
   * adds} is refused with a version. One below the cluster's version floor gets {@code
   * precondition_failed}, unless the cluster knows the version of the listing's last put or delete.
   *
   * @param version from 0 up: a counter or a time of the system that owns the listing
   */
  public Operation version(long version) {
    if (version < 0) {
      throw new IllegalArgumentException("a version cannot be negative");
    }
    return with(copyOfOthers().put("version", version));
  }

  /**
   * As {@link #version}, but if the listing exists, an equal version counts as newer. That is for a
   * backfill, which sends listings again with the versions that they had.
   */
  public Operation versionOrEqual(long version) {
    return with(version(version).copyOfOthers().put("or_equal", true));
  }

  /**
   * This operation, which has a version, with the record of a feed that it came from. That is for
   * connectors: openapi.yaml gives the members of an {@code Origin}.
   */
  public Operation withOrigin(Object origin) {
    return with(copyOfOthers().set("origin", tree(origin).deepCopy()));
  }

  /**
   * This patch, which also adds to a decimal, an integer or a number. An absent one counts as 0.
   */
  public Operation andAdd(String field, Number amount) {
    ObjectNode more = copyOfOthers();
    if (more.withObjectProperty("add").replace(field, Reply.JSON.valueToTree(amount)) != null) {
      throw new IllegalArgumentException("the operation already adds to " + field);
    }
    return with(more);
  }

  /**
   * This operation, which refuses its whole batch with {@code precondition_failed} unless its
   * listing passes the filter, and those of earlier calls.
   */
  public Operation onlyIf(Filter filter) {
    ObjectNode more = copyOfOthers();
    more.withObjectProperty("if").withArrayProperty("$and").add(tree(filter));
    return with(more);
  }

  /**
   * This write by filter, which refuses its whole batch with {@code precondition_failed} if it
   * selects more listings.
   */
  public Operation atMost(long listings) {
    return with(copyOfOthers().put("at_most", listings));
  }

  /**
   * This operation, which refuses its whole batch with {@code precondition_failed} unless each of
   * these members is stored with just this value. A null in a {@code Map} stands for no value.
   */
  public Operation onlyIfStored(Object members) {
    ObjectNode more = copyOfOthers();
    ObjectNode stored = more.withObjectProperty("if").withObjectProperty("$stored");
    for (Map.Entry<String, JsonNode> member : tree(members).properties()) {
      JsonNode earlier = stored.replace(member.getKey(), member.getValue());
      if (earlier != null && !earlier.equals(member.getValue())) {
        throw new IllegalArgumentException(
            "the operation already requires another value of " + member.getKey());
      }
    }
    return with(more);
  }

  /**
   * This put or patch, whose values for these fields are stored even if they do not fit, as an
   * exported listing's may not. Such a value is not indexed.
   */
  public Operation withMisfits(Collection<String> fields) {
    return fields.isEmpty()
        ? this
        : with(copyOfOthers().set("misfits", Reply.JSON.valueToTree(fields)));
  }

  /** Empty if a filter selects its listings. */
  public String id() {
    return id;
  }

  /** Its line in a batch. */
  @Override
  public String toString() {
    return new String(verbAndListing, UTF_8) + new String(ending, UTF_8);
  }

  /** How many of a batch's lines it takes, which is always one. */
  public int lines() {
    return 1;
  }

  /** Whether a filter selects its listings. */
  boolean isBulk() {
    return id.isEmpty() && new String(verbAndListing, UTF_8).matches("(?s)\\{\"[a-z]+_where\".*");
  }

  /** What it takes of a batch, which may have up to 32 MiB. */
  public int sizeBytes() {
    return verbAndListing.length + ending.length + 1;
  }

  void writeTo(ByteBuffer batch) {
    batch.put(verbAndListing).put(ending).put((byte) '\n');
  }

  private ObjectNode copyOfOthers() {
    return others.deepCopy();
  }

  private Operation with(ObjectNode more) {
    return new Operation(id, verbAndListing, more);
  }

  private static ObjectNode changesIn(Object changes) {
    ObjectNode named = tree(changes);
    if (changes instanceof Map || changes instanceof JsonNode || changes instanceof Listing) {
      return named;
    }
    if (named.isEmpty() && !hasProperties(changes)) {
      throw new IllegalArgumentException(
          "a "
              + changes.getClass().getName()
              + " has no getter or public field, so it sets nothing");
    }
    return Reply.JSON.createObjectNode().setAll(named).removeNulls();
  }

  /** A bean may leave out its nulls, and so be empty with nothing wrong. */
  private static boolean hasProperties(Object bean) {
    try {
      Reply.JSON.writer().with(SerializationFeature.FAIL_ON_EMPTY_BEANS).writeValueAsBytes(bean);
      return true;
    } catch (InvalidDefinitionException empty) {
      return false;
    }
  }

  private static ObjectNode tree(Object value) {
    Object own = value instanceof Listing listing ? listing.asWritten() : value;
    JsonNode tree = own instanceof JsonNode given ? given : Reply.JSON.valueToTree(own);
    if (tree instanceof ObjectNode object) {
      return object;
    }
    throw new IllegalArgumentException("a " + value.getClass().getName() + " is not a JSON object");
  }
}
