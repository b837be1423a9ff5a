package tessera.cluster.env;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.store.blob.MergeDelta;
import tessera.store.checkpoint.Image;
import tessera.store.config.Formats;
import tessera.store.part.Blob;

/** Copying large files and images between the nodes of a group. */
public sealed interface FileMessage extends Message {
  /** Asks for the whole chunk, unless {@code byDelta} is true. */
  record AskChunk(Blob blob, long offset, @JsonProperty("byRecipe") boolean byDelta)
      implements FileMessage {}

  /**
   * With a delta, the bytes are its literals. Without, there are none if the sender does not hold
   * the blob.
   */
  record Chunk(
      Blob blob, long offset, byte[] bytes, @JsonProperty("recipe") @Nullable MergeDelta delta)
      implements FileMessage {}

  @JsonTypeName("AskListing")
  record AskFileList(long id, int percentBack) implements FileMessage {}

  /**
   * A node's large files.
   *
   * @param replayBytes the log and the files that have come since, if they are of an older snapshot
   */
  @JsonTypeName("Listing")
  record FileList(long id, List<Blob> blobs, Formats formats, @Nullable Long replayBytes)
      implements FileMessage {}

  /** Of the snapshot that lies so far from the newest to the oldest. */
  record AskImage(long id, int percentBack) implements FileMessage {}

  @JsonTypeName("Imaged")
  record ImageReply(long id, Image image, Formats formats) implements FileMessage {}
}
