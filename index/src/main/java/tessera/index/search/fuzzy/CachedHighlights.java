package tessera.index.search.fuzzy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.search.plan.QueryCache;
import tessera.index.search.plan.RecordReader;
import tessera.index.search.plan.RecordWriter;
import tessera.index.segment.IndexView;
import tessera.index.segment.Segment;

/**
 * Some fields of the listings that one query has shown, with its words marked. They have records of
 * their own in the {@link QueryCache}, which other searches need not read. One search uses it.
 */
public final class CachedHighlights {
  /** One listing's marked fields, and the work that marking them took. */
  public record Marked(String bytes, int work) {
    public BytesRef json() {
      return new BytesRef(bytes.getBytes(ISO_8859_1));
    }
  }

  /** Titles fit, and most descriptions would crowd out more than they save. */
  private static final int MAX_JSON_BYTES = 512;

  /** Past so many of a segment, the earlier ones are dropped. */
  private static final int MAX_KEPT = 128;

  private final IndexView view;
  private final RecordWriter key;

  // By segment. One with a serial of 0 has no record.
  private final long[] serials;
  private final List<Map<Integer, Marked>> byDoc = new ArrayList<>();
  private final BitSet toWrite = new BitSet();

  CachedHighlights(IndexView view, RecordWriter key, long[] serials) {
    this.view = view;
    this.key = key;
    this.serials = serials;
    for (QueryCache.Found found : QueryCache.of(view).get(key, serials)) {
      Map<Integer, Marked> own = new HashMap<>();
      if (found != null) {
        RecordReader in = found.record();
        for (int left = in.number(); left > 0; left--) {
          own.put(in.number(), new Marked(in.text(), in.number()));
        }
        toWrite.set(byDoc.size(), found.isOld());
      }
      byDoc.add(own);
    }
  }

  public @Nullable Marked get(Segment segment, int doc) {
    int index = indexOf(segment);
    return index < 0 ? null : byDoc.get(index).get(doc);
  }

  public void add(Segment segment, int doc, BytesRef json, long work) {
    int index = indexOf(segment);
    if (index >= 0 && json.length <= MAX_JSON_BYTES) {
      if (byDoc.get(index).size() == MAX_KEPT) {
        byDoc.get(index).clear();
      }
      String bytes = new String(json.bytes, json.offset, json.length, ISO_8859_1);
      byDoc.get(index).put(doc, new Marked(bytes, Math.toIntExact(work)));
      toWrite.set(index);
    }
  }

  /** Leaves what has been added to later searches. */
  public void save() {
    RecordWriter out = new RecordWriter();
    for (int i = toWrite.nextSetBit(0); i >= 0; i = toWrite.nextSetBit(i + 1)) {
      out.clear().number(byDoc.get(i).size());
      byDoc.get(i).forEach((doc, marked) -> out.number(doc).text(marked.bytes).number(marked.work));
      QueryCache.of(view).put(key, serials[i], out, QueryCache.budgetBytes(view));
    }
  }

  private int indexOf(Segment segment) {
    for (int i = 0; i < serials.length; i++) {
      if (serials[i] == segment.serial()) {
        return i;
      }
    }
    return -1;
  }
}
