package tessera.index.segment;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.io.Loads;
import tessera.index.terms.BlockTree;
import tessera.index.terms.Term;
import tessera.index.terms.TermDictionary;

/**
 * Finds about where the words with a start begin in each of several segments. As {@link TermFinder}
 * does, it takes each step in all of them at once, so that the cache misses overlap.
 */
public final class StartFinder {
  private static final Derived.Key<BlockTree> TREE = new Derived.Key<>();

  /** The blocks under a leaf, and the one after, are about this many cache lines. */
  private static final int LINES_PER_LEAF = 6;

  private StartFinder() {}

  /** For each segment, a block from which {@link Lexicon#gather} has a short way to go, or none. */
  public static int[] blocksBefore(List<LiveSegment> segments, Term start) {
    long head = BlockTree.headOf(start.key(), start.key().length - 1);
    @Nullable BlockTree[] trees = new BlockTree[segments.size()];
    int[] blocks = new int[trees.length];
    int height = 0;
    for (int i = 0; i < trees.length; i++) {
      BlockTree tree = treeOf(segments.get(i).segment());
      trees[i] = tree;
      blocks[i] = tree == null ? Lexicon.NO_BLOCK : 0;
      height = Math.max(height, tree == null ? 0 : tree.height());
    }
    for (int level = height - 1; level >= 0; level--) {
      descend(trees, level, head, blocks);
    }
    prefetch(segments, blocks);
    return blocks;
  }

  private static @Nullable BlockTree treeOf(Segment segment) {
    return segment.bytes().isLoaded() && segment.dictionary().blockCount() > 0
        ? segment.derived().get(TREE, () -> new BlockTree(segment.dictionary()))
        : null;
  }

  private static void descend(@Nullable BlockTree[] trees, int level, long head, int[] blocks) {
    long sum = 0;
    for (int i = 0; i < trees.length; i++) {
      BlockTree tree = trees[i];
      sum += tree != null && level < tree.height() ? tree.load(level, blocks[i]) : 0;
    }
    Loads.keep(sum);
    for (int i = 0; i < trees.length; i++) {
      BlockTree tree = trees[i];
      if (tree != null && level < tree.height()) {
        blocks[i] = tree.descend(level, blocks[i], head);
      }
    }
  }

  private static void prefetch(List<LiveSegment> segments, int[] blocks) {
    Loads loads = new Loads();
    for (int i = 0; i < blocks.length; i++) {
      Segment segment = segments.get(i).segment();
      if (blocks[i] != Lexicon.NO_BLOCK) {
        loads.add(segment.bytes(), segment.dictionary().blockStartOffset(blocks[i]));
      }
    }
    loads.fetch();
    for (int i = 0; i < blocks.length; i++) {
      Segment segment = segments.get(i).segment();
      TermDictionary dictionary = segment.dictionary();
      if (blocks[i] != Lexicon.NO_BLOCK) {
        int end = Math.min(blocks[i] + (1 << BlockTree.LEAF_SHIFT) + 1, dictionary.blockCount());
        long offset = dictionary.blockOffset(blocks[i]);
        loads.add(segment.bytes(), offset, dictionary.blockOffset(end), LINES_PER_LEAF);
      }
    }
    loads.fetch();
  }
}
