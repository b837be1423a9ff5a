package tessera.index.segment;

import java.util.Arrays;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.MSBRadixSorter;

/** Numbers distinct term keys from 0, in the order in which they first come. */
final class TermTable {
  private final BytesRefBuilder keys = new BytesRefBuilder();
  private int[] starts;
  private int[] hashes;

  /** Open addressing, at most half full: a term's number plus one, or 0. */
  private int[] slots;

  private int size;

  TermTable(int expectedSize) {
    int capacity = BitUtil.nextHighestPowerOfTwo(Math.max(1, expectedSize));
    starts = new int[capacity + 1];
    hashes = new int[capacity];
    slots = new int[2 * capacity];
    keys.grow(capacity * Long.BYTES);
  }

  int size() {
    return size;
  }

  /** Returns the key's number. */
  int add(BytesRef key) {
    return add(
        key.bytes, key.offset, key.length, HashIndex.hash(key.bytes, key.offset, key.length));
  }

  /** Returns the number here of another table's term, without hashing it again. */
  int add(TermTable other, int term) {
    return add(other.keys.bytes(), other.starts[term], other.length(term), other.hashes[term]);
  }

  /** Points the ref at a term's key. */
  void get(int term, BytesRef into) {
    into.bytes = keys.bytes();
    into.offset = starts[term];
    into.length = length(term);
  }

  /** The terms' numbers, in order of their keys' unsigned bytes. */
  int[] sorted() {
    int[] order = new int[size];
    Arrays.setAll(order, term -> term);
    byte[] bytes = keys.bytes();
    new MSBRadixSorter(Integer.MAX_VALUE) {
      @Override
      protected int byteAt(int i, int depth) {
        int term = order[i];
        return depth < length(term) ? Byte.toUnsignedInt(bytes[starts[term] + depth]) : -1;
      }

      @Override
      protected void swap(int i, int j) {
        int term = order[i];
        order[i] = order[j];
        order[j] = term;
      }
    }.sort(0, size);
    return order;
  }

  private int length(int term) {
    return starts[term + 1] - starts[term];
  }

  private int add(byte[] key, int from, int length, int hash) {
    if (size == hashes.length) {
      grow();
    }
    int slot = hash & (slots.length - 1);
    for (; slots[slot] != 0; slot = (slot + 1) & (slots.length - 1)) {
      int term = slots[slot] - 1;
      if (hashes[term] == hash
          && Arrays.equals(
              keys.bytes(), starts[term], starts[term + 1], key, from, from + length)) {
        return term;
      }
    }
    keys.append(key, from, length);
    hashes[size] = hash;
    starts[size + 1] = keys.length();
    slots[slot] = size + 1;
    return size++;
  }

  private void grow() {
    hashes = Arrays.copyOf(hashes, 2 * size);
    starts = Arrays.copyOf(starts, 2 * size + 1);
    slots = new int[4 * size];
    for (int term = 0; term < size; term++) {
      int slot = hashes[term] & (slots.length - 1);
      while (slots[slot] != 0) {
        slot = (slot + 1) & (slots.length - 1);
      }
      slots[slot] = term + 1;
    }
  }
}
