package tessera.store.write;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.Refusal;
import tessera.store.Token;

/** How one try of a batch ended. */
public sealed interface WriteOutcome {
  /**
   * The batch is committed, by this try or an earlier one with its key.
   *
   * @param stale null unless an operation had a version
   */
  record Saved(Token token, List<String> missing, @Nullable List<String> stale)
      implements WriteOutcome {
    public Saved(Token token, List<String> missing) {
      this(token, missing, null);
    }
  }

  record Refused(Refusal.Code code, String detail) implements WriteOutcome {}
}
