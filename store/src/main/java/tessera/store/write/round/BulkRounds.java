package tessera.store.write.round;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tessera.index.Refusal;
import tessera.store.file.Jobs;
import tessera.store.id.Epoch;
import tessera.store.round.Builders;
import tessera.store.round.KeptBatch;
import tessera.store.write.bulk.BulkTask;
import tessera.store.write.bulk.BulkTask.Stage;
import tessera.store.write.bulk.BulkWorker;

/**
 * Gives each turn of a batch with a filter a round of its own. If a builder must first select or
 * index beside the rounds, it defers the batch, which gets its next turn when all are done.
 */
final class BulkRounds implements BulkWorker {
  /** Time for the builders' reports to show what a turn has started. */
  private static final Duration BETWEEN_TURNS = Duration.ofMillis(100);

  /** The one task that the builders prepare, and who they were at its last turn. */
  private record Kept(BulkTask task, RoundEntry entry, List<Epoch> builders, long dueNanos) {}

  private final Jobs jobs;
  private final Builders builders;
  private final RoundRunner runner;
  private final RoundIntake intake;
  private final RoundLog log;
  private final Map<BulkTask, RoundEntry> entries = new HashMap<>();
  private @Nullable Kept kept;

  BulkRounds(Jobs jobs, Builders builders, RoundRunner runner, RoundIntake intake, RoundLog log) {
    this.jobs = jobs;
    this.builders = builders;
    this.runner = runner;
    this.intake = intake;
    this.log = log;
  }

  @Override
  public boolean wantsTurn(BulkTask task) {
    return task.stage == Stage.READY
        || ((task.stage == Stage.AWAITING_DRAFT || task.stage == Stage.AWAITING_BUILD)
            && kept == null);
  }

  @Override
  public void flush(BulkTask task) {
    RoundEntry entry = entries.computeIfAbsent(task, _ -> intake.newEntry(task.request));
    if (kept != null && kept.task.equals(task)) {
      noteLostBuilders(kept);
    }
    Refusal refusal = intake.refusalOf(entry);
    if (refusal != null) {
      task.refuse(refusal);
      return;
    }
    task.stage = Stage.FLUSHING;
    runner.open(
        List.of(entry),
        heldBack -> {
          if (heldBack.isEmpty()) {
            task.owner.end(task);
          } else {
            defer(task, entry);
          }
        });
  }

  @Override
  public void advance() {
    builders.keep(new KeptBatch(log.lastAttempt(), kept == null ? null : kept.entry.id));
    if (kept != null
        && kept.task.stage == Stage.DRAFTING
        && jobs.nanos() - kept.dueNanos >= 0
        && (builders.all().stream().allMatch(BulkRounds::isReady)
            || builders.all().stream().anyMatch(RoundIntake::isDown))) {
      kept.task.stage = Stage.READY;
    }
  }

  @Override
  public void end(BulkTask task) {
    task.stage = Stage.ENDED;
    entries.remove(task);
    if (kept != null && kept.task.equals(task)) {
      kept = null;
    }
  }

  private void defer(BulkTask task, RoundEntry entry) {
    if (kept == null || kept.task.equals(task)) {
      task.stage = Stage.DRAFTING;
      kept = new Kept(task, entry, epochs(), jobs.nanos() + BETWEEN_TURNS.toNanos());
    } else {
      task.stage = entry.needsBuild() ? Stage.AWAITING_BUILD : Stage.AWAITING_DRAFT;
    }
  }

  private void noteLostBuilders(Kept since) {
    List<Epoch> now = epochs();
    for (int partition = 0; partition < now.size(); partition++) {
      if (!now.get(partition).equals(since.builders.get(partition))) {
        since.entry.noteSilent(partition, since.builders.get(partition));
      }
    }
  }

  private List<Epoch> epochs() {
    return builders.all().stream().map(Builders.Builder::epoch).toList();
  }

  private static boolean isReady(Builders.Builder builder) {
    return builder.isAvailable() && !builder.report().preparesBulk();
  }
}
