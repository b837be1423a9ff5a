package tessera.store.part;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** The blobs that this node holds, and the ones that are arriving. Belongs to the loop. */
public interface Blobs {
  /** A blob travels in chunks of this size, each at a multiple of it. */
  int CHUNK_BYTES = 512 << 10;

  /** A blob that is still arriving, of which so many leading bytes can be read already. */
  record Arrival(Blob blob, long readableBytes) {}

  /** The size of the chunk at an offset. */
  static int chunkBytes(Blob blob, long offset) {
    return (int) Math.min(CHUNK_BYTES, blob.lengthBytes() - offset);
  }

  /** Whether the blob is here whole, verified, durable and ready for use. */
  boolean holds(Blob blob);

  /** Whether it is held, and a record that came to need it would not wait for a long job. */
  default boolean isPrepared(Blob blob) {
    return holds(blob);
  }

  /** Reads a range, off the loop. Gives nothing if the blob is not here, or no longer. */
  void read(Blob blob, long offset, int length, Consumer<Optional<byte[]>> done);

  /**
   * How many leading bytes of a blob that is not yet held have been accepted: where its copy goes
   * on.
   */
  long received(Blob blob);

  /**
   * Accepts the bytes at {@link #received} and writes them off the loop; one call at a time for
   * each blob. After the last bytes it verifies, syncs and warms the blob, and then holds it. On a
   * wrong checksum or a full disk it drops what it had received. Either way {@code done} runs. A
   * blob that no record or image comes to name is deleted in time.
   */
  void write(Blob blob, byte[] bytes, Runnable done);

  /** The same for consecutive chunks. It may accept only the first: {@link #received} tells. */
  default void write(Blob blob, List<byte[]> chunks, Runnable done) {
    write(blob, chunks.getFirst(), done);
  }

  /**
   * The large blobs that are arriving, and that {@link #read} passes on as they come. Nothing has
   * verified those bytes yet, so whoever takes them must check the whole file.
   */
  default List<Arrival> arrivals() {
    return List.of();
  }

  /** Stops holding or receiving a blob that was fetched ahead, unless something has named it. */
  default void dropIfSpare(Blob blob) {}

  /** Says that something waits for a blob that is arriving, so that no time goes on warming it. */
  default void hurry(Blob blob) {}
}
