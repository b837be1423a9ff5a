package tessera.store.keys;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SortedMap;
import org.apache.lucene.store.ByteBuffersDataOutput;
import tessera.store.file.Checksums;
import tessera.store.file.ValueLayouts;
import tessera.store.keys.KeyRun.Entry;

/**
 * Writes runs of keys.
 *
 * <pre>
 * run    = entry... filter list... footer   entries in key order
 * entry  = key:i64,i64 digest:i64 seq:i64 list:i32 check:i32    list is an offset, or -1
 * filter = word:i64...                     see {@link KeyFilter}
 * list   = length:i32 crc32c:i32 id:string...   the missing; then, if it had versions, "" and the stale
 *                                          or, if seq is -1, a refusal's code and detail
 * footer = stamp(entries, oldest, newest)   times in milliseconds served
 * </pre>
 */
public final class KeyRunWriter {
  private static final int COPY_BYTES = 64 << 10;

  private KeyRunWriter() {}

  /** The run of one flush. */
  public static byte[] build(SortedMap<IdempotencyKey, Receipt> receipts, long servedMillis) {
    try {
      return encode(receipts, servedMillis);
    } catch (IOException inMemory) {
      throw new UncheckedIOException(inMemory);
    }
  }

  private static byte[] encode(SortedMap<IdempotencyKey, Receipt> receipts, long servedMillis)
      throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    ByteArrayOutputStream lists = new ByteArrayOutputStream();
    KeyFilter filter =
        new KeyFilter(MemorySegment.ofArray(new byte[(int) KeyFilter.sizeBytes(receipts.size())]));
    long index = 0;
    for (Map.Entry<IdempotencyKey, Receipt> each : receipts.entrySet()) {
      IdempotencyKey key = each.getKey();
      Receipt receipt = each.getValue();
      int list = receipt.ids().isEmpty() ? KeyRun.NO_LIST : add(lists, receipt.ids());
      write(out, index++, new Entry(key.high(), key.low(), receipt.digest(), receipt.seq(), list));
      filter.add(key);
    }
    copy(filter.finish(), out);
    lists.writeTo(out);
    out.write(KeyRun.FOOTER.encode(index, servedMillis, servedMillis));
    return out.toByteArray();
  }

  /**
   * Merges runs of under 2 GiB in all. Each list is checked as it is copied: damage that reached
   * the output would be shipped to every node under a good checksum, and none could repair it.
   */
  public static void merge(List<KeyRun> runs, OutputStream out, Arena scratch) throws IOException {
    long keys = runs.stream().mapToLong(KeyRun::size).sum();
    KeyFilter filter = new KeyFilter(scratch.allocate(KeyFilter.sizeBytes(keys), Long.BYTES));
    PriorityQueue<Cursor> cursors =
        new PriorityQueue<>(
            Comparator.comparing(Cursor::nextKey).thenComparingLong(cursor -> -cursor.nextSeq()));
    long listsBytes = 0;
    for (KeyRun run : runs) {
      Cursor cursor = new Cursor(run, Math.toIntExact(listsBytes));
      if (cursor.hasNext()) {
        cursors.add(cursor);
      }
      listsBytes += run.listsBytes();
    }
    long index = 0;
    Entry entry = null;
    while (!cursors.isEmpty()) {
      Cursor cursor = cursors.remove();
      Entry next = cursor.next();
      // The filter was sized for all entries, so one that is outranked repeats the one before it.
      entry = entry != null && entry.key().equals(next.key()) ? entry : next;
      write(out, index++, entry);
      filter.add(entry.key());
      if (cursor.hasNext()) {
        cursors.add(cursor);
      }
    }
    copy(filter.finish(), out);
    for (KeyRun run : runs) {
      KeyRun.Lists lists = run.new Lists(COPY_BYTES);
      for (long at = 0; at < run.listsBytes(); ) {
        byte[] list = lists.checkedAt(at);
        writeList(out, list);
        at += KeyRun.LIST_HEADER_BYTES + list.length;
      }
    }
    long oldest = runs.stream().mapToLong(KeyRun::oldestMillis).min().orElseThrow();
    long newest = runs.stream().mapToLong(KeyRun::newestMillis).max().orElseThrow();
    out.write(KeyRun.FOOTER.encode(index, oldest, newest));
  }

  private static void copy(MemorySegment bytes, OutputStream out) throws IOException {
    for (long at = 0; at < bytes.byteSize(); at += COPY_BYTES) {
      out.write(bytes.asSlice(at, Math.min(COPY_BYTES, bytes.byteSize() - at)).toArray(JAVA_BYTE));
    }
  }

  private static int add(ByteArrayOutputStream lists, List<String> ids) throws IOException {
    ByteBuffersDataOutput encoded = new ByteBuffersDataOutput();
    ids.forEach(encoded::writeString);
    int offset = lists.size();
    writeList(lists, encoded.toArrayCopy());
    return offset;
  }

  private static void writeList(OutputStream out, byte[] ids) throws IOException {
    byte[] header = new byte[KeyRun.LIST_HEADER_BYTES];
    ValueLayouts.wrap(header).putInt(ids.length).putInt(Checksums.of(ids, ids.length));
    out.write(header);
    out.write(ids);
  }

  private static void write(OutputStream out, long index, Entry entry) throws IOException {
    byte[] bytes = new byte[KeyRun.ENTRY_BYTES];
    ValueLayouts.wrap(bytes)
        .putLong(entry.high())
        .putLong(entry.low())
        .putLong(entry.digest())
        .putLong(entry.seq())
        .putInt(entry.listOffset())
        .putInt(entry.check(index));
    out.write(bytes);
  }

  /** A place in one run, which it reads many entries at a time. */
  private static final class Cursor {
    private static final int ENTRIES_AT_ONCE = 1024;

    private final KeyRun run;
    private final int listsBase;
    private final Deque<Entry> ahead = new ArrayDeque<>();
    private long read;

    Cursor(KeyRun run, int listsBase) {
      this.run = run;
      this.listsBase = listsBase;
    }

    boolean hasNext() {
      if (ahead.isEmpty() && read < run.size()) {
        ahead.addAll(run.entries(read, ENTRIES_AT_ONCE));
        read += ahead.size();
      }
      return !ahead.isEmpty();
    }

    IdempotencyKey nextKey() {
      return ahead.getFirst().key();
    }

    long nextSeq() {
      return ahead.getFirst().seq();
    }

    /** The next entry, pointing at where its list will be in the output. */
    Entry next() {
      Entry entry = ahead.removeFirst();
      if (entry.listOffset() == KeyRun.NO_LIST) {
        return entry;
      }
      int offset = Math.addExact(listsBase, entry.listOffset());
      return new Entry(entry.high(), entry.low(), entry.digest(), entry.seq(), offset);
    }
  }
}
