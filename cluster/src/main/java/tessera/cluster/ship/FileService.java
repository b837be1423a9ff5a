package tessera.cluster.ship;

import tessera.cluster.env.Message;
import tessera.cluster.env.Message.AskChunk;
import tessera.cluster.env.Message.AskImage;
import tessera.cluster.env.Message.AskListing;
import tessera.cluster.env.Message.Chunk;
import tessera.cluster.env.Message.Imaged;
import tessera.cluster.env.Self;
import tessera.cluster.group.Member;
import tessera.store.Config;
import tessera.store.Formats;

/** Answers peers that copy files or a whole image from this node. It keeps nothing for them. */
public final class FileService {
  static final int CHUNK_BYTES = 512 << 10;

  private final Self self;

  public FileService(Self self) {
    this.self = self;
  }

  public void onAskChunk(Member from, AskChunk ask) {
    int length = (int) Math.min(CHUNK_BYTES, ask.blob().lengthBytes() - ask.offset());
    self.store()
        .repairs()
        .read(
            ask.blob(),
            ask.offset(),
            length,
            bytes ->
                self.send(from, new Chunk(ask.blob(), ask.offset(), bytes.orElse(new byte[0]))));
  }

  public void onAskListing(Member from, AskListing ask) {
    self.send(from, new Message.Listing(ask.id(), self.store().largeBlobs(), formats()));
  }

  public void onAskImage(Member from, AskImage ask) {
    self.store()
        .image(
            made ->
                made.ifPresent(image -> self.send(from, new Imaged(ask.id(), image, formats()))));
  }

  private Formats formats() {
    return self.store().config().map(Config::formats).orElse(self.reads().oldest());
  }
}
