package tessera.store.write;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tessera.index.Refusal;
import tessera.index.listing.RejectedLine;
import tessera.store.id.SourceOffsets;
import tessera.store.id.Token;
import tessera.store.keys.Receipt;

/** How one try of a batch ended. */
public sealed interface WriteOutcome {
  /**
   * The batch is committed, by this try or an earlier one with its key. A dry run would have been.
   *
   * @param stale null unless an operation had a version
   * @param matched how many listings each line with a filter selected; null unless there is one
   * @param spared how many near matches each of those spared; null unless one has words
   * @param rejected null unless invalid lines were to be skipped
   */
  record Saved(
      Token token,
      List<String> missing,
      @Nullable List<String> stale,
      @Nullable List<Integer> matched,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Integer> spared,
      @Nullable List<RejectedLine> rejected)
      implements WriteOutcome {
    public Saved(
        Token token,
        List<String> missing,
        @Nullable List<String> stale,
        @Nullable List<Integer> matched) {
      this(token, missing, stale, matched, null, null);
    }

    public static Saved of(Token token, Receipt receipt) {
      return new Saved(
          token,
          receipt.missing(),
          receipt.stale(),
          receipt.matched(),
          receipt.spared(),
          receipt.rejected());
    }

    public Saved(Token token, List<String> missing) {
      this(token, missing, null, null);
    }
  }

  /** The offsets that a request has named, as they are now committed. */
  record Raised(SourceOffsets offsets) implements WriteOutcome {}

  /**
   * This try was not applied.
   *
   * @param remembered true if this is committed as the answer under its key, so that no other try
   *     was or will be either; else null
   * @param keysKeptMillis if a recovery has lately given up keys, the served time since. An earlier
   *     try than that may have been applied.
   */
  record Refused(
      Refusal.Code code, String detail, @Nullable Boolean remembered, @Nullable Long keysKeptMillis)
      implements WriteOutcome {
    public Refused(Refusal.Code code, String detail, @Nullable Boolean remembered) {
      this(code, detail, remembered, null);
    }

    public Refused(Refusal.Code code, String detail) {
      this(code, detail, null);
    }

    /** With that time, if it is remembered and has none. */
    public Refused withKeysKept(OptionalLong millis) {
      if (remembered == null || keysKeptMillis != null || millis.isEmpty()) {
        return this;
      }
      return new Refused(code, detail, remembered, millis.getAsLong());
    }
  }
}
