package tessera.client;

import com.fasterxml.jackson.annotation.JsonValue;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A listing as the cluster returned it. */
public final class Listing {
  // An export's listings are often only passed on, so they are parsed when first asked about.
  private final @Nullable String text;
  private final @Nullable Versions versions;
  private final boolean deleted;
  private volatile @Nullable JsonNode json;

  Listing(JsonNode json) {
    this.text = null;
    this.versions = null;
    this.deleted = false;
    this.json = json;
  }

  Listing(String text, @Nullable Versions versions) {
    this(text, versions, versions != null && versions.isDeleted());
  }

  Listing(String text, @Nullable Versions versions, boolean deleted) {
    this.deleted = deleted;
    this.text = text;
    this.versions = versions;
  }

  public String id() {
    return json().path("id").asString();
  }

  /** Its versions, if it has any and comes from an export {@link Query#withVersions}. */
  public Optional<Versions> versions() {
    return Optional.ofNullable(versions);
  }

  /**
   * Whether it is a delete, from an export {@link Query#withDeleted} or {@link Query#since}. It has
   * only an id.
   */
  public boolean isDeleted() {
    return deleted;
  }

  /** Binds the listing to a record or a bean, ignoring the fields that it lacks. */
  public <T> T as(Class<T> type) {
    return Reply.JSON.treeToValue(json(), type);
  }

  /** The field's value, or the first of a list. */
  public Optional<String> string(String field) {
    return strings(field).stream().findFirst();
  }

  /** The values of a field that may be a string or a list of strings. */
  public List<String> strings(String field) {
    JsonNode value = json().path(field);
    if (value.isArray()) {
      return value.valueStream().map(JsonNode::asString).toList();
    }
    return value.isMissingNode() ? List.of() : List.of(value.asString());
  }

  public Optional<BigDecimal> number(String field) {
    return json().optional(field).map(JsonNode::decimalValue);
  }

  @JsonValue
  public JsonNode json() {
    JsonNode parsed = json;
    if (parsed == null) {
      parsed = JsonTrees.read(Objects.requireNonNull(text));
      json = parsed;
    }
    return parsed;
  }

  /** What is to be written back. An export's numbers keep their digits. */
  JsonNode asWritten() {
    return text != null ? JsonTrees.asWritten(text) : json();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Listing listing && json().equals(listing.json());
  }

  @Override
  public int hashCode() {
    return json().hashCode();
  }

  /** Its JSON, on one line. */
  @Override
  public String toString() {
    return text != null ? text : json().toString();
  }
}
