package tessera.index.segment;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.io.PrefetchBatch;
import tessera.index.terms.BlockTree;
import tessera.index.terms.Term;
import tessera.index.terms.TermDictionary;

/**
 * Finds about where the words with a start begin in each of several segments. As {@link TermFinder}
 * does, it takes each step in all of them at once, so that the cache misses overlap.
 */
public final class StartFinder {
  private static final SegmentCache.Key<BlockTree> TREE = new SegmentCache.Key<>();

  // The blocks under a leaf and the one after, and about how many cache lines they take.
  private static final int BLOCKS_PER_LEAF = (1 << BlockTree.LEAF_SHIFT) + 1;
  private static final int LINES_PER_LEAF = 6;

  private StartFinder() {}

  /**
   * For each segment, a block from which {@link WordIterator#gather} has a short way to go, or
   * none.
   */
  public static int[] blocksBefore(List<LiveSegment> segments, Term start) {
    long head = BlockTree.headOf(start.key(), start.key().length - 1);
    @Nullable BlockTree[] trees = new BlockTree[segments.size()];
    int[] blocks = new int[trees.length];
    int height = 0;
    for (int i = 0; i < trees.length; i++) {
      BlockTree tree = treeOf(segments.get(i).segment());
      trees[i] = tree;
      blocks[i] = tree == null ? WordIterator.NO_BLOCK : 0;
      height = Math.max(height, tree == null ? 0 : tree.height());
    }
    for (int level = height - 1; level >= 0; level--) {
      descend(trees, level, head, blocks);
    }
    prefetch(segments, blocks);
    return blocks;
  }

  private static @Nullable BlockTree treeOf(Segment segment) {
    return segment.bytes().isLasting() && segment.dictionary().blockCount() > 0
        ? segment.cache().get(TREE, () -> new BlockTree(segment.dictionary()))
        : null;
  }

  private static void descend(@Nullable BlockTree[] trees, int level, long head, int[] blocks) {
    long sum = 0;
    for (int i = 0; i < trees.length; i++) {
      BlockTree tree = trees[i];
      sum += tree != null && level < tree.height() ? tree.load(level, blocks[i]) : 0;
    }
    PrefetchBatch.keep(sum);
    for (int i = 0; i < trees.length; i++) {
      BlockTree tree = trees[i];
      if (tree != null && level < tree.height()) {
        blocks[i] = tree.descend(level, blocks[i], head);
      }
    }
  }

  private static void prefetch(List<LiveSegment> segments, int[] blocks) {
    int sum = 0;
    for (int i = 0; i < blocks.length; i++) {
      Segment segment = segments.get(i).segment();
      if (blocks[i] != WordIterator.NO_BLOCK) {
        sum += segment.bytes().byteAt(segment.dictionary().blockStartOffset(blocks[i]));
      }
    }
    for (int i = 0; i < blocks.length; i++) {
      sum +=
          blocks[i] == WordIterator.NO_BLOCK ? 0 : loadLeaf(segments.get(i).segment(), blocks[i]);
    }
    PrefetchBatch.keep(sum);
  }

  private static int loadLeaf(Segment segment, int block) {
    TermDictionary dictionary = segment.dictionary();
    long start = dictionary.blockOffset(block);
    long end = dictionary.blockOffset(Math.min(block + BLOCKS_PER_LEAF, dictionary.blockCount()));
    int sum = 0;
    for (int line = 0; line < LINES_PER_LEAF; line++) {
      sum += segment.bytes().byteAt(Math.min(end, start + (long) line * PrefetchBatch.LINE_BYTES));
    }
    return sum;
  }
}
