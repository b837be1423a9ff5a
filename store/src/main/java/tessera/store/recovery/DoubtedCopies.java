package tessera.store.recovery;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.store.context.StoreContext;
import tessera.store.env.Disk;
import tessera.store.env.Loop.Lane;
import tessera.store.id.LogId;
import tessera.store.identity.IdentityFile;

/**
 * Copies of the whole store, each made before it dropped a write that a takeover in doubt lacked.
 * Nothing shows whether that write was acknowledged. A node can be started on such a copy, and only
 * an operator removes one.
 */
public final class DoubtedCopies {
  private static final Logger LOG = LoggerFactory.getLogger(DoubtedCopies.class);
  private static final String PREFIX = "doubted-";
  private static final Duration RETRY = Duration.ofSeconds(10);
  private static final Predicate<String> IS_LOG = file -> file.startsWith("log-");

  private final StoreContext context;
  private final Disk disk;
  private List<String> names;
  private boolean isBusy;

  public DoubtedCopies(StoreContext context, Disk disk) {
    this.context = context;
    this.disk = disk;
    this.names = find();
    if (!names.isEmpty()) {
      disk.syncDirectory(); // The last process may have ended before it could.
    }
  }

  /** The subdirectories that are still there. */
  public List<String> names() {
    if (!names.isEmpty() && !isBusy) {
      names = find();
    }
    return names;
  }

  public boolean has(LogId lastWrite) {
    return names.contains(nameOf(lastWrite));
  }

  /** Begins a copy, unless one is under way or has just failed. */
  public void keep(LogId lastWrite) {
    if (isBusy || has(lastWrite)) {
      return;
    }
    isBusy = true;
    // Its links take no room until merges have replaced those files.
    if (context.space().freeBytes() < context.directory().usedBytes()) {
      retryLater("the disk has no room for it");
      return;
    }
    List<String> files = context.directory().names();
    try {
      Disk.Copy copy =
          disk.beginCopy(
              nameOf(lastWrite),
              files.stream().filter(IS_LOG.negate()).toList(),
              Stream.concat(Stream.of(IdentityFile.NAME), files.stream().filter(IS_LOG)).toList());
      context
          .jobs()
          .run(
              Lane.COPY,
              List.of(),
              () -> finish(copy),
              failure -> failure.ifPresentOrElse(this::retryLater, () -> kept(lastWrite)),
              context::absorb);
    } catch (IOException failure) {
      retryLater(failure.toString());
    }
  }

  private static Optional<String> finish(Disk.Copy copy) {
    try {
      copy.finish();
      return Optional.empty();
    } catch (IOException failure) {
      return Optional.of(failure.toString());
    }
  }

  private void kept(LogId lastWrite) {
    isBusy = false;
    names = find();
    LOG.warn(
        "The cluster lacks record {}, which may have been acknowledged. It is kept in {}",
        lastWrite,
        nameOf(lastWrite));
  }

  private void retryLater(String why) {
    LOG.error("Cannot rejoin without a copy of this node's data: {}", why);
    context.jobs().after(RETRY, () -> isBusy = false);
  }

  private List<String> find() {
    return disk.subdirectories().stream().filter(name -> name.startsWith(PREFIX)).toList();
  }

  private static String nameOf(LogId lastWrite) {
    return PREFIX + lastWrite.epoch().value() + "-" + lastWrite.position().value();
  }
}
