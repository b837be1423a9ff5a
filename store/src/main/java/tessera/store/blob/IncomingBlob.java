package tessera.store.blob;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.zip.CRC32C;
import tessera.index.io.BackgroundWork;
import tessera.store.context.StoreContext;
import tessera.store.env.Loop.Lane;
import tessera.store.file.DataFile;
import tessera.store.file.Extent;
import tessera.store.file.FileOutput;
import tessera.store.part.Blob;

/** One blob on its way from a peer: writes its chunks in order, off the loop, and then seals it. */
final class IncomingBlob {
  /** Hears how the copy goes, before the sender of the chunk does. */
  interface Listener {
    void progressed();

    void sealed(SealedFile file);

    void failed(Exception failure);
  }

  private record Chunk(long offset, byte[] bytes, Runnable done) {}

  /**
   * A smaller file is soon done, and searches gain more by its merge than they lose to its copy.
   */
  private static final long LARGE_BYTES = 128 << 20;

  private final StoreContext context;
  private final Blob blob;
  private final DataFile file;
  private final Listener listener;

  /** The first is being written. A second is there only when a new connection overtakes it. */
  private final Queue<Chunk> chunks = new ArrayDeque<>();

  /** Of all that has been written. It belongs to the job that is writing. */
  private final CRC32C crc = new CRC32C();

  private long acceptedBytes;

  IncomingBlob(StoreContext context, Blob blob, DataFile file, Listener listener) {
    this.context = context;
    this.blob = blob;
    this.file = file;
    this.listener = listener;
  }

  Blob blob() {
    return blob;
  }

  DataFile file() {
    return file;
  }

  long acceptedBytes() {
    return acceptedBytes;
  }

  boolean isWriting() {
    return !chunks.isEmpty();
  }

  void accept(byte[] bytes, Runnable done) {
    chunks.add(new Chunk(acceptedBytes, bytes, done));
    acceptedBytes += bytes.length;
    if (chunks.size() == 1) {
      writeNext();
    }
  }

  private void writeNext() {
    Chunk chunk = chunks.element();
    Callable<Optional<SealedFile>> job =
        blob.lengthBytes() < LARGE_BYTES
            ? () -> write(chunk)
            : () -> BackgroundWork.call(() -> write(chunk));
    context.jobs().run(Lane.COPY, List.of(file), job, this::written, this::failed);
  }

  /** Off the loop. Gives the file if this chunk was its last. */
  private Optional<SealedFile> write(Chunk chunk) {
    long end = chunk.offset + chunk.bytes.length;
    file.write(chunk.offset, chunk.bytes);
    crc.update(chunk.bytes);
    BackgroundWork.giveWay();
    if (end >= blob.lengthBytes()) {
      Extent whole = new Extent(file, 0, end, (int) crc.getValue());
      return Optional.of(SealedFile.seal(whole, context.directory()).expect(blob));
    }
    if (end / FileOutput.SYNC_STEP_BYTES > chunk.offset / FileOutput.SYNC_STEP_BYTES) {
      file.sync();
    }
    return Optional.empty();
  }

  private void written(Optional<SealedFile> whole) {
    listener.progressed();
    if (whole.isPresent()) {
      listener.sealed(whole.get());
      releaseSenders();
      return;
    }
    Chunk chunk = chunks.remove();
    if (isWriting()) {
      writeNext();
    }
    chunk.done.run();
  }

  private void failed(Exception failure) {
    listener.failed(failure);
    releaseSenders();
  }

  private void releaseSenders() {
    chunks.forEach(chunk -> chunk.done.run());
  }
}
