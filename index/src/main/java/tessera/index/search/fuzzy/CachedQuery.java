package tessera.index.search.fuzzy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.schema.Field;
import tessera.index.search.plan.FixedFilters;
import tessera.index.search.plan.QueryCache;
import tessera.index.search.plan.RecordWriter;
import tessera.index.search.request.Query;
import tessera.index.segment.IndexView;
import tessera.index.segment.SearchCaches;
import tessera.index.segment.Segment;

/**
 * One search's records of the {@link QueryCache}. Each segment has one for the query's words alone,
 * and one for those together with its {@link FixedFilters}. Nothing reaches the cache before {@link
 * #save}, so a search that fails leaves no trace.
 */
final class CachedQuery {
  /** A smaller one is quickly searched, and soon merged away. */
  private static final int MIN_SEGMENT_SIZE = 1_024;

  private static final int MAX_TEXT_CHARS = 256;
  private static final int MAX_FILTERS = 8;
  private static final int CHARS_PER_LONG = Long.SIZE / Character.SIZE;

  // The kinds of record.
  private static final int OF_MATCHES = 0;
  private static final int OF_HIGHLIGHTS = 1;

  /** By segment. */
  @SuppressWarnings("ArrayRecordComponent") // It lasts for one search, and is never compared.
  private record Records(FixedFilters filters, RecordWriter key, @Nullable CachedMatches[] all) {}

  private final IndexView view;
  private final Query query;
  private final long rulesFingerprint;

  /** By segment, and 0 for one that has no records. */
  private final long[] serials;

  private final List<Records> opened = new ArrayList<>(2);

  private CachedQuery(IndexView view, Query query, long rulesFingerprint, long[] serials) {
    this.view = view;
    this.query = query;
    this.rulesFingerprint = rulesFingerprint;
    this.serials = serials;
  }

  /** Null if nothing is to be cached, as for a query that has not been seen lately. */
  static @Nullable CachedQuery of(IndexView view, Query query, long rulesFingerprint) {
    long[] serials = new long[view.segments().size()];
    boolean hasAny = false;
    for (int i = 0; i < serials.length; i++) {
      Segment segment = view.segments().get(i).segment();
      if (segment.size() >= MIN_SEGMENT_SIZE && segment.bytes().isLasting()) {
        serials[i] = segment.serial();
        hasAny = true;
      }
    }
    if (!hasAny || !SearchCaches.ARE_ON || query.text().length() > MAX_TEXT_CHARS) {
      return null;
    }
    CachedQuery cached = new CachedQuery(view, query, rulesFingerprint, serials);
    RecordWriter key = cached.keyFor(FixedFilters.NONE);
    if (!QueryCache.of(view).admits(key, QueryCache.budgetBytes(view))) {
      return null;
    }
    cached.open(FixedFilters.NONE, key);
    return cached;
  }

  /** The record of the segment at an index, or null if it is to have none. */
  @Nullable CachedMatches in(int index, FixedFilters filters) {
    if (serials[index] == 0 || filters.count() > MAX_FILTERS) {
      return null;
    }
    for (int i = 0; i < opened.size(); i++) {
      if (opened.get(i).filters.equals(filters)) {
        return opened.get(i).all[index];
      }
    }
    open(filters, keyFor(filters));
    return opened.getLast().all[index];
  }

  CachedHighlights highlights(List<Field> fields, String decisions) {
    RecordWriter key = keyOfWords(OF_HIGHLIGHTS).text(decisions).number(fields.size());
    fields.forEach(field -> key.text(field.name()));
    return new CachedHighlights(view, key, serials);
  }

  void save(RecordWriter out) {
    long budgetBytes = QueryCache.budgetBytes(view);
    for (Records records : opened) {
      for (int i = 0; i < serials.length; i++) {
        CachedMatches matches = records.all[i];
        if (matches != null && matches.isWorthWriting()) {
          matches.write(out.clear());
          QueryCache.of(view).put(records.key, serials[i], out, budgetBytes);
        }
      }
    }
  }

  private void open(FixedFilters filters, RecordWriter key) {
    QueryCache.@Nullable Found[] found = QueryCache.of(view).get(key, serials);
    @Nullable CachedMatches[] all = new CachedMatches[serials.length];
    for (int i = 0; i < all.length; i++) {
      int size = view.segments().get(i).segment().size();
      QueryCache.Found own = found[i];
      if (serials[i] != 0) {
        all[i] = own == null ? new CachedMatches(size) : new CachedMatches(size, own);
      }
    }
    opened.add(new Records(filters, key, all));
  }

  /** All that the exact matches depend on. The others depend on a search's decisions too. */
  private RecordWriter keyFor(FixedFilters filters) {
    RecordWriter key =
        keyOfWords(OF_MATCHES).number(filters.keywords().size()).number(filters.texts().size());
    filters.texts().forEach(text -> key.text(text.meaning()));
    filters.keywords().forEach(keyword -> key.text(new String(keyword.key(), ISO_8859_1)));
    return key;
  }

  /** No key is the start of another, since each says its kind and how many parts follow. */
  private RecordWriter keyOfWords(int kind) {
    RecordWriter key =
        new RecordWriter()
            .number(kind)
            .bits(view.schema().fingerprint(), CHARS_PER_LONG)
            .bits(rulesFingerprint, CHARS_PER_LONG)
            .text(query.text())
            .number(query.matchOptions().prefix() ? 1 : 0)
            .number(query.matchOptions().in().size());
    query.matchOptions().in().forEach(field -> key.number(field.ordinal()));
    return key;
  }
}
