package tessera.store.write;

import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import tessera.store.keys.Receipt;
import tessera.store.round.Verdict.Accepted;
import tessera.store.round.Verdict.LineId;

/** Puts a batch's answer together from what each of its partitions found. */
final class Receipts {
  private Receipts() {}

  static Receipt of(Batch batch, long seq, List<Accepted> shares) {
    return new Receipt(
            batch.digest,
            seq,
            ids(shares, Accepted::missing),
            shares.stream().anyMatch(Accepted::hasVersions) ? ids(shares, Accepted::stale) : null,
            batch.isBulk() ? matched(shares) : null)
        .rejecting(batch.rejected);
  }

  private static List<String> ids(List<Accepted> shares, Function<Accepted, List<LineId>> listed) {
    return shares.stream()
        .flatMap(share -> listed.apply(share).stream())
        .sorted(Comparator.comparingInt(LineId::line))
        .map(LineId::id)
        .toList();
  }

  private static List<Integer> matched(List<Accepted> shares) {
    return IntStream.range(0, shares.getFirst().matched().size())
        .mapToObj(line -> shares.stream().mapToInt(share -> share.matched().get(line)).sum())
        .toList();
  }
}
