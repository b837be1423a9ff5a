package tessera.store.round;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.store.config.Config;
import tessera.store.id.Epoch;

/**
 * The primary's decision, which every partition publishes once the primary has committed it.
 *
 * @param number from 1, with no gaps. It is apart from the seqs, since a round may take none.
 * @param attempt the one that was decided. Its epoch is that of the round's seqs.
 * @param firstSeq the one after those of the rounds before
 * @param lastSeq {@code firstSeq - 1} if it takes none. It counts any that the configuration takes.
 * @param prepared the partitions that apply their {@code PREPARE} of that attempt. Others drop any
 *     that they have.
 * @param config the configuration from the end of this round on, if it sets one
 * @param keys from log format 6, while the primary keeps it for the partitions. A record has them
 *     as a part instead.
 */
public record Round(
    long number,
    Attempt attempt,
    long firstSeq,
    long lastSeq,
    long servedMillis,
    List<Integer> prepared,
    @Nullable Config config,
    @Nullable RoundKeys keys,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable RoundMark mark) {
  public Round(
      long number,
      Attempt attempt,
      long firstSeq,
      long lastSeq,
      long servedMillis,
      List<Integer> prepared,
      @Nullable Config config) {
    this(number, attempt, firstSeq, lastSeq, servedMillis, prepared, config, null, null);
  }

  /** That of its tokens: as a rule, of the primary that logged it, whichever delivers it. */
  public Epoch epoch() {
    return mark == null ? attempt.epoch() : mark.tokenEpoch();
  }

  /** See {@link RoundMark#isCopy}. */
  public boolean isCopy() {
    return mark != null && mark.isCopy();
  }

  public Round withMark(@Nullable RoundMark other) {
    return new Round(
        number, attempt, firstSeq, lastSeq, servedMillis, prepared, config, keys, other);
  }

  public Round withoutConfig() {
    return new Round(number, attempt, firstSeq, lastSeq, servedMillis, prepared, null, null, mark);
  }

  public Round withKeys(@Nullable RoundKeys other) {
    return new Round(
        number, attempt, firstSeq, lastSeq, servedMillis, prepared, config, other, mark);
  }

  public int keysBytes() {
    return keys == null ? 0 : keys.run().length;
  }
}
