package tessera.fuzz;

import com.code_intelligence.jazzer.api.HookType;
import com.code_intelligence.jazzer.api.MethodHook;
import java.lang.invoke.MethodHandle;

/**
 * Makes every CRC32C that Tessera computes 0, in writers and readers alike. So a mutated input
 * still passes its checksums, and no target has to know where a format keeps them.
 */
public final class NoChecksums {
  private NoChecksums() {}

  @MethodHook(
      type = HookType.REPLACE,
      targetClassName = "java.util.zip.CRC32C",
      targetMethod = "getValue")
  public static long getValue(MethodHandle method, Object checksum, Object[] arguments, int id) {
    return 0;
  }
}
