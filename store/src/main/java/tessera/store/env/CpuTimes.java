package tessera.store.env;

import java.util.OptionalLong;

/**
 * The CPU time that a process has had, which tells work that takes long from work that waits.
 *
 * @param perCoreNanos that of all its threads, divided by the cores that it may use
 * @param flushNanos that of the threads which are now building a flush, if any are
 */
public record CpuTimes(long perCoreNanos, long loopNanos, OptionalLong flushNanos) {
  public static final CpuTimes UNKNOWN = new CpuTimes(0, 0, OptionalLong.empty());
}
