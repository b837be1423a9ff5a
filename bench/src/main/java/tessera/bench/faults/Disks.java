package tessera.bench.faults;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import tessera.bench.cluster.LocalProcess;

/** Gives each server a file system of its own, in memory, so that one can be filled alone. */
final class Disks {
  private static final String ROOMY = "size=50%";

  /** What a server may write between the measuring of its disk and the shrinking. */
  private static final long SLACK_BYTES = 96 << 20;

  private final Sandbox sandbox;

  /** The servers must be stopped. They keep their files. */
  Disks(Sandbox sandbox, List<LocalProcess> servers) throws IOException, InterruptedException {
    this.sandbox = sandbox;
    for (LocalProcess server : servers) {
      Path data = server.data();
      Path aside = Files.move(data, data.resolveSibling(server.name() + ".aside"));
      sandbox.run("mount", "-t", "tmpfs", "-o", ROOMY, "tmpfs", Files.createDirectory(data) + "");
      DataFiles.restore(aside, data);
    }
  }

  /** Fills the server's disk, and takes whatever it frees too, as a runaway neighbour would. */
  Filler fill(LocalProcess server) throws IOException, InterruptedException {
    FileStore disk = Files.getFileStore(server.data());
    resize(server, "size=" + (disk.getTotalSpace() - disk.getUnallocatedSpace() + SLACK_BYTES));
    return new Filler(server.data());
  }

  void enlarge(LocalProcess server) throws IOException, InterruptedException {
    resize(server, ROOMY);
  }

  private void resize(LocalProcess server, String size) throws IOException, InterruptedException {
    sandbox.run("mount", "-o", "remount," + size, server.data().toString());
  }

  /** A file with no name that grows until it is closed. */
  static final class Filler implements AutoCloseable {
    private static final int STEP_BYTES = 1 << 20;
    private static final long RETRY_NANOS = 1_000_000;

    private final FileChannel file;
    private final AtomicLong refusals = new AtomicLong();

    private Filler(Path directory) throws IOException {
      file = FileChannel.open(directory.resolve("filler"), CREATE_NEW, WRITE, DELETE_ON_CLOSE);
      Thread.ofPlatform().daemon().start(this::grow);
    }

    boolean hasMetTheEnd() {
      return refusals.get() > 0;
    }

    private void grow() {
      ByteBuffer zeros = ByteBuffer.allocateDirect(STEP_BYTES);
      while (file.isOpen()) {
        try {
          file.write(zeros.clear());
        } catch (IOException full) {
          refusals.incrementAndGet();
          LockSupport.parkNanos(RETRY_NANOS);
        }
      }
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }
}
