package tessera.store.write.queue;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Consumer;
import tessera.index.schema.Schema;
import tessera.store.context.StoreContext;
import tessera.store.env.Loop.Lane;
import tessera.store.manifest.LogTail;
import tessera.store.write.InternalErrors;
import tessera.store.write.WriteRequest;

/**
 * Reads again the batches that were parsed for a schema which the log has since left. They stay in
 * the queue meanwhile, so nothing passes them. They wait until the new schema is committed, so that
 * no batch is refused for a schema that then never comes.
 */
public final class BatchReparser {
  private final StoreContext context;
  private final LogTail tail;
  private final WriteQueue queue;
  private final PendingAnswers answers;
  private final Consumer<WriteRequest> admit;
  private final Runnable onGap;

  /** What is to take the place of each entry that has been read. */
  private final IdentityHashMap<WriteQueue.Entry, Runnable> results = new IdentityHashMap<>();

  private int running;

  public BatchReparser(
      StoreContext context,
      LogTail tail,
      WriteQueue queue,
      PendingAnswers answers,
      Consumer<WriteRequest> admit,
      Runnable onGap) {
    this.context = context;
    this.tail = tail;
    this.queue = queue;
    this.answers = answers;
    this.admit = admit;
    this.onGap = onGap;
  }

  /** Starts on all such batches in the queue, unless it has or must wait. */
  public void start() {
    Schema schema = tail.committed().schema();
    if (running > 0 || !schema.equals(tail.staged().schema())) {
      return;
    }
    for (WriteQueue.Outdated entry : queue.all(WriteQueue.Outdated.class)) {
      WriteRequest request = entry.request();
      running++;
      context
          .jobs()
          .run(
              Lane.PARSE,
              List.of(),
              () -> request.batch().under(schema),
              batch -> finish(entry, () -> admit.accept(new WriteRequest(batch, request.done()))),
              bug ->
                  finish(
                      entry, () -> answers.refuseInvalid(request, InternalErrors.refusalFor(bug))));
    }
  }

  private void finish(WriteQueue.Entry entry, Runnable result) {
    results.put(entry, result);
    if (--running == 0) {
      queue.drain(each -> results.getOrDefault(each, () -> queue.add(each)).run());
      results.clear();
      onGap.run();
    }
  }
}
