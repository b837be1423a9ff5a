package tessera.verify.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.SearchContext;
import tessera.index.listing.Projection;
import tessera.index.search.ExportScan;
import tessera.index.search.Searcher;
import tessera.index.search.request.ExportRequest;
import tessera.index.search.request.GetsRequest;
import tessera.index.search.request.SearchAfter;
import tessera.index.search.request.SearchRequest;
import tessera.index.search.request.StoredSearches;
import tessera.index.segment.IndexView;
import tessera.store.read.Snapshot;
import tools.jackson.databind.JsonNode;

/**
 * Reads snapshots as one of the server's threads does, with JSON in and JSON out. No other class of
 * these tests calls the executor.
 */
final class Reader {
  /** An answer, and its cursor if the page is full. */
  @SuppressWarnings("ArrayRecordComponent")
  record Page(String json, byte @Nullable [] next) {
    static Page of(Optional<SearchAfter> next, BytesRefBuilder members) {
      return new Page(
          "{" + members.get().utf8ToString() + (next.isPresent() ? ",\"next\":1}" : "}"),
          next.map(SearchAfter::encodeWithSynonyms).orElse(null));
    }
  }

  private static final int LINES_PER_CONFIRMATION = 700;

  private final Searcher searcher = new Searcher();

  Page search(Snapshot snapshot, JsonNode body, byte @Nullable [] after) {
    SearchRequest request = parse(body, snapshot.index());
    BytesRefBuilder json = new BytesRefBuilder();
    Optional<SearchAfter> next;
    try {
      SearchAfter place =
          after == null ? null : request.placeWithSynonyms(after, snapshot.index().synonyms());
      next = searcher.search(snapshot.index(), request, place, () -> {}, json);
    } catch (RuntimeException failure) {
      throw new AssertionError(body + " at " + snapshot.token().seq(), failure);
    }
    return Page.of(next, json);
  }

  /**
   * Begins a search and cuts it short, unless it ends first. Fails if a yield point finds a monitor
   * held.
   *
   * @return whether it was cut short
   */
  boolean abandon(Snapshot snapshot, JsonNode body, int atYieldPoint, int atByte) {
    SearchRequest request = parse(body, snapshot.index());
    AtomicInteger passed = new AtomicInteger();
    SearchContext context =
        () -> {
          long[] self = {Thread.currentThread().threadId()};
          ThreadInfo info = ManagementFactory.getThreadMXBean().getThreadInfo(self, true, false)[0];
          assertThat(info.getLockedMonitors()).as("monitors held in %s", body).isEmpty();
          if (passed.incrementAndGet() == atYieldPoint) {
            throw new CancellationException();
          }
        };
    BytesRefBuilder json =
        new BytesRefBuilder() {
          @Override
          public void grow(int capacity) {
            if (capacity > atByte) {
              throw new CancellationException();
            }
            super.grow(capacity);
          }
        };
    try {
      var _ = searcher.search(snapshot.index(), request, null, context, json);
      return false;
    } catch (CancellationException asked) {
      return true;
    }
  }

  static SearchRequest parse(JsonNode body, IndexView view) {
    return SearchRequest.parse(StoredSearches.spellOut(body, view.schema(), view.ranking()), view);
  }

  Optional<String> get(Snapshot snapshot, String id) {
    BytesRefBuilder json = new BytesRefBuilder();
    Projection all = Projection.all(snapshot.index().schema());
    boolean found = searcher.get(snapshot.index(), id.getBytes(UTF_8), all, json);
    return found || json.length() > 0 ? Optional.of(json.get().utf8ToString()) : Optional.empty();
  }

  String gets(Snapshot snapshot, JsonNode body) {
    BytesRefBuilder json = new BytesRefBuilder();
    searcher.getAll(snapshot.index(), GetsRequest.parse(body, snapshot.index().schema()), json);
    return "{" + json.get().utf8ToString() + "}";
  }

  /** The lines of an export that resumes in another snapshot after each stretch of listings. */
  static String export(JsonNode body, int stretch, Supplier<Snapshot> snapshots) {
    ExportRequest request = ExportRequest.parse(body, snapshots.get().index().schema());
    BytesRefBuilder lines = new BytesRefBuilder();
    int count = 0;
    ExportScan export = new ExportScan(snapshots.get().index(), request, null, () -> {});
    for (ExportScan.Step step; (step = export.advance()) != ExportScan.Step.DONE; ) {
      if (step == ExportScan.Step.LISTING) {
        export.write(lines);
        lines.append((byte) '\n');
        if (++count % stretch == 0) {
          SearchAfter cursor = request.place(export.place().orElseThrow().encode());
          export = new ExportScan(snapshots.get().index(), request, cursor, () -> {});
        } else if (count % LINES_PER_CONFIRMATION == 0) {
          export.confirm();
        }
      }
    }
    return lines.get().utf8ToString();
  }
}
