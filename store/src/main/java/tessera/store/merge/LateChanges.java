package tessera.store.merge;

import java.util.BitSet;
import java.util.List;
import java.util.function.IntBinaryOperator;
import java.util.stream.IntStream;
import tessera.index.segment.LiveSegment;
import tessera.index.updates.PatchSet;
import tessera.store.part.MergeChanges;

/**
 * What reached a merge's inputs between two states, as changes to its output. It is taken out once,
 * in pieces.
 */
final class LateChanges {
  private static final int PIECE_DELETES = PatchSet.PIECE_BYTES / Integer.BYTES;

  private final List<LiveSegment> before;
  private final List<LiveSegment> now;
  private final IntBinaryOperator moved;
  private final BitSet patchedDocs = new BitSet();

  // The next delete and the next patch, each within an input.
  private int deletesInput;
  private int deletesTaken;
  private int patchesInput = -1;
  private int patchedDoc = -1;

  /** {@code moved} gives the output's position for an input and a position in it. */
  LateChanges(List<LiveSegment> before, List<LiveSegment> now, IntBinaryOperator moved) {
    this.before = before;
    this.now = now;
    this.moved = moved;
  }

  /** About the most that they take in any form. It is found without reading them. */
  static long sizeBytes(List<LiveSegment> before, List<LiveSegment> now) {
    long bytes = 0;
    for (int input = 0; input < now.size(); input++) {
      bytes += now.get(input).journalBytes() - before.get(input).journalBytes();
      bytes += (long) Integer.BYTES * (now.get(input).deleted() - before.get(input).deleted());
    }
    return bytes;
  }

  /** Empty at the end. */
  MergeChanges nextPiece() {
    return next(PIECE_DELETES, PatchSet.PIECE_BYTES);
  }

  /** For a caller that has looked at the size. */
  MergeChanges rest() {
    return next(Integer.MAX_VALUE, Integer.MAX_VALUE);
  }

  /** The positions that are left, in no order. */
  IntStream deletes() {
    return IntStream.generate(this::nextDelete).takeWhile(position -> position >= 0);
  }

  /**
   * Empty at the end. Only what is new is carried: a member that was folded in may be a field of a
   * second edition.
   */
  PatchSet nextPatches(int aboutBytes) {
    PatchSet.Builder patches = new PatchSet.Builder();
    while (patches.sizeBytes() < aboutBytes && findPatchedDoc()) {
      int doc = patchedDoc;
      LiveSegment live = now.get(patchesInput);
      if (live.isLive(doc)) {
        patches.add(
            moved.applyAsInt(patchesInput, doc),
            live.overlay(doc).since(before.get(patchesInput).overlay(doc)));
      }
    }
    return patches.build();
  }

  private MergeChanges next(int mostDeletes, int aboutPatchBytes) {
    IntStream.Builder deleted = IntStream.builder();
    for (int n = 0, position; n < mostDeletes && (position = nextDelete()) >= 0; n++) {
      deleted.add(position);
    }
    return new MergeChanges(deleted.build().sorted().toArray(), nextPatches(aboutPatchBytes));
  }

  /** Or -1. */
  private int nextDelete() {
    for (; deletesInput < now.size(); deletesInput++, deletesTaken = 0) {
      LiveSegment live = now.get(deletesInput);
      int n = before.get(deletesInput).deleted() + deletesTaken;
      if (n < live.deleted()) {
        deletesTaken++;
        return moved.applyAsInt(deletesInput, live.deletes().get(n));
      }
    }
    return -1;
  }

  /** In order, so that every node applies them with fewer cache misses. */
  private boolean findPatchedDoc() {
    patchedDoc = patchedDocs.nextSetBit(patchedDoc + 1);
    while (patchedDoc < 0) {
      patchedDocs.clear();
      if (patchesInput + 1 == now.size()) {
        return false;
      }
      LiveSegment live = now.get(++patchesInput);
      live.patches()
          .forEachDoc(before.get(patchesInput).patched(), live.patched(), patchedDocs::set);
      patchedDoc = patchedDocs.nextSetBit(0);
    }
    return true;
  }
}
