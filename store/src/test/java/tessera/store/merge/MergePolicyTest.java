package tessera.store.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.store.id.Epoch;
import tessera.store.merge.MergePolicy.Candidate;
import tessera.store.part.PartId;

class MergePolicyTest {
  private final MergePolicy policy = new MergePolicy(4, 100, 1_000_000);
  private long made;

  @Test
  void aSteadyStreamLeavesFewPartsAndIsRewrittenAboutOnceATier() {
    SplittableRandom random = new SplittableRandom(1);
    List<Candidate> parts = new ArrayList<>();
    long flushedBytes = 0;
    long mergedBytes = 0;
    for (int flush = 0; flush < 4000; flush++) {
      parts.add(part(100 + random.nextInt(50)));
      flushedBytes += parts.getLast().sizeBytes();
      for (List<Candidate> inputs : policy.choose(parts)) {
        parts.removeAll(inputs);
        parts.add(part(bytes(inputs)));
        mergedBytes += bytes(inputs);
      }
      assertThat(parts).hasSizeLessThanOrEqualTo(4 * 6);
    }
    assertThat(mergedBytes).isBetween(4 * flushedBytes, 6 * flushedBytes);
  }

  @Test
  void segmentsForSearchesAreMergedWideWhenSmallAndNarrowWhenLarge() {
    MergePolicy narrowing = new MergePolicy(8, 16 << 10, 6L << 30).forSearches(1);

    assertThat(narrowing.choose(parts(7, 200 << 10))).isEmpty();
    assertThat(narrowing.choose(parts(8, 200 << 10))).hasSize(1);
    assertThat(narrowing.choose(parts(3, 4 << 20))).isEmpty();
    assertThat(narrowing.choose(parts(4, 4 << 20))).hasSize(1);
    assertThat(narrowing.choose(parts(2, 1 << 30))).isEmpty();
    assertThat(narrowing.choose(parts(3, 1 << 30))).hasSize(1);
  }

  @Test
  void onlyALargeIndexMergesPartsOfFourGibibytes() {
    List<Candidate> parts = parts(3, 4L << 30);

    assertThat(forIndexOf(20L << 30).choose(parts)).isEmpty();
    assertThat(forIndexOf(60L << 30).choose(parts)).containsExactly(parts);
    assertThat(forIndexOf(600L << 30).choose(parts(3, 7L << 30))).isEmpty();
  }

  private static MergePolicy forIndexOf(long sizeBytes) {
    return new MergePolicy(8, 16 << 10, MergePolicy.mostInputBytesOf(sizeBytes)).forSearches(1);
  }

  @Test
  void aHeavyStreamIsMergedWiderAndKeepsMoreOfItsDeletesUntilItEases() {
    MergePolicy base = new MergePolicy(8, 16 << 10, 6L << 30);
    List<Candidate> large = parts(5, 100 << 20);
    List<Candidate> wasteful = List.of(part(100 << 20, 75 << 20, false));
    FlushLoad flushLoad = new FlushLoad(1);
    double heavy = 1;
    for (long second = 1; second <= 60; second++) {
      heavy = flushLoad.of(second * (48 << 20), false, second * 1_000_000_000);
    }
    double eased = flushLoad.of(60L * (48 << 20), false, 90_000_000_000L);

    assertThat(base.forSearches(heavy).choose(large)).isEmpty();
    assertThat(base.forSearches(heavy).choose(wasteful)).isEmpty();
    assertThat(base.forSearches(eased).choose(large)).containsExactly(large);
    assertThat(base.forSearches(eased).choose(wasteful)).containsExactly(wasteful);
  }

  @Test
  void aMergeWhoseOutputWouldBeDueAtOnceJoinsTheLargerOneButFarSmallerPartsStayOut() {
    List<Candidate> parts = new ArrayList<>(parts(3, 40_000));
    parts.addAll(parts(4, 10_000));
    List<Candidate> near = List.copyOf(parts);
    parts.add(part(1_000));

    assertThat(policy.choose(parts)).containsExactly(near);
  }

  @Test
  void aTinyFlushAmongLargeOnesGoesWithTheNextQuickMerge() {
    List<Candidate> parts = new ArrayList<>(parts(8, 300 << 10));
    parts.addAll(parts(2, 20 << 10));

    assertThat(new MergePolicy(8, 16 << 10, 6L << 30).choose(parts)).containsExactly(parts);
  }

  @Test
  void aPartitionsShareOfTheStreamIsMergedNarrower() {
    MergePolicy base = new MergePolicy(8, 16 << 10, 6L << 30).forSearches(1);
    FlushLoad flushLoad = new FlushLoad(16);
    for (long second = 1; second <= 60; second++) {
      flushLoad.of(second << 20, false, second * 1_000_000_000);
    }
    double share = flushLoad.own(60_000_000_000L);

    assertThat(base.forStream(share, 4).choose(parts(4, 20 << 10))).hasSize(1);
    assertThat(base.forStream(16 * share, 4).choose(parts(7, 20 << 10))).isEmpty();
  }

