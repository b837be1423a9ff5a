package tessera.store.round;

import java.util.Arrays;

/**
 * A round's run of idempotency keys, on its way to the partitions.
 *
 * @param run as {@link tessera.store.keys.KeyRunWriter} wrote it. Nobody changes it.
 */
public record RoundKeys(byte[] run) {
  @Override
  public boolean equals(Object other) {
    return other instanceof RoundKeys(byte[] its) && Arrays.equals(run, its);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(run);
  }

  @Override
  public String toString() {
    return run.length + " bytes";
  }
}
