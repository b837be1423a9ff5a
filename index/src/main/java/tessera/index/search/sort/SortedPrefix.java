package tessera.index.search.sort;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.MemorySegment;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import tessera.index.columns.NumericColumn;
import tessera.index.columns.ValueWalk;
import tessera.index.io.NativeMemory;
import tessera.index.schema.Field;
import tessera.index.search.plan.DocBatch;
import tessera.index.segment.LiveSegment;
import tessera.index.updates.PatchedColumn;
import tessera.index.updates.ValueLog;

/**
 * The first docs of one list in one sort order, such as a category's cheapest. Any thread.
 *
 * <p>Searches build it a piece at a time, and then keep it up to date from the field's {@link
 * ValueLog}. It holds every pair of key and doc that the list has had since, up to a limit which
 * falls as better pairs push others out. So it serves every snapshot from the one that finished it
 * on, and a reader checks each doc's value for itself. Once outdated pairs have crowded out those
 * that a search needs, it is built again.
 */
final class SortedPrefix {
  private static final long ENTRY_BYTES = Long.BYTES + Integer.BYTES;

  /** Reading a doc's value costs about as much as passing over so many entries of the log. */
  private static final int ENTRIES_PER_DOC = 8;

  /** Inserting one pair costs about as much as merging so many. */
  private static final int MOVES_PER_INSERTION = 24;

  private final Field field;
  private final long flip;
  private final int capacity;

  /** The keys in order, and then the doc of each. */
  private final MemorySegment memory;

  /** It guards all that follows. A search that finds it taken goes on without this. */
  private final ReentrantLock lock = new ReentrantLock();

  private int size;
  private int restarts;

  // Every pair before this one is here. It has a doc, since a key may have more ties than fit.
  private long limitKey = Long.MAX_VALUE;
  private int limitDoc;

  /** The docs of the list before this one have been taken in. */
  private int builtEnd;

  /** The newest snapshot from which any was. */
  private int builtAt;

  /** The entries of the log before this one have been taken in, or are older than the build. */
  private volatile int logged = Integer.MAX_VALUE;

  /** Whether a walk has come to the end and wanted more. */
  private boolean hasRunOut;

  SortedPrefix(Field field, long flip, MemorySegment memory) {
    this.field = field;
    this.flip = flip;
    this.memory = memory;
    capacity = (int) (memory.byteSize() / ENTRY_BYTES);
  }

  static long sizeBytes(int capacity) {
    return capacity * ENTRY_BYTES;
  }

  /** False if it has gone unused for so long that it would be out of date before its next use. */
  boolean isWorthBuilding(LiveSegment live, DocList list) {
    return !isFarBehind(logSize(live), list);
  }

  /**
   * A walk from a key on, if this covers the snapshot or can be brought to by reading so many more
   * docs of its list. The batch and the values are scratch.
   */
  @Nullable ValueWalk walk(
      LiveSegment live,
      DocList list,
      long firstKey,
      int docsToRead,
      DocBatch batch,
      long[] values) {
    if (!lock.tryLock()) {
      return null;
    }
    try {
      PatchedColumn patched = live.patches().column(field.ordinal());
      int seen = logSize(live);
      if (builtEnd == 0 || isFarBehind(seen, list) || isWorn(live, batch.docs, values)) {
        restartAt(live, seen);
      }
      if (patched != null) {
        readLog(patched.log(), seen, list, batch.docs, values);
      }
      build(live, list, docsToRead, batch.docs, values);
      boolean covers = builtEnd == live.segment().size() && builtAt <= live.stamp();
      return covers && isBeforeLimit(firstKey, 0) ? new Walk(firstKey) : null;
    } finally {
      lock.unlock();
    }
  }

  private int logSize(LiveSegment live) {
    PatchedColumn patched = live.patches().column(field.ordinal());
    return patched == null ? 0 : patched.log().sizeAt(live.patched());
  }

  /** Building afresh is cheaper than reading a long stretch of the log. */
  private boolean isFarBehind(int seen, DocList list) {
    return seen - logged > (long) ENTRIES_PER_DOC * list.size();
  }

  /** Whether it has run out because most of its pairs are outdated, and not for a narrow filter. */
  private boolean isWorn(LiveSegment live, int[] docs, long[] values) {
    if (!hasRunOut || live.stamp() <= builtAt) {
      return false;
    }
    hasRunOut = false;
    for (int i = 0; i < size; i++) {
      docs[i] = doc(i);
    }
    live.numbers(field).gather(docs, size, values, Long.MAX_VALUE ^ flip);
    int current = 0;
    for (int i = 0; i < size; i++) {
      docs[current] = docs[i];
      current += (values[i] ^ flip) == key(i) ? 1 : 0;
    }
    return 2 * live.keepLive(docs, current) < size;
  }

  private void restartAt(LiveSegment live, int seen) {
    size = 0;
    limitKey = Long.MAX_VALUE;
    limitDoc = 0;
    builtEnd = 0;
    builtAt = Math.max(builtAt, live.stamp());
    logged = seen;
    hasRunOut = false;
    restarts++;
  }

  private void readLog(ValueLog log, int seen, DocList list, int[] docs, long[] values) {
    while (logged < seen) {
      int end = Math.min(seen, logged + values.length / 2);
      long last = limitKey ^ flip;
      int count =
          log.select(
              logged,
              end,
              flip == 0 ? Long.MIN_VALUE : last,
              flip == 0 ? last : Long.MAX_VALUE,
              docs,
              values);
      // The second half of the array remembers which doc each value was of.
      int half = docs.length / 2;
      System.arraycopy(docs, 0, docs, half, count);
      int members = list.keep(docs, count);
      for (int i = 0, member = 0; member < members; i++) {
        if (docs[half + i] == docs[member]) {
          insert(values[i] ^ flip, docs[member++]);
        }
      }
      logged = end;
    }
  }

