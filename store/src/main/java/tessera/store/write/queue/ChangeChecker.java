package tessera.store.write.queue;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tessera.index.Refusal;
import tessera.store.config.Config;
import tessera.store.config.ConfigChange;
import tessera.store.env.Loop.Lane;
import tessera.store.file.Jobs;
import tessera.store.id.LogPosition;
import tessera.store.manifest.Manifest;
import tessera.store.write.InternalErrors;

/**
 * Applies a change of the configuration off the loop, if that parses what a client sent. It may
 * take a while, and a bug there costs only the change. The change stays first in the queue
 * meanwhile, so nothing passes it.
 */
final class ChangeChecker {
  private record Question(ConfigChange change, Config config, long nextSeq) {
    Config apply() {
      return change.applyTo(config, nextSeq);
    }
  }

  private record Answer(Question question, Supplier<Config> changed) {}

  private final Jobs jobs;
  private final Runnable onAnswer;
  private boolean isRunning;
  private @Nullable Answer answer;

  ChangeChecker(Jobs jobs, Runnable onAnswer) {
    this.jobs = jobs;
    this.onAnswer = onAnswer;
  }

  /**
   * What gives the configuration that follows a state's, or throws the change's {@link Refusal}.
   * Empty until that is known.
   */
  Optional<Supplier<Config>> outcomeOf(ConfigChange change, Manifest state) {
    Question question = new Question(change, state.config(), state.seq() + 1);
    Answer known = answer;
    answer = null;
    if (!change.parses()) {
      return Optional.of(question::apply);
    } else if (known != null && known.question.equals(question)) {
      return Optional.of(known.changed);
    } else if (!isRunning) {
      start(question);
    }
    return Optional.empty();
  }

  private void start(Question question) {
    isRunning = true;
    jobs.run(
        Lane.FLUSH, // It has the turn, and must not wait behind batches that are being parsed.
        List.of(),
        // Every node's loop will read the result in this way.
        () -> Manifest.Settings.of(question.apply(), null, LogPosition.START).config(),
        changed -> finish(question, () -> changed),
        failure -> {
          Refusal refusal =
              failure instanceof Refusal own ? own : InternalErrors.refusalFor("change", failure);
          finish(
              question,
              () -> {
                throw refusal;
              });
        });
  }

  private void finish(Question question, Supplier<Config> changed) {
    isRunning = false;
    answer = new Answer(question, changed);
    onAnswer.run();
  }
}
