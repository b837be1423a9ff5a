package tessera.cluster.follow;

import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import tessera.cluster.env.LocalNode;
import tessera.cluster.group.ClusterRecord;
import tessera.cluster.group.Coordinator.Versioned;
import tessera.cluster.group.Source;
import tessera.cluster.role.NodeContext;
import tessera.store.id.Epoch;

/** Writes to the coordinators that this cluster has given the writes up, before it says so. */
final class TurnRecorder {
  private final NodeContext context;
  private final LocalNode self;
  private boolean isRecording;

  TurnRecorder(NodeContext context) {
    this.context = context;
    this.self = context.self();
  }

  /**
   * A forced recovery may lose the release from the log, and then finds it in the record.
   *
   * @param heir what to record, given what the coordinators have
   */
  void record(Function<Optional<Source>, Source> heir, Runnable tell) {
    if (!isRecording) {
      isRecording = true;
      Epoch epoch = self.epoch();
      Consumer<Optional<Versioned>> done =
          written -> {
            isRecording = false;
            if (written.isPresent()) {
              self.source().learn(written.get().record());
              tell.run();
            }
          };
      context
          .coordination()
          .read(read -> write(heir, read.filter(found -> isOf(epoch, found)), done));
    }
  }

  private void write(
      Function<Optional<Source>, Source> heir,
      Optional<Versioned> read,
      Consumer<Optional<Versioned>> done) {
    if (read.isPresent()) {
      ClusterRecord found = read.get().record();
      Source next = heir.apply(Optional.ofNullable(found.source()));
      context.coordination().coordinator().compareAndSet(read.get(), found.following(next), done);
    } else {
      done.accept(read);
    }
  }

  /** A successor that has claimed an epoch may have resumed, for lack of the release. */
  private static boolean isOf(Epoch epoch, Versioned found) {
    return found.record().roster().epoch().equals(epoch);
  }
}