  private void build(LiveSegment live, DocList list, int docsToRead, int[] docs, long[] values) {
    int segmentSize = live.segment().size();
    // What an older snapshot sees may have been patched by an entry that was never to be read.
    if (docsToRead == 0 || builtEnd == segmentSize || live.stamp() < builtAt) {
      return;
    }
    builtAt = live.stamp();
    NumericColumn column = live.numbers(field);
    for (int read = 0; read < docsToRead && builtEnd < segmentSize; read += docs.length) {
      int want = Math.min(docs.length, docsToRead - read);
      int count = list.decode(builtEnd, docs, want);
      int next = count < want ? segmentSize : docs[count - 1] + 1;
      count = live.keepLive(docs, count);
      column.gather(docs, count, values, Long.MAX_VALUE ^ flip);
      insertAll(docs, values, count);
      builtEnd = next;
    }
  }

  /** If values fall with rank, every doc is the best so far, and would move all the others. */
  private void insertAll(int[] docs, long[] values, int count) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      if (isBeforeLimit(values[i] ^ flip, docs[i])) {
        values[kept] = values[i] ^ flip;
        docs[kept++] = docs[i];
      }
    }
    if (kept * MOVES_PER_INSERTION > capacity) {
      merge(new KeyedDocs(values, docs, kept).sorted());
      return;
    }
    for (int i = 0; i < kept; i++) {
      insert(values[i], docs[i]);
    }
  }

  private void merge(KeyedDocs added) {
    long[] keys = memory.asSlice(0, keyOffset(size)).toArray(JAVA_LONG);
    int[] docs = memory.asSlice(docOffset(0), (long) size * Integer.BYTES).toArray(JAVA_INT);
    KeyedDocs all = new KeyedDocs(keys, docs, size).union(added, capacity + 1);
    size = Math.min(capacity, all.count);
    MemorySegment.copy(all.keys, 0, memory, JAVA_LONG, 0, size);
    MemorySegment.copy(all.docs, 0, memory, JAVA_INT, docOffset(0), size);
    if (all.count > capacity) {
      limitKey = all.keys[capacity];
      limitDoc = all.docs[capacity];
    }
  }

  private void insert(long key, int doc) {
    if (!isBeforeLimit(key, doc)) {
      return;
    }
    int at = indexOf(key, doc);
    if (at < size && key(at) == key && doc(at) == doc) {
      return;
    }
    if (size == capacity) {
      if (at == size) {
        limitKey = key;
        limitDoc = doc;
        return;
      }
      limitKey = key(--size);
      limitDoc = doc(size);
    }
    long moved = (long) size - at;
    size++;
    MemorySegment own = NativeMemory.of(memory);
    MemorySegment.copy(own, keyOffset(at), own, keyOffset(at + 1), moved * Long.BYTES);
    MemorySegment.copy(own, docOffset(at), own, docOffset(at + 1), moved * Integer.BYTES);
    memory.set(JAVA_LONG, keyOffset(at), key);
    memory.set(JAVA_INT, docOffset(at), doc);
  }

  private boolean isBeforeLimit(long key, int doc) {
    return key < limitKey || (key == limitKey && doc < limitDoc);
  }

  /** The index of the first pair that is not before this one. */
  private int indexOf(long key, int doc) {
    int low = 0;
    int high = size;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (key(middle) < key || (key(middle) == key && doc(middle) < doc)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private long key(int index) {
    return NativeMemory.of(memory).get(JAVA_LONG, keyOffset(index));
  }

  private int doc(int index) {
    return NativeMemory.of(memory).get(JAVA_INT, docOffset(index));
  }

  private static long keyOffset(int index) {
    return (long) index * Long.BYTES;
  }

  private long docOffset(int index) {
    return keyOffset(capacity) + (long) index * Integer.BYTES;
  }

  /** It keeps its place as a pair, since other searches move the entries between its reads. */
  private final class Walk implements ValueWalk {
    private final int restartsAtStart = restarts;
    private long nextKey;
    private int nextDoc;
    private boolean done;

    Walk(long firstKey) {
      nextKey = firstKey;
    }

    @Override
    public boolean isDone() {
      return done;
    }

    @Override
    public long reachedKey() {
      return nextKey;
    }

    @Override
    public int reachedDoc() {
      return nextDoc;
    }

    @Override
    public int read(long lastKey, int want, int[] docs) {
      if (!lock.tryLock()) {
        done = true;
        return 0;
      }
      try {
        done = restarts != restartsAtStart || !isBeforeLimit(nextKey, nextDoc);
        return done ? 0 : copy(lastKey, want, docs);
      } finally {
        lock.unlock();
      }
    }

    private int copy(long lastKey, int want, int[] docs) {
      int at = indexOf(nextKey, nextDoc);
      int count = 0;
      for (; count < want && at < size && key(at) <= lastKey; at++) {
        docs[count++] = doc(at);
      }
      done = at == size;
      hasRunOut |= done && limitKey <= lastKey;
      nextKey = done ? limitKey : key(at);
      nextDoc = done ? limitDoc : doc(at);
      return count;
    }
  }
}
