package tessera.index.io;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.function.IntBinaryOperator;
import org.apache.lucene.util.IntroSorter;
import org.apache.lucene.util.StringHelper;

/**
 * Narrows a key's hash to the few places where the key may be. It serves ids, and the terms of
 * formats 4 and 5.
 *
 * <p>The top of a hash picks a bucket and its low byte is a fingerprint. Buckets have no spare
 * slots, and the fingerprints stand apart from the places, so a miss reads a little over one byte
 * for each key, which caches well. About one miss in 40 meets a false candidate.
 *
 * <p>The hash is no secret, so a seller can fill one bucket with keys. Such a <i>crowded</i> bucket
 * is never scanned: its keys are found by their order.
 *
 * <pre>
 * section   {@link Packed} first slot of each bucket, and the end of the last;
 *           u8 fingerprint of each slot; {@link Packed} place of each slot
 * contents  bucket count, the starts' own, offset of the fingerprints, the places' own
 * </pre>
 */
public final class HashIndex {
  public static final int NONE = -1;

  private static final int KEYS_PER_BUCKET = 6;

  /** Chance never puts more than this in a bucket. */
  private static final int CROWDED_ABOVE = 64;

  private static final int SEED = 0x7E55E7A;
  private static final long LOW_BITS = 0x0101_0101_0101_0101L;
  private static final long HIGH_BITS = 0x8080_8080_8080_8080L;

  private final CheckedBytes bytes;
  private final int bucketCount;
  private final Packed starts;
  private final long fingerprintsOffset;
  private final Packed places;

  public HashIndex(Varints.Reader contents) {
    bytes = contents.bytes();
    bucketCount = contents.nextInt();
    starts = Packed.open(contents);
    fingerprintsOffset = contents.nextLong();
    places = Packed.open(contents);
  }

  /** MurmurHash3, 32 bits. Part of the format. */
  public static int hash(byte[] key, int from, int length) {
    return StringHelper.murmurhash3_x86_32(key, from, length, SEED);
  }

  /** Takes what {@link #bucket} gave. */
  public static boolean isCrowded(long bucket) {
    return (int) (bucket >>> Integer.SIZE) - (int) bucket > CROWDED_ABOVE;
  }

  /** As the first {@link #nextSlot}, but in a crowded bucket it is simply the first of all. */
  public int firstSlot(int hash) {
    long bucket = bucket(hash);
    return isCrowded(bucket) ? (int) bucket : nextSlot(hash, NONE);
  }

  /** The next slot that may hold the key, or {@link #NONE}. Start after {@link #NONE}. */
  public int nextSlot(int hash, int after) {
    long bucket = bucket(hash);
    int start = Math.max(after + 1, (int) bucket);
    int end = (int) (bucket >>> Integer.SIZE);
    bytes.require(fingerprintsOffset + start, end - start);
    for (int slot = start; slot < end; slot += Long.BYTES) {
      int match = firstMatch(hash, slot);
      if (match < Long.BYTES) {
        return slot + match < end ? slot + match : NONE;
      }
    }
    return NONE;
  }

  /**
   * Writes the indexes of those hashes that may have a slot, and returns how many. Nearly all have
   * none, and without a branch to mispredict, their cache misses overlap.
   *
   * @param bounds scratch, as long as the hashes
   */
  public int sift(int[] hashes, int count, long[] bounds, int[] passed) {
    for (int i = 0; i < count; i++) {
      bounds[i] = bucket(hashes[i]);
    }
    for (int i = 0; i < count; i++) {
      bounds[i] = likelySlot(hashes[i], bounds[i]);
    }
    int kept = 0;
    for (int i = 0; i < count; i++) {
      passed[kept] = i;
      kept += (int) (~bounds[i] >>> (Long.SIZE - 1));
    }
    return kept;
  }

  /** The first slot of a hash's bucket, with the end of its last in the high half. */
  public long bucket(int hash) {
    return starts.pair(bucketOf(hash, bucketCount));
  }

  /**
   * {@link #NONE} if no slot of the {@link #bucket} can hold the key. Otherwise one of its slots,
   * which is nearly always the first that may.
   */
  public int likelySlot(int hash, long bucket) {
    int start = (int) bucket;
    bytes.require(fingerprintsOffset + start, 2 * Long.BYTES);
    int inFirst = firstMatch(hash, start);
    // If the first word has no match, that is 8, and the second's is added to it.
    int slot = start + inFirst + (firstMatch(hash, start + Long.BYTES) & -(inFirst >>> 3));
    return slot | ~((slot - (int) (bucket >>> Integer.SIZE)) >> (Integer.SIZE - 1));
  }

  public int place(int slot) {
    return (int) places.get(slot);
  }

