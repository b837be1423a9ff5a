package tessera.server.vector;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static tessera.cluster.api.ReadConsistency.NEWEST;
import static tessera.index.Refusal.Code.INVALID_REQUEST;
import static tessera.index.Refusal.Code.OVERLOADED;
import static tessera.index.Refusal.Code.UNAVAILABLE;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.api.NodeStatus;
import tessera.cluster.api.ReadConsistency;
import tessera.cluster.api.Role;
import tessera.cluster.api.Service;
import tessera.index.Json;
import tessera.index.Refusal;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tessera.index.vector.Codebook;
import tessera.index.vector.KMeans;
import tessera.store.config.ConfigChange;
import tessera.store.read.Snapshot;
import tessera.store.write.WriteOutcome;

/**
 * While its node is the primary, trains a codebook for each vector field that has outgrown its own,
 * or whose recall has fallen. What is due follows from the snapshot, so a new primary goes on.
 */
public final class CodebookKeeper implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CodebookKeeper.class);
  private static final long LEAST_PAUSE_NANOS = Duration.ofSeconds(3).toNanos();
  private static final long FIRST_RETRY_NANOS = Duration.ofSeconds(30).toNanos();
  private static final long LONGEST_RETRY_NANOS = Duration.ofHours(4).toNanos();

  // A pause is so many times as long as the work before it. Counting never ends, and measuring
  // does.
  private static final int PAUSE_PER_COUNTING = 50;
  private static final int PAUSE_PER_MEASURING = 3;

  /** A field is being loaded while it grows by one part in so many between two looks. */
  private static final int LOADING_PART = 100;

  /** A node's snapshots never go back, so the reads of the vectors that follow are as fresh. */
  private static final ReadConsistency FRESH =
      new ReadConsistency(
          List.of(), OptionalLong.empty(), /* fresh= */ true, Duration.ofSeconds(5));

  /** Makes the client, once there is something to read. */
  public interface Opener {
    VectorReads.Client open() throws IOException;
  }

  /** What is known of a field under one codebook. */
  private static final class Watch {
    final @Nullable Codebook codebook;
    final RecallMeter meter = new RecallMeter(Duration.ofHours(1));
    long vectors;
    long retryNanos = FIRST_RETRY_NANOS;
    long notBeforeNanos = System.nanoTime();

    Watch(@Nullable Codebook codebook) {
      this.codebook = codebook;
    }
  }

  private final Service service;
  private final Opener opener;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("codebooks").daemon().factory());
  private final AtomicBoolean isAsked = new AtomicBoolean();
  private final Map<String, Double> recalls = new ConcurrentHashMap<>();
  private final Map<Field, Watch> watches = new HashMap<>();
  private VectorReads.@Nullable Client client;
  private long pauseNanos;

  public CodebookKeeper(Service service, Opener opener) {
    this.service = service;
    this.opener = opener;
  }

  public void start() {
    var _ = thread.schedule(this::lookAndGoOn, LEAST_PAUSE_NANOS, NANOSECONDS);
  }

  /** By field, as last measured. Any thread. */
  public Map<String, Double> recalls() {
    return Map.copyOf(recalls);
  }

  /** Trains a field's codebook on all acknowledged writes, and gives the outcome of logging it. */
  public CompletableFuture<WriteOutcome> trainNow(String name) {
    if (isAsked.getAndSet(true)) {
      throw OVERLOADED.because("this node is training a codebook already");
    }
    return CompletableFuture.supplyAsync(() -> trainAsked(name), thread)
        .whenComplete((_, _) -> isAsked.set(false));
  }

  @Override
  public synchronized void close() {
    var _ = thread.shutdownNow();
    if (client != null) {
      client.close();
    }
  }

  private WriteOutcome trainAsked(String name) {
    try {
      Schema schema = read(FRESH, snapshot -> snapshot.index().schema());
      Field field =
          schema.vectorFields().stream()
              .filter(each -> each.name().equals(name))
              .findFirst()
              .orElseThrow(
                  () -> INVALID_REQUEST.because(Json.excerpt(name) + " is not a vector field"));
      VectorReads reads = new VectorReads(client(), field);
      return train(new TrainingPlan(schema, field, reads.count()), reads);
    } catch (IOException | ExecutionException | InterruptedException failure) {
      throw failure.getCause() instanceof Refusal refusal
          ? refusal
          : UNAVAILABLE.because("the vectors could not be read: " + failure.getMessage());
    }
  }

  private void lookAndGoOn() {
    pauseNanos = 0;
    try {
      look();
    } catch (InterruptedException closed) {
      return;
    } catch (IOException | ExecutionException | Refusal passing) {
      LOG.debug("The vector fields cannot be looked at for now", passing);
    } catch (RuntimeException failure) {
      LOG.warn("Looking after the codebooks failed, and will be tried again", failure);
    }
    var _ =
        thread.schedule(this::lookAndGoOn, Math.max(LEAST_PAUSE_NANOS, pauseNanos), NANOSECONDS);
  }

  private void look() throws IOException, ExecutionException, InterruptedException {
    if (!service.isServing()) {
      return;
    }
    boolean isChanging = read(NEWEST, snapshot -> snapshot.config().nextSchema() != null);
    Schema schema = read(NEWEST, snapshot -> snapshot.index().schema());
    if (schema.vectorFields().isEmpty() || !isPrimary()) {
      watches.clear();
      recalls.clear();
    } else if (!isChanging) {
      for (Field field : schema.vectorFields()) {
        look(schema, new VectorReads(client(), field));
      }
    }
  }

  private void look(Schema schema, VectorReads reads) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    Field field = reads.field();
    Watch watch = watchOf(field, schema.codebook(field));
    TrainingPlan plan = new TrainingPlan(schema, field, reads.count());
    long countedNanos = System.nanoTime();
    boolean isLoading = plan.vectors() - watch.vectors > plan.vectors() / LOADING_PART;
    watch.vectors = plan.vectors();
    boolean isDue = isLoading ? plan.isOverdue() : plan.isDue() || watch.meter.isStale();
    if (watch.codebook != null && !isLoading && !isDue) {
      watch.meter.measureSome(reads, plan.vectors());
      watch.meter.recall().ifPresent(recall -> recalls.put(field.name(), recall));
    }
    pauseNanos +=
        PAUSE_PER_COUNTING * (countedNanos - startNanos)
            + PAUSE_PER_MEASURING * (System.nanoTime() - countedNanos);
    if (isDue && startNanos - watch.notBeforeNanos >= 0) {
      // The same watch comes here again only if the codebook is refused, or is given up.
      watch.notBeforeNanos = startNanos + watch.retryNanos;
      watch.retryNanos = Math.min(2 * watch.retryNanos, LONGEST_RETRY_NANOS);
      trainOrWarn(plan, reads);
    }
  }

  private void trainOrWarn(TrainingPlan plan, VectorReads reads) throws InterruptedException {
    String name = plan.field().name();
    try {
      if (train(plan, reads) instanceof WriteOutcome.Refused refused) {
        LOG.warn("The new codebook of {} was refused: {}", name, refused.detail());
      }
    } catch (IOException | ExecutionException | Refusal failure) {
      LOG.warn("No codebook could be trained for {}: {}", name, failure.getMessage());
    }
  }

  private Watch watchOf(Field field, @Nullable Codebook codebook) {
    Watch watch = watches.get(field);
    if (watch == null || fingerprintOf(watch.codebook) != fingerprintOf(codebook)) {
      watch = new Watch(codebook);
      watches.put(field, watch);
      recalls.remove(field.name());
    }
    return watch;
  }

  private static long fingerprintOf(@Nullable Codebook codebook) {
    return codebook == null ? 0 : codebook.fingerprint();
  }

  private WriteOutcome train(TrainingPlan plan, VectorReads reads)
      throws IOException, ExecutionException, InterruptedException {
    long startNanos = System.nanoTime();
    List<byte[]> sample = reads.codes(plan.samples(), plan.vectors());
    if (sample.size() < Codebook.ENTRIES) {
      throw INVALID_REQUEST.because(Json.excerpt(plan.field().name()) + " has too few vectors");
    }
    Codebook codebook = KMeans.train(sample, plan.cells());
    LOG.info(
        "Trained {} cells for {} on {} of its {} vectors in {} ms",
        codebook.cellCount(),
        plan.field().name(),
        sample.size(),
        plan.vectors(),
        NANOSECONDS.toMillis(System.nanoTime() - startNanos));
    return service
        .reconfigure(new ConfigChange.SetCodebook(plan.field().name(), codebook.text()))
        .get();
  }

  private <T> T read(ReadConsistency terms, Function<Snapshot, T> reader)
      throws ExecutionException, InterruptedException {
    try (Snapshot snapshot = service.read(terms).get()) {
      return reader.apply(snapshot);
    }
  }

  /** A follower copies its source's codebooks. */
  private boolean isPrimary() throws ExecutionException, InterruptedException {
    NodeStatus status = service.status().get();
    return status.role() == Role.PRIMARY
        && status.group().ordersWrites()
        && status.following() == null;
  }

  private synchronized VectorReads.Client client() throws IOException {
    if (thread.isShutdown()) {
      throw new IOException("the node is stopping");
    }
    if (client == null) {
      client = opener.open();
    }
    return client;
  }
}
