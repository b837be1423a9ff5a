package tessera.store.write;

import java.util.List;
import tessera.index.Refusal;
import tessera.store.Token;

/** How one try of a batch ended. */
public sealed interface WriteOutcome {
  /** The batch is committed, by this try or an earlier one with its key. */
  record Saved(Token token, List<String> missing) implements WriteOutcome {}

  record Refused(Refusal.Code code, String detail) implements WriteOutcome {}
}
