package tessera.index.search.facet;

import java.util.Arrays;

/**
 * The counts of some facets among one segment's matches. Each facet has a run of <i>slots</i>: one
 * for each of its field's ordinals, or for each of its ranges. Only slots with a count are held.
 * Immutable.
 */
final class SlotCounts {
  /** The counts of one facet, with its slots numbered from 0. */
  record Slice(SlotCounts of, int base, int from, int length) {
    int slot(int index) {
      return of.slots[from + index] - base;
    }

    int count(int index) {
      return of.counts[from + index];
    }

    /** Up to so many, from an index on. */
    Slice piece(int index, int most) {
      return new Slice(of, base, from + index, Math.min(most, length - index));
    }
  }

  final int matchCount;

  /** Ascending. */
  private final int[] slots;

  private final int[] counts;

  /** Takes a count for every slot. */
  SlotCounts(int matchCount, int[] bySlot, int slotCount) {
    this.matchCount = matchCount;
    int size = 0;
    for (int slot = 0; slot < slotCount; slot++) {
      size += Integer.signum(bySlot[slot]);
    }
    slots = new int[size];
    counts = new int[size];
    for (int slot = 0, found = 0; found < size; slot++) {
      slots[found] = slot;
      counts[found] = bySlot[slot];
      found += Integer.signum(bySlot[slot]);
    }
  }

  int size() {
    return slots.length;
  }

  void addTo(int[] bySlot) {
    for (int i = 0; i < slots.length; i++) {
      bySlot[slots[i]] += counts[i];
    }
  }

  /** Those of the slots from one up to another. */
  Slice slice(int firstSlot, int endSlot) {
    int from = indexOf(firstSlot);
    return new Slice(this, firstSlot, from, indexOf(endSlot) - from);
  }

  private int indexOf(int slot) {
    int found = Arrays.binarySearch(slots, slot);
    return found >= 0 ? found : ~found;
  }
}