  /** Which of the eight fingerprints from a slot on is first to match, or 8. */
  private int firstMatch(int hash, int slot) {
    long difference = bytes.longAt(fingerprintsOffset + slot) ^ ((hash & 0xFF) * LOW_BITS);
    // The lowest bit of this marks the first zero byte.
    return Long.numberOfTrailingZeros((difference - LOW_BITS) & ~difference & HIGH_BITS) >>> 3;
  }

  /** Where {@link #bucket} reads. */
  public long bucketOffset(int hash) {
    return starts.offsetOf(bucketOf(hash, bucketCount));
  }

  public void addPlace(int slot, PrefetchBatch prefetch) {
    places.addTo(prefetch, slot);
  }

  private static int bucketOf(int hash, int bucketCount) {
    return (int) ((Integer.toUnsignedLong(hash) * bucketCount) >>> Integer.SIZE);
  }

  /** Sorts keys, numbered from 0, into their buckets. */
  public static final class Writer {
    private final int keyCount;
    private final int bucketCount;
    private final OffHeapInts starts;

    /** A hash in the high half and its key's number in the low half. */
    private final OffHeapLongs slots;

    public Writer(OffHeapBuffer hashes, Arena scratch) {
      keyCount = Math.toIntExact(hashes.longCount());
      bucketCount = keyCount / KEYS_PER_BUCKET + 1;
      starts = OffHeapInts.allocate(bucketCount + 2L, scratch);
      slots = OffHeapLongs.allocate(keyCount, scratch);
      // Entry b + 1 counts bucket b, then is its start, and ends as the start of bucket b + 1.
      count(hashes);
      starts.accumulate(bucketCount + 1);
      place(hashes);
    }

    /**
     * Sorts each crowded bucket, and has every two keys that may be equal compared.
     *
     * @param order compares two keys by number, and throws if they are equal
     */
    public void sortCrowds(IntBinaryOperator order) {
      for (int bucket = 0; bucket < bucketCount; bucket++) {
        int start = starts.get(bucket);
        int end = starts.get(bucket + 1L);
        if (end - start > CROWDED_ABOVE) {
          sort(start, end, order);
        } else {
          compareEqualHashes(start, end, order);
        }
      }
    }

    private void compareEqualHashes(int start, int end, IntBinaryOperator order) {
      for (int first = start; first < end; first++) {
        for (int second = first + 1; second < end; second++) {
          if (hashAt(first) == hashAt(second)) {
            var _ = order.applyAsInt(keyAt(first), keyAt(second));
          }
        }
      }
    }

    /** No sort can leave two keys side by side that it has not compared. */
    private void sort(int start, int end, IntBinaryOperator order) {
      new IntroSorter() {
        private int pivot;

        @Override
        protected void setPivot(int slot) {
          pivot = keyAt(slot);
        }

        @Override
        protected int comparePivot(int slot) {
          return pivot == keyAt(slot) ? 0 : order.applyAsInt(pivot, keyAt(slot));
        }

        @Override
        protected void swap(int slot, int other) {
          long moved = slots.get(slot);
          slots.set(slot, slots.get(other));
          slots.set(other, moved);
        }
      }.sort(start, end);
    }

    /** Writes the index, in which each run of {@code 1 << placeShift} keys is one place. */
    public void write(SegmentOutput out, int placeShift) throws IOException {
      out.describe(bucketCount);
      Packed.write(out, bucketCount + 1, keyCount, starts::get);
      out.describe(out.offset());
      writeFingerprints(out);
      int lastPlace = Math.max(0, keyCount - 1) >>> placeShift;
      Packed.write(out, keyCount, lastPlace, slot -> keyAt(slot) >>> placeShift);
    }

    private void count(OffHeapBuffer hashes) {
      for (int key = 0; key < keyCount; key++) {
        starts.getAndAdd(bucketOf((int) hashes.longAt(key), bucketCount) + 1L, 1);
      }
    }

    private void place(OffHeapBuffer hashes) {
      for (int key = 0; key < keyCount; key++) {
        long hash = hashes.longAt(key);
        int slot = starts.getAndAdd(bucketOf((int) hash, bucketCount) + 1L, 1);
        slots.set(slot, (hash << Integer.SIZE) | key);
      }
    }

    private void writeFingerprints(SegmentOutput out) throws IOException {
      for (int slot = 0; slot < keyCount; slot++) {
        out.writeLowBytes(hashAt(slot), 1);
      }
    }

    private int hashAt(int slot) {
      return (int) (slots.get(slot) >>> Integer.SIZE);
    }

    private int keyAt(int slot) {
      return (int) slots.get(slot);
    }
  }
}
