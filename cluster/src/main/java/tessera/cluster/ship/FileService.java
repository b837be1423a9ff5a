package tessera.cluster.ship;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import tessera.cluster.env.Message;
import tessera.cluster.env.Message.AskChunk;
import tessera.cluster.env.Message.AskImage;
import tessera.cluster.env.Message.AskListing;
import tessera.cluster.env.Message.Chunk;
import tessera.cluster.env.Message.Decline;
import tessera.cluster.env.Message.Imaged;
import tessera.cluster.env.Self;
import tessera.cluster.group.Member;
import tessera.store.Blobs;
import tessera.store.Config;
import tessera.store.Formats;
import tessera.store.Image;
import tessera.store.Recipe;
import tessera.store.blob.Recipes;

/** Answers peers that copy files or a whole image from this node. */
public final class FileService {
  private record Asker(Member node, long id) {}

  private final Self self;

  /** Those whose image is being made. They ask each second, and one image is enough. */
  private final Set<Asker> awaitingImages = new HashSet<>();

  public FileService(Self self) {
    this.self = self;
  }

  public void onAskChunk(Member from, AskChunk ask) {
    Recipes recipes = self.store().recipes();
    Optional<Recipe> found = recipes.find(ask.blob(), ask.offset());
    if (found.isEmpty() || !ask.byRecipe()) {
      sendWhole(from, ask);
      return;
    }
    Recipe recipe = found.get();
    recipes.readLiterals(
        ask.blob(),
        ask.offset(),
        recipe,
        read ->
            read.ifPresentOrElse(
                literals ->
                    self.sendInAnyOrder(
                        from, new Chunk(ask.blob(), ask.offset(), literals, recipe)),
                () -> sendWhole(from, ask)));
  }

  public void onAskListing(Member from, AskListing ask) {
    self.send(from, new Message.Listing(ask.id(), self.store().largeBlobs(), formats()));
  }

  public void onAskImage(Member from, AskImage ask) {
    Asker asker = new Asker(from, ask.id());
    if (awaitingImages.add(asker)) {
      self.store().image(made -> answer(asker, made));
    }
  }

  private void answer(Asker asker, Optional<Image> made) {
    awaitingImages.remove(asker);
    self.send(
        asker.node,
        made.isPresent()
            ? new Imaged(asker.id, made.get(), formats())
            : new Decline(asker.id, Decline.Reason.RECLAIMED));
  }

  private void sendWhole(Member to, AskChunk ask) {
    self.store()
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
