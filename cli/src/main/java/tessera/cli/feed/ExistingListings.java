package tessera.cli.feed;

import static java.util.stream.Collectors.toSet;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.lucene.util.UnicodeUtil;
import tessera.client.ExportStream;
import tessera.client.Page;
import tessera.client.Query;
import tessera.client.Tessera;
import tessera.index.listing.OperationReader;
import tools.jackson.databind.JsonNode;

/** The listings that an import may replace. Any thread may ask. */
public interface ExistingListings {
  /** The most that a facet gives. */
  int COMMON_ATTRIBUTES = 1000;

  /** Passes on those that exist, each as an {@linkplain MetadataMembers#line export's line}. */
  void find(Collection<String> ids, boolean withVersions, Consumer<String> found);

  /** Whether it is known to have no listing, and no versions of absent ones. */
  default boolean isEmpty() {
    return false;
  }

  /** The commonest names in a field of attributes, the commonest first. */
  default List<String> attributesIn(String field) {
    return List.of();
  }

  /** Passes on the listings that the rows name, one at a time, since they may be large. */
  default void forEachOf(Stream<RowDraft> rows, boolean withVersions, Consumer<JsonNode> found) {
    Set<String> ids = rows.map(RowDraft::id).filter(ExistingListings::isId).collect(toSet());
    if (!ids.isEmpty()) {
      find(ids, withVersions, line -> found.accept(JsonValues.read(line)));
    }
  }

  private static boolean isId(String id) {
    return !id.isEmpty()
        && id.length() <= OperationReader.MAX_ID_BYTES
        && UnicodeUtil.validUTF16String(id);
  }

  static ExistingListings of(Tessera tessera) {
    return new ExistingListings() {
      @Override
      public boolean isEmpty() {
        return tessera.search(Query.all().fresh().limit(1).fields(FieldMapping.ID)).hits().isEmpty()
            && !tessera.config().path("has_versions").asBoolean(false);
      }

      @Override
      public List<String> attributesIn(String field) {
        Query names = Query.all().fresh().limit(0).facets(field).facetLimit(COMMON_ATTRIBUTES);
        return tessera.search(names).facet(field).stream().map(Page.Bucket::value).toList();
      }

      @Override
      public void find(Collection<String> ids, boolean withVersions, Consumer<String> found) {
        Query query = Query.all().fresh().where(FieldMapping.ID, ids);
        try (ExportStream listings = tessera.export(withVersions ? query.withVersions() : query)) {
          listings.forEach(listing -> found.accept(MetadataMembers.line(listing)));
        }
      }
    };
  }
}
