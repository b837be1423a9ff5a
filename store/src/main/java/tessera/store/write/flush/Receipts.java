package tessera.store.write.flush;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import tessera.store.keys.IdempotencyKey;
import tessera.store.keys.ListPolicy;
import tessera.store.keys.Receipt;
import tessera.store.manifest.Manifest;
import tessera.store.round.Verdict.Accepted;
import tessera.store.round.Verdict.LineId;
import tessera.store.write.Batch;

/** Finds a batch's first answer, or puts one together from what each of its partitions found. */
public final class Receipts {
  private record Try(IdempotencyKey key, long digest) {}

  private Receipts() {}

  /** What is logged under the keys of these batches. See {@link ListPolicy#forRepeatOf}. */
  public static Map<IdempotencyKey, Receipt> lookUp(List<Batch> batches, Manifest base) {
    List<IdempotencyKey> keys = new ArrayList<>();
    Set<Try> tries = new HashSet<>();
    for (Batch batch : batches) {
      if (batch.key != null) {
        keys.add(batch.key);
        tries.add(new Try(batch.key, batch.digest));
      }
    }
    return base.receipts(keys, (key, digest, _) -> tries.contains(new Try(key, digest)));
  }

  public static Receipt of(Batch batch, long seq, List<Accepted> shares) {
    List<List<Integer>> spared =
        shares.stream().map(Accepted::spared).filter(Objects::nonNull).toList();
    return new Receipt(
            batch.digest,
            seq,
            ids(shares, Accepted::missing),
            shares.stream().anyMatch(Accepted::hasVersions) ? ids(shares, Accepted::stale) : null,
            batch.isBulk() ? sums(shares.stream().map(Accepted::matched).toList()) : null)
        .sparing(spared.isEmpty() ? null : sums(spared))
        .rejecting(batch.rejected);
  }

  private static List<String> ids(List<Accepted> shares, Function<Accepted, List<LineId>> listed) {
    return shares.stream()
        .flatMap(share -> listed.apply(share).stream())
        .sorted(Comparator.comparingInt(LineId::line))
        .map(LineId::id)
        .toList();
  }

  private static List<Integer> sums(List<List<Integer>> shares) {
    return IntStream.range(0, shares.getFirst().size())
        .mapToObj(line -> shares.stream().mapToInt(share -> share.get(line)).sum())
        .toList();
  }
}
