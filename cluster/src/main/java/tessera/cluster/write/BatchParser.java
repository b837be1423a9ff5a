package tessera.cluster.write;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tessera.store.env.Loop;
import tessera.store.write.Batch;

/**
 * Has batches parsed off the loop. Waking a worker, and then the loop, costs more than parsing one
 * listing does, so the short batches that arrive during one job share the next.
 */
final class BatchParser {
  private static final int FULL_JOB_BYTES = 8 << 10;

  private final Loop loop;
  private List<Supplier<Runnable>> gathered = new ArrayList<>();
  private long gatheredBytes;

  /** Only such a job is waited for, since it is sure to end soon. */
  private boolean shortJobRuns;

  BatchParser(Loop loop) {
    this.loop = loop;
  }

  /** One of the callbacks runs on the loop. */
  void add(int bodyBytes, Supplier<Batch> parse, Consumer<Batch> done, Consumer<Exception> failed) {
    Supplier<Runnable> task =
        () -> {
          try {
            Batch batch = parse.get();
            return () -> done.accept(batch);
          } catch (RuntimeException failure) {
            return () -> failed.accept(failure);
          }
        };
    if (bodyBytes >= FULL_JOB_BYTES) {
      run(List.of(task), () -> {});
      return;
    }
    gathered.add(task);
    gatheredBytes += bodyBytes;
    if (!shortJobRuns) {
      runShortJob();
    } else if (gatheredBytes >= FULL_JOB_BYTES) {
      run(takeGathered(), () -> {});
    }
  }

  private void runShortJob() {
    shortJobRuns = !gathered.isEmpty();
    if (shortJobRuns) {
      run(takeGathered(), this::runShortJob);
    }
  }

  private List<Supplier<Runnable>> takeGathered() {
    List<Supplier<Runnable>> taken = gathered;
    gathered = new ArrayList<>();
    gatheredBytes = 0;
    return taken;
  }

  private void run(List<Supplier<Runnable>> tasks, Runnable then) {
    loop.offload(
        Loop.Lane.PARSE,
        () -> tasks.stream().map(Supplier::get).toList(),
        callbacks -> {
          then.run();
          callbacks.forEach(Runnable::run);
        },
        impossible -> {
          throw new IllegalStateException("a task let an exception through", impossible);
        });
  }
}
