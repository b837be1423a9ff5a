package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.AccessTarget.CodeUnitAccessTarget;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Predicate;
import java.util.stream.BaseStream;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * A node takes its memory from {@code MemoryBudget} or {@code HeapPool} before it allocates. These
 * are the calls that go round both, with the classes that may make them and what bounds each.
 */
class AllocationsTest {
  private static final JavaClasses NODE =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("tessera.index", "tessera.store", "tessera.cluster", "tessera.server");

  @Test
  void memoryOffTheHeapComesFromTheBudget() {
    assertThat(
            callersOf(
                target ->
                    is(target, Arena.class, "of(Auto|Confined|Shared)|global")
                        || is(target, ByteBuffer.class, "allocateDirect")))
        .isSubsetOf(
            "MemoryBudget", // It counts what it hands out.
            "SlabArena", // The store counts each one.
            "HugePages", // Address space, whose parts their arenas count.
            "ListingCache", // The budget sets its limit.
            "Centroids", // SegmentResidency counts them.
            "Scratch", // A flush or an inline merge, each of a limited size.
            "MergedPostings", // One list, for the length of a call.
            "Headlines", // One piece, for the length of a call.
            "LiveSegment", // Only outside a store, as are the next two.
            "SegmentCache",
            "Vocabulary",
            "ChannelFile", // A fixed buffer for each thread, as are the rest.
            "Extent",
            "DirectReads",
            "LongSlice",
            "TcpInfo");
  }

  @Test
  void noStreamIsReadWholeWithoutALimit() {
    assertThat(
            callersOf(
                target ->
                    is(target, InputStream.class, "readAllBytes")
                        || is(target, HttpResponse.BodyHandlers.class, "ofByteArray|ofString")))
        .isSubsetOf(
            "Resources", // The node's own files.
            "LoopbackClient", // Its own answers to small requests of its own.
            "CatchUpRound"); // One piece of a round.
  }

  /** No limit on threads or on the heap allows for it. */
  @Test
  void nothingRunsOnTheCommonPool() {
    assertThat(
            callersOf(
                target ->
                    is(target, ForkJoinPool.class, "commonPool")
                        || is(target, BaseStream.class, "parallel")
                        || is(target, Iterable.class, "parallelStream")
                        || is(target, Arrays.class, "parallel.*")
                        || (is(target, CompletionStage.class, ".*Async|delayedExecutor")
                            && target.getRawParameterTypes().stream()
                                .noneMatch(type -> type.isEquivalentTo(Executor.class)))))
        .isSubsetOf("CheckedBytes"); // It fills memory that it has taken, before a node serves.
  }

  private static boolean is(CodeUnitAccessTarget target, Class<?> owner, String names) {
    return target.getName().matches(names) && target.getOwner().isAssignableTo(owner);
  }

  private static Set<String> callersOf(Predicate<CodeUnitAccessTarget> isRisky) {
    return NODE.stream()
        .filter(
            type ->
                Stream.concat(
                        type.getMethodCallsFromSelf().stream(),
                        type.getMethodReferencesFromSelf().stream())
                    .anyMatch(access -> isRisky.test(access.getTarget())))
        .map(AllocationsTest::outermostNameOf)
        .collect(Collectors.toSet());
  }

  private static String outermostNameOf(JavaClass type) {
    return type.getEnclosingClass()
        .map(AllocationsTest::outermostNameOf)
        .orElse(type.getSimpleName());
  }
}