  @Test
  void partsThatNoMergeIsDueForAreNoDebt() {
    SplittableRandom random = new SplittableRandom(3);
    List<Candidate> parts = new ArrayList<>();
    for (int flush = 0; flush < 2000; flush++) {
      parts.add(part((long) Math.pow(10, random.nextDouble(1, 5))));
      for (var due = policy.choose(parts); !due.isEmpty(); due = policy.choose(parts)) {
        due.forEach(parts::removeAll);
        due.forEach(inputs -> parts.add(part(bytes(inputs))));
      }
      assertThat(policy.debt(parts)).isZero();
    }
  }

  @Test
  void aPartThatShedsItsDeletesTakesAlongThoseNearItsSize() {
    Candidate wasteful = part(100_000, 60_000, false);
    Candidate near = part(20_000);

    assertThat(policy.choose(List.of(part(1_000), near, wasteful)))
        .containsExactly(List.of(wasteful, near));
  }

  @Test
  void noMergeRetiresTooMuchOrTakesABusyOrChosenPart() {
    SplittableRandom random = new SplittableRandom(2);
    for (int round = 0; round < 1000; round++) {
      List<Candidate> parts =
          Stream.generate(() -> 2 + (long) Math.pow(10, random.nextDouble(6.3)))
              .map(size -> part(size, random.nextLong(1, size), random.nextInt(5) == 0))
              .limit(60)
              .toList();
      long roomBytes = (long) Math.pow(10, random.nextDouble(3, 9));
      List<List<Candidate>> merges = policy.withRoom(roomBytes).choose(parts);

      assertThat(merges).allMatch(inputs -> !inputs.isEmpty() && liveBytes(inputs) <= roomBytes);
      assertThat(merges)
          .filteredOn(inputs -> inputs.size() > 1)
          .allMatch(inputs -> bytes(inputs) <= 1_000_000 && liveBytes(inputs) <= roomBytes / 2);
      assertThat(merges.stream().flatMap(List::stream))
          .doesNotHaveDuplicates()
          .noneMatch(Candidate::busy);
    }
  }

  @Test
  void aBulkLoadWaitsForTheWidestMergeAndCountsItsDebtFromThere() {
    MergePolicy bulk = policy.forBulkLoad();
    List<Candidate> parts = Stream.generate(() -> part(150)).limit(17).toList();

    assertThat(bulk.choose(parts.subList(0, 15))).isEmpty();
    assertThat(bulk.choose(parts)).containsExactly(parts.subList(0, 16));
    assertThat(bulk.debt(parts)).isEqualTo(1);
  }

  @Test
  void aBulkLoadMergesLargePartsAtTheUsualWidth() {
    MergePolicy bulk = new MergePolicy(8, 16 << 10, 6L << 30).forBulkLoad();

    assertThat(bulk.choose(parts(7, 100 << 20))).isEmpty();
    assertThat(bulk.choose(parts(8, 100 << 20))).hasSize(1);
  }

  @Test
  void deletesAreShedOnlyWhenTheyWeighOnTheWholeIndex() {
    Candidate wasteful = part(10_000, 4_000, false);

    assertThat(policy.choose(List.of(wasteful, part(500_000)))).isEmpty();
    assertThat(policy.choose(List.of(wasteful, part(5_000)))).containsExactly(List.of(wasteful));
  }

  @Test
  void aPartOfAnySizeShedsItsDeletes() {
    Candidate huge = part(50_000_000, 20_000_000, false);

    assertThat(policy.choose(List.of(huge))).containsExactly(List.of(huge));
  }

  @Test
  void aShortDiskFirstLosesItsOldLogFilesAndThenTheMostDeletesThatItHasRoomFor() {
    Candidate stranded = part(100);
    Candidate wasteful = part(10_000, 9_000, false);
    List<Candidate> parts =
        List.of(part(90_000, 30_000, false), part(10_000, 9_500, false), wasteful, stranded);
    MergePolicy cramped = policy.withRoom(20_000);

    assertThat(cramped.freeRoom(parts, stranded::equals)).contains(List.of(stranded));
    assertThat(cramped.freeRoom(parts, _ -> false)).contains(List.of(wasteful));
    assertThat(cramped.freeRoom(List.of(part(10_000, 9_900, false)), _ -> false)).isEmpty();
  }

  @Test
  void aTierThatIsBehindIsMergedWider() {
    List<Candidate> parts = Stream.generate(() -> part(600)).limit(22).toList();

    assertThat(policy.choose(parts)).extracting(List::size).containsExactly(6, 16);
  }

  @Test
  void partsTooLargeToMergeAreNoDebt() {
    assertThat(policy.debt(Stream.generate(() -> part(600_000)).limit(50).toList())).isZero();
    assertThat(policy.debt(Stream.generate(() -> part(600)).limit(50).toList())).isEqualTo(46);
  }

  private List<Candidate> parts(int count, long sizeBytes) {
    return Stream.generate(() -> part(sizeBytes)).limit(count).toList();
  }

  private Candidate part(long sizeBytes) {
    return part(sizeBytes, sizeBytes, false);
  }

  private Candidate part(long sizeBytes, long liveBytes, boolean busy) {
    PartId id = new PartId(PartId.Kind.SEGMENT, new Epoch(1), ++made);
    return new Candidate(id, sizeBytes, liveBytes, liveBytes, 0, busy);
  }

  private static long liveBytes(List<Candidate> parts) {
    return parts.stream().mapToLong(Candidate::liveBytes).sum();
  }

  private static long bytes(List<Candidate> parts) {
    return parts.stream().mapToLong(Candidate::sizeBytes).sum();
  }
}
