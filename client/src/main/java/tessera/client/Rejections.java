package tessera.client;

import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Who is yet to hear of a writer's invalid operations: the thread that added one, the next that
 * flushes, and the one that closes if it has heard of none. Guarded by its writer's lock.
 */
final class Rejections {
  private final Map<Thread, RefusedException> byAuthor = new WeakHashMap<>();
  private final Set<Thread> told = Collections.newSetFromMap(new WeakHashMap<>());
  private @Nullable RefusedException untold;
  private @Nullable RefusedException first;

  void add(Thread author, RefusedException refusal) {
    byAuthor.putIfAbsent(author, refusal);
    untold = untold == null ? refusal : untold;
    first = first == null ? refusal : first;
  }

  void throwToThisThread(boolean isClosing) {
    Thread thread = Thread.currentThread();
    RefusedException own = byAuthor.remove(thread);
    RefusedException due = own != null ? own : untold;
    untold = null;
    if (due == null && isClosing && !told.contains(thread)) {
      due = first;
    }
    if (due != null) {
      told.add(thread);
      throw due;
    }
  }
}
