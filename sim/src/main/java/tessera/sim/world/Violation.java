package tessera.sim.world;

import org.jspecify.annotations.Nullable;

/**
 * The system broke a promise or an invariant. An error, so that no handler in the code under test
 * can swallow it.
 */
public final class Violation extends AssertionError {
  private static final long serialVersionUID = 1;

  @SuppressWarnings("AnnotateFormatMethod") // The annotation's library is not a dependency.
  public Violation(String format, @Nullable Object... arguments) {
    super(format.formatted(arguments));
  }

  public Violation(Throwable cause, String message) {
    super(message, cause);
  }
}
