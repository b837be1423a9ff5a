package tessera.store.changes;

import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.PriorityQueue;

/** The ids of some runs in order, each once and with its newest seq. */
final class MergedIds {
  private final PriorityQueue<IdRunCursor> cursors;
  private final BytesRefBuilder id = new BytesRefBuilder();
  private long seq;

  /** Starts after an id. The empty one is before all. */
  MergedIds(List<IdRun> runs, BytesRef after) {
    cursors =
        new PriorityQueue<>(runs.size()) {
          @Override
          protected boolean lessThan(IdRunCursor a, IdRunCursor b) {
            return a.id().compareTo(b.id()) < 0;
          }
        };
    for (IdRun run : runs) {
      var cursor = new IdRunCursor(run);
      if (cursor.seekAfter(after)) {
        cursors.add(cursor);
      }
    }
  }

  boolean hasNext() {
    return cursors.size() > 0;
  }

  boolean next() {
    if (!hasNext()) {
      return false;
    }
    id.copyBytes(cursors.top().id());
    seq = 0;
    do {
      seq = Math.max(seq, cursors.top().seq());
      if (cursors.top().next()) {
        cursors.updateTop();
      } else {
        cursors.pop();
      }
    } while (hasNext() && cursors.top().id().bytesEquals(id()));
    return true;
  }

  BytesRef id() {
    return id.get();
  }

  long seq() {
    return seq;
  }

  /** No less than what it takes of the heap. */
  long heldBytes() {
    return 2L * IdRunWriter.BLOCK_BYTES * cursors.size();
  }
}
