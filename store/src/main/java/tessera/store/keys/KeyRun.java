package tessera.store.keys;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static tessera.store.file.ValueLayouts.INT;
import static tessera.store.file.ValueLayouts.LONG;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.lucene.store.ByteArrayDataInput;
import org.jspecify.annotations.Nullable;
import tessera.index.LengthPrefixed;
import tessera.index.io.CorruptDataException;
import tessera.store.file.Checksums;
import tessera.store.file.Extent;
import tessera.store.file.HeaderFormat;
import tessera.store.file.ValueLayouts;
import tessera.store.part.Part;
import tessera.store.part.StoredPart;

/**
 * Idempotency keys of about one age with their receipts, sorted. The loop looks keys up too, and
 * could not survive a fault in a mapping, so they are read with system calls. {@link KeyRunWriter}
 * writes them and gives the format. Thread-safe.
 */
public final class KeyRun implements StoredPart {
  /** The promised ten minutes, and one for the time between a flush and its answer. */
  public static final Duration LIFETIME = Duration.ofMinutes(11);

  static final HeaderFormat FOOTER = new HeaderFormat(0x594b5354, 1, 3); // "TSKY"
  static final int ENTRY_BYTES = 40;
  static final int LIST_HEADER_BYTES = 2 * Integer.BYTES;
  static final int NO_LIST = -1;

  /** Hashes are even, so guessing ends in a few probes. Halving bounds the rare case. */
  private static final int MAX_GUESSES = 8;

  /** A probe reads so many entries, which costs little more than the system call does. */
  private static final int PROBE_ENTRIES = 16;

  private final Part part;
  private final Extent extent;
  private final long size;
  private final long oldestMillis;
  private final long newestMillis;

  /** Copied at the first look-up, so only a primary has it: 2 bytes a key. */
  private volatile @Nullable KeyFilter filter;

  public KeyRun(Part part, Extent extent) {
    this.part = part;
    this.extent = extent;
    long[] footer = FOOTER.decodeFooter(extent).orElseThrow(() -> damaged("bad footer"));
    this.size = footer[0];
    this.oldestMillis = footer[1];
    this.newestMillis = footer[2];
  }

  @Override
  public Part part() {
    return part;
  }

  @Override
  public Extent extent() {
    return extent;
  }

  /** The number of keys. */
  public long size() {
    return size;
  }

  /** When its oldest key was logged, on the clock of served time. */
  public long oldestMillis() {
    return oldestMillis;
  }

  public long newestMillis() {
    return newestMillis;
  }

  public boolean isExpired(long servedMillis) {
    return servedMillis - newestMillis > LIFETIME.toMillis();
  }

  public Optional<Receipt> find(IdempotencyKey key, ListPolicy lists) {
    return findOutranking(null, key, lists);
  }

  /**
   * A restore may bring together the runs of several logs. Of a key's receipts the one with the
   * highest seq then counts, so a batch that was applied outranks any refusal.
   */
  public Optional<Receipt> findOutranking(
      @Nullable Receipt known, IdempotencyKey key, ListPolicy lists) {
    return entryOf(key)
        .filter(entry -> known == null || entry.seq > known.seq())
        .map(entry -> Receipt.of(entry.digest, entry.seq, listOf(entry, lists)));
  }

  private Optional<Entry> entryOf(IdempotencyKey key) {
    return switch (filter().test(key)) {
      case ABSENT -> Optional.empty();
      case PERHAPS -> search(key);
      case DAMAGED -> {
        filter = null; // It is copied again once the file has been repaired.
        throw damaged("its filter has changed");
      }
    };
  }

  private KeyFilter filter() {
    KeyFilter copy = filter;
    if (copy == null) {
      copy =
          new KeyFilter(
              extent.read(size * ENTRY_BYTES, Math.toIntExact(KeyFilter.sizeBytes(size))));
      filter = copy;
    }
    return copy;
  }

  private Optional<Entry> search(IdempotencyKey key) {
    long from = 0;
    long to = size - 1;
    double fromHash = Long.MIN_VALUE;
    double toHash = Long.MAX_VALUE;
    for (int probes = 0; from <= to; probes++) {
      double share =
          probes < MAX_GUESSES ? ((double) key.high() - fromHash) / (toHash - fromHash) : 0.5;
      long at = Math.clamp(from + (long) (share * (double) (to - from + 1)), from, to);
      long first = Math.max(from, at - PROBE_ENTRIES / 2);
      List<Entry> read = entries(first, PROBE_ENTRIES);
      if (read.getLast().key().compareTo(key) < 0) {
        from = first + read.size();
        fromHash = (double) read.getLast().high;
      } else if (read.getFirst().key().compareTo(key) > 0) {
        to = first - 1;
        toHash = (double) read.getFirst().high;
      } else {
        return read.stream().filter(entry -> entry.key().equals(key)).findFirst();
      }
    }
    return Optional.empty();
  }

