package tessera.cli.feed;

import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.channels.FileChannel;
import java.util.BitSet;

/**
 * A stream that cannot be taken back, and must not look whole whenever this process dies. Every
 * write but the last is short enough to be atomic, and ends in the midst of a listing. One thread
 * at a time may use it.
 */
final class Pipe implements Closeable {
  /** Linux's {@code PIPE_BUF}. */
  private static final int ATOMIC_BYTES = 4096;

  private final FileOutputStream out;
  private final ByteArrayOutputStream held = new ByteArrayOutputStream();

  /** No bytes are valid NDJSON too. So until the first, it spoils the stream if we die. */
  private final Process sentry;

  /** The size of the file behind the stream, if there is one, after the last write. */
  private long sizeBytes;

  private boolean isBroken;

  /**
   * @param same the stream again, for another process
   */
  Pipe(FileOutputStream out, Redirect same) throws IOException {
    this.out = out;
    sentry =
        new ProcessBuilder(
                "/bin/sh", "-c", "read -r never || printf %s \"$0\"", ExportOutput.SPOILER)
            .redirectOutput(same)
            .redirectError(Redirect.DISCARD)
            .start();
    // A channel would close the stream if a signal has come already.
    boolean interrupted = Thread.interrupted();
    try {
      sizeBytes = out.getChannel().size();
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  /** Holds back what follows the last of the cuts. */
  void write(byte[] text, BitSet cuts) throws IOException {
    int from = 0;
    for (int least = cuts.nextSetBit(1); least > 0; least = cuts.nextSetBit(from + 1)) {
      int to = cuts.previousSetBit(Math.max(least, from + ATOMIC_BYTES - held.size()));
      held.write(text, from, to - from);
      sendHeld();
      from = to;
    }
    held.write(text, from, text.length - from);
  }

  /** Writes what was held back. */
  void end() throws IOException {
    sendHeld();
  }

  @Override
  public void close() throws IOException {
    dismissSentry();
    out.close();
  }

  private void sendHeld() throws IOException {
    if (isBroken) {
      throw new IOException("an earlier write has failed");
    }
    try {
      held.writeTo(out);
    } catch (IOException failure) {
      isBroken = true;
      takeBackPartOfHeld(failure);
      throw failure;
    }
    sizeBytes += held.size();
    held.reset();
    dismissSentry();
  }

  /** A disk that fills takes part of a write, which may end just between two listings. */
  private void takeBackPartOfHeld(IOException failure) {
    try {
      FileChannel file = out.getChannel();
      if (file.size() > sizeBytes && file.size() < sizeBytes + held.size()) {
        file.truncate(sizeBytes);
      }
    } catch (IOException another) {
      failure.addSuppressed(another);
    }
  }

  private void dismissSentry() {
    if (sentry.isAlive()) {
      sentry.toHandle().destroyForcibly();
      sentry.onExit().join();
    }
  }
}
