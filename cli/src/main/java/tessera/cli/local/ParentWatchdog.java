package tessera.cli.local;

import java.util.concurrent.CompletableFuture;

/** Ties a temporary cluster's servers to the process that started them, even if that is killed. */
public final class ParentWatchdog {
  private static final String PROPERTY = "tessera.owner";

  private ParentWatchdog() {}

  /** The JVM option that makes this process a server's owner. */
  static String option() {
    return "-D" + PROPERTY + "=" + ProcessHandle.current().pid();
  }

  /** Runs the action when this process's owner ends, if it has one. */
  public static void whenGone(Runnable action) {
    Long owner = Long.getLong(PROPERTY);
    if (owner != null) {
      var _ =
          ProcessHandle.of(owner)
              .<CompletableFuture<?>>map(ProcessHandle::onExit)
              .orElse(CompletableFuture.completedFuture(owner))
              .thenRun(action);
    }
  }
}
