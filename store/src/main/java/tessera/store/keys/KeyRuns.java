package tessera.store.keys;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SortedMap;
import org.apache.lucene.store.ByteBuffersDataOutput;
import tessera.store.file.Checksums;
import tessera.store.file.Layouts;
import tessera.store.keys.KeyRun.Entry;

/**
 * Writes runs of keys.
 *
 * <pre>
 * run    = entry... filter list... footer   entries in key order
 * entry  = key:i64,i64 digest:i64 seq:i64 list:i32 check:i32    list is an offset, or -1
 * filter = word:i64...                     see {@link KeyFilter}
 * list   = length:i32 crc32c:i32 id:string...   the missing; then, if it had versions, "" and the stale
 * footer = stamp(entries, oldest, newest)   times in milliseconds served
 * </pre>
 */
public final class KeyRuns {
  private static final int COPY_BYTES = 64 << 10;

  private KeyRuns() {}

  /** The run of one flush. */
  public static byte[] build(SortedMap<RequestKey, Receipt> receipts, long servedMillis)
      throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    ByteArrayOutputStream lists = new ByteArrayOutputStream();
    KeyFilter filter =
        new KeyFilter(MemorySegment.ofArray(new byte[(int) KeyFilter.sizeBytes(receipts.size())]));
    long index = 0;
    for (Map.Entry<RequestKey, Receipt> each : receipts.entrySet()) {
      RequestKey key = each.getKey();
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

  /** Merges runs of under 2 GiB in all. Their lists are copied whole, checksums included. */
  public static void merge(List<KeyRun> runs, OutputStream out, Arena scratch) throws IOException {
    long keys = runs.stream().mapToLong(KeyRun::size).sum();
    KeyFilter filter = new KeyFilter(scratch.allocate(KeyFilter.sizeBytes(keys), Long.BYTES));
    PriorityQueue<Cursor> cursors =
        new PriorityQueue<>(Comparator.comparing((Cursor cursor) -> cursor.entry.key()));
    long listsBytes = 0;
    for (KeyRun run : runs) {
      cursors.add(new Cursor(run, Math.toIntExact(listsBytes), 0, run.entry(0)));
      listsBytes += run.lists().byteSize();
    }
    long index = 0;
    while (!cursors.isEmpty()) {
      Cursor cursor = cursors.remove();
      write(out, index++, cursor.movedEntry());
      filter.add(cursor.entry.key());
      long next = cursor.index + 1;
      if (next < cursor.run.size()) {
        cursors.add(new Cursor(cursor.run, cursor.listsBase, next, cursor.run.entry(next)));
      }
    }
    copy(filter.finish(), out);
    for (KeyRun run : runs) {
      copy(run.lists(), out);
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
    byte[] bytes = encoded.toArrayCopy();
    int offset = lists.size();
    byte[] header = new byte[2 * Integer.BYTES];
    Layouts.wrap(header).putInt(bytes.length).putInt(Checksums.of(bytes, bytes.length));
    lists.write(header);
    lists.write(bytes);
    return offset;
  }

  private static void write(OutputStream out, long index, Entry entry) throws IOException {
    byte[] bytes = new byte[KeyRun.ENTRY_BYTES];
    Layouts.wrap(bytes)
        .putLong(entry.high())
        .putLong(entry.low())
        .putLong(entry.digest())
        .putLong(entry.seq())
        .putInt(entry.listOffset())
        .putInt(entry.check(index));
    out.write(bytes);
  }

  private record Cursor(KeyRun run, int listsBase, long index, Entry entry) {
    Entry movedEntry() {
      if (entry.listOffset() == KeyRun.NO_LIST) {
        return entry;
      }
      int offset = Math.addExact(listsBase, entry.listOffset());
      return new Entry(entry.high(), entry.low(), entry.digest(), entry.seq(), offset);
    }
  }
}