  /** Up to so many entries from this one on. */
  List<Entry> entries(long first, int most) {
    int count = (int) Math.min(most, size - first);
    MemorySegment bytes = extent.read(first * ENTRY_BYTES, count * ENTRY_BYTES);
    List<Entry> entries = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      entries.add(entry(bytes, (long) i * ENTRY_BYTES, first + i));
    }
    return entries;
  }

  /** Checks each entry that it reads: damage that hid a key would apply a batch twice. */
  private Entry entry(MemorySegment bytes, long at, long index) {
    Entry entry =
        new Entry(
            bytes.get(LONG, at),
            bytes.get(LONG, at + 8),
            bytes.get(LONG, at + 16),
            bytes.get(LONG, at + 24),
            bytes.get(INT, at + 32));
    if (entry.check(index) != bytes.get(INT, at + 36)) {
      throw damaged("entry " + index + " has changed");
    }
    return entry;
  }

  /** The length of the lists of missing and stale ids, which entries point into. */
  long listsBytes() {
    return extent.lengthBytes() - FOOTER.sizeBytes() - listsOffset();
  }

  private long listsOffset() {
    return size * ENTRY_BYTES + KeyFilter.sizeBytes(size);
  }

  private List<String> listOf(Entry entry, ListPolicy policy) {
    int offset = entry.listOffset;
    Lists lists = new Lists(/* aheadBytes= */ 0);
    boolean isRefusal = entry.seq == Receipt.NO_SEQ;
    if (offset == NO_LIST
        || !(isRefusal || policy.wants(entry.key(), entry.digest, lists.lengthAt(offset)))) {
      return List.of();
    }
    ByteArrayDataInput in = new ByteArrayDataInput(lists.checkedAt(offset));
    List<String> ids = new ArrayList<>();
    try {
      while (!in.eof()) {
        ids.add(LengthPrefixed.text(in));
      }
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    return List.copyOf(ids);
  }

  private CorruptDataException damaged(String problem) {
    return new CorruptDataException(part.id().name(), problem);
  }

  /** One thread's reader of the lists of ids. */
  final class Lists {
    private final int aheadBytes;
    private MemorySegment buffer = MemorySegment.NULL;
    private long bufferOffset;

    /** Each read from the disk takes at least so many bytes, for the lists that follow. */
    Lists(int aheadBytes) {
      this.aheadBytes = aheadBytes;
    }

    /** The encoded ids of the list at this offset. Offsets must not fall from call to call. */
    byte[] checkedAt(long offset) {
      int length = lengthAt(offset);
      int checksum = headerAt(offset).getInt(Integer.BYTES);
      byte[] list = read(offset + LIST_HEADER_BYTES, length);
      if (Checksums.of(list, length) != checksum) {
        throw damaged("a list of ids has changed");
      }
      return list;
    }

    private int lengthAt(long offset) {
      int length = headerAt(offset).getInt();
      if (length <= 0 || length > listsBytes() - offset - LIST_HEADER_BYTES) {
        throw damaged("the length of a list of ids has changed");
      }
      return length;
    }

    private ByteBuffer headerAt(long offset) {
      return ValueLayouts.wrap(read(offset, LIST_HEADER_BYTES));
    }

    private byte[] read(long from, int length) {
      if (from + length > bufferOffset + buffer.byteSize()) {
        int ahead = (int) Math.min(aheadBytes, listsBytes() - from);
        buffer = extent.read(listsOffset() + from, Math.max(length, ahead));
        bufferOffset = from;
      }
      return buffer.asSlice(from - bufferOffset, length).toArray(JAVA_BYTE);
    }
  }

  record Entry(long high, long low, long digest, long seq, int listOffset) {
    private static final long ODD = 0x9e3779b97f4a7c15L;

    IdempotencyKey key() {
      return new IdempotencyKey(high, low);
    }

    int check(long index) {
      long hash = mix(mix(mix(mix(mix(mix(ODD, index), high), low), digest), seq), listOffset);
      return (int) hash;
    }

    private static long mix(long hash, long value) {
      long product = (hash ^ value) * ODD;
      return product ^ (product >>> 32);
    }
  }
}
