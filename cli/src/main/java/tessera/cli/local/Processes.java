package tessera.cli.local;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Finds and stops servers by what they are running. */
final class Processes {
  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final Duration EXIT_PATIENCE = Duration.ofMillis(500);
  private static final Duration POLL = Duration.ofMillis(20);

  private Processes() {}

  /** The servers whose data is directly under the directory, by their data directory. */
  static Map<Path, ProcessHandle> under(Path directory) {
    Map<Path, ProcessHandle> found = new HashMap<>();
    ProcessHandle.allProcesses()
        .forEach(
            process ->
                dataOf(process)
                    .filter(data -> directory.equals(data.getParent()))
                    .ifPresent(data -> found.put(data, process)));
    return found;
  }

  private static Optional<Path> dataOf(ProcessHandle process) {
    List<String> arguments = argumentsOf(process);
    int main = arguments.indexOf(JavaCommand.MAIN_CLASS);
    int data = arguments.indexOf("--data") + 1;
    return main >= 0 && data > main && data < arguments.size()
        ? Optional.of(Path.of(arguments.get(data)))
        : Optional.empty();
  }

  private static List<String> argumentsOf(ProcessHandle process) {
    return process.info().arguments().map(List::of).orElse(List.of());
  }

  /**
   * A process that has ended counts as alive until its parent collects it, but has no arguments.
   */
  static boolean isRunning(ProcessHandle process) {
    return process.isAlive() && !argumentsOf(process).isEmpty();
  }

  /**
   * Asks, then insists. A handle knows when its process started, so it never signals another that
   * has been given the same pid.
   */
  static void stop(Collection<ProcessHandle> processes) {
    BooleanSupplier stopped = () -> processes.stream().noneMatch(Processes::isRunning);
    processes.forEach(ProcessHandle::destroy);
    if (!await(stopped, PATIENCE)) {
      processes.forEach(ProcessHandle::destroyForcibly);
      if (!await(stopped, PATIENCE)) {
        throw new IllegalStateException(
            "cannot stop the processes "
                + processes.stream().filter(Processes::isRunning).toList());
      }
    }
    // The arguments go a moment before the ports and locks do.
    await(() -> processes.stream().noneMatch(ProcessHandle::isAlive), EXIT_PATIENCE);
  }

  /** Ignores interrupts: it is usually an interrupt that is being cleaned up after. */
  private static boolean await(BooleanSupplier condition, Duration patience) {
    long deadlineNanos = System.nanoTime() + patience.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      Thread.interrupted();
      LockSupport.parkNanos(POLL.toNanos());
    }
    return true;
  }
}
