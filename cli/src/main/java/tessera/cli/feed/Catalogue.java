package tessera.cli.feed;

import java.util.Collection;
import java.util.function.Consumer;
import tessera.client.ExportStream;
import tessera.client.Query;
import tessera.client.Tessera;

/** The listings that an import may replace. Any thread may ask. */
public interface Catalogue {
  Catalogue EMPTY = (_, _, _) -> {};

  /** Passes on those that exist, each as an {@linkplain Carried#line export's line}. */
  void find(Collection<String> ids, boolean withVersions, Consumer<String> found);

  static Catalogue of(Tessera tessera) {
    if (tessera.search(Query.all().fresh().limit(1).fields(Names.ID)).hits().isEmpty()) {
      return EMPTY;
    }
    return (ids, withVersions, found) -> {
      Query query = Query.all().fresh().where(Names.ID, ids);
      try (ExportStream listings = tessera.export(withVersions ? query.withVersions() : query)) {
        listings.forEach(listing -> found.accept(Carried.line(listing)));
      }
    };
  }
}
