package tessera.cluster.replication;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import tessera.cluster.env.FileMessage;
import tessera.cluster.env.FileMessage.AskChunk;
import tessera.cluster.env.FileMessage.AskFileList;
import tessera.cluster.env.FileMessage.AskImage;
import tessera.cluster.env.FileMessage.Chunk;
import tessera.cluster.env.FileMessage.ImageReply;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.LogMessage.Decline;
import tessera.cluster.group.Member;
import tessera.store.blob.DeltaCache;
import tessera.store.blob.MergeDelta;
import tessera.store.checkpoint.Image;
import tessera.store.config.Config;
import tessera.store.config.Formats;
import tessera.store.part.Blob;
import tessera.store.part.Blobs;

/** Answers peers that copy files or a whole image from this node. */
public final class FileService {
  private record Asker(Member node, long id) {}

  private final LocalNode self;

  /** Those whose image is being made. They ask each second, and one image is enough. */
  private final Set<Asker> awaitingImages = new HashSet<>();

  public FileService(LocalNode self) {
    this.self = self;
  }

  public void onAskChunk(Member from, AskChunk ask) {
    DeltaCache deltas = self.store().deltas();
    Optional<MergeDelta> found = deltas.find(ask.blob(), ask.offset());
    if (found.isEmpty() || !ask.byDelta()) {
      sendWhole(from, ask);
      return;
    }
    MergeDelta delta = found.get();
    deltas.readLiterals(
        ask.blob(),
        ask.offset(),
        delta,
        read ->
            read.ifPresentOrElse(
                literals ->
                    self.sendInAnyOrder(from, new Chunk(ask.blob(), ask.offset(), literals, delta)),
                () -> sendWhole(from, ask)));
  }

  public void onAskFileList(Member from, AskFileList ask) {
    int percentBack = ask.percentBack();
    List<Blob> blobs = self.store().images().largeBlobs(percentBack);
    Long replayBytes = percentBack > 0 ? self.store().images().replayBytes(percentBack) : null;
    self.send(from, new FileMessage.FileList(ask.id(), blobs, formats(), replayBytes));
  }

  public void onAskImage(Member from, AskImage ask) {
    Asker asker = new Asker(from, ask.id());
    if (awaitingImages.add(asker)) {
      self.store().images().image(ask.percentBack(), made -> answer(asker, made));
    }
  }

  private void answer(Asker asker, Optional<Image> made) {
    awaitingImages.remove(asker);
    self.send(
        asker.node,
        made.isPresent()
            ? new ImageReply(asker.id, made.get(), formats())
            : new Decline(asker.id, Decline.Reason.RECLAIMED));
  }

  private void sendWhole(Member to, AskChunk ask) {
    self.store()
        .recovery()
        .repairs()
        .read(
            ask.blob(),
            ask.offset(),
            Blobs.chunkBytes(ask.blob(), ask.offset()),
            bytes ->
                self.sendInAnyOrder(
                    to, new Chunk(ask.blob(), ask.offset(), bytes.orElse(new byte[0]), null)));
  }

  private Formats formats() {
    return self.store().config().map(Config::formats).orElse(self.reads().oldest());
  }
}
