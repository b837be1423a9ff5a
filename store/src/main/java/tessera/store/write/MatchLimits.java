package tessera.store.write;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.index.Refusal;

/**
 * The {@code at_most} of a batch's lines with filters. Only the node that orders writes can judge
 * them, since they count the listings of all partitions.
 */
public record MatchLimits(List<Limit> byFilter) {
  static final MatchLimits NONE = new MatchLimits(List.of());

  record Limit(int line, @Nullable Long atMost) {}

  static MatchLimits of(List<Batch.Line> lines) {
    List<Limit> all =
        lines.stream()
            .<Limit>mapMulti(
                (line, limits) -> {
                  if (line.rule() != null && line.where() != null) {
                    limits.accept(new Limit(line.operation().line(), line.rule().atMost()));
                  }
                })
            .toList();
    return all.stream().allMatch(limit -> limit.atMost == null) ? NONE : new MatchLimits(all);
  }

  /** Takes the {@code matched} of the batch's answer. */
  public Optional<Refusal> objectionTo(@Nullable List<Integer> matched) {
    for (int i = 0; matched != null && i < byFilter.size(); i++) {
      Limit limit = byFilter.get(i);
      if (limit.atMost != null && matched.get(i) > limit.atMost) {
        return Optional.of(
            Refusal.Code.PRECONDITION_FAILED.because(
                "line %d: selects %d listings, and \"at_most\" is %d"
                    .formatted(limit.line, matched.get(i), limit.atMost)));
      }
    }
    return Optional.empty();
  }
}
