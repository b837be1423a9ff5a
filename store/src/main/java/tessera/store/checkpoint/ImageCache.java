package tessera.store.checkpoint;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import tessera.store.blob.BlobStore;
import tessera.store.blob.SealedFile;
import tessera.store.context.StoreContext;
import tessera.store.env.DiskFullException;
import tessera.store.env.Loop.Lane;
import tessera.store.file.DataFile;
import tessera.store.file.Extent;
import tessera.store.id.LogId;
import tessera.store.id.LogPosition;
import tessera.store.manifest.Manifest;
import tessera.store.part.Blob;
import tessera.store.part.Part;
import tessera.store.part.PartId;

/**
 * The images that this node has made for others. A peer's lasts as long as its state is kept. A
 * backup holds its own files, so its image lasts only while its state is the newest.
 */
public final class ImageCache {
  private final StoreContext context;
  private final BlobStore blobs;
  private final NavigableMap<LogPosition, Made> made = new TreeMap<>();
  private final Map<LogPosition, List<Consumer<Optional<Image>>>> making = new HashMap<>();
  private final NavigableSet<LogPosition> forPeers = new TreeSet<>();
  private volatile boolean stopped;

  private record Made(Manifest manifest, Image image) {}

  public ImageCache(StoreContext context, BlobStore blobs) {
    this.context = context;
    this.blobs = blobs;
  }

  /** The name of the blob that holds an image's checkpoint. */
  public static PartId idOf(LogId at) {
    return new PartId(PartId.Kind.IMAGE, at.epoch(), at.position().value());
  }

  static Image imageOf(Manifest manifest, Blob checkpoint) {
    List<Blob> all = new ArrayList<>();
    manifest.parts().forEach(stored -> all.add(stored.part().blob()));
    all.add(checkpoint);
    return new Image(manifest.id(), List.copyOf(all));
  }

  public void make(Manifest manifest, boolean isForPeer, Consumer<Optional<Image>> done) {
    if (isForPeer) {
      forPeers.add(manifest.position());
    }
    Optional<Image> ready = Optional.ofNullable(made.get(manifest.position())).map(Made::image);
    if (ready.isPresent() || !manifest.isReadable()) {
      context.jobs().later(() -> done.accept(ready));
      return;
    }
    List<Consumer<Optional<Image>>> waiting =
        making.computeIfAbsent(manifest.position(), _ -> new ArrayList<>());
    waiting.add(done);
    if (waiting.size() == 1) {
      try {
        write(manifest);
      } catch (DiskFullException full) {
        context.jobs().later(() -> failed(manifest, full));
      }
    }
  }

  /** The size of the images of states before the newest. */
  public long bytesBefore(LogPosition newest) {
    return made.headMap(newest).values().stream()
        .mapToLong(each -> each.image.checkpoint().lengthBytes())
        .sum();
  }

  /** Drops the images that are of no more use, and gives the names of the others' own blobs. */
  public List<String> retainFrom(LogPosition oldest, LogPosition newest) {
    forPeers.headSet(oldest).clear();
    if (made.headMap(newest).keySet().retainAll(forPeers)) {
      lend();
    }
    return made.values().stream().map(each -> idOf(each.image.at()).name()).toList();
  }

  public void dropAll() {
    made.clear();
    lend();
  }

  public void stop() {
    stopped = true;
  }

  private void write(Manifest manifest) {
    PartId id = idOf(manifest.id());
    context.space().requireBallast(id.name());
    DataFile file = context.directory().create(id.name());
    context
        .jobs()
        .run(
            Lane.MAINTENANCE,
            manifest.filesAnd(file),
            () -> {
              Extent written =
                  CheckpointCodec.write(
                      manifest, CheckpointCodec.Use.ANY_NODE, file, () -> stopped);
              return SealedFile.seal(file, context.directory())
                  .expect(Part.filling(id, written).blob());
            },
            checkpoint -> finished(manifest, checkpoint),
            failure -> failed(manifest, failure));
  }

  private void finished(Manifest manifest, SealedFile checkpoint) {
    if (stopped) {
      answer(manifest, Optional.empty());
      return;
    }
    blobs.adopt(checkpoint);
    blobs.claim(checkpoint.blob());
    Image image = imageOf(manifest, checkpoint.blob());
    made.put(manifest.position(), new Made(manifest, image));
    lend();
    answer(manifest, Optional.of(image));
  }

  private void failed(Manifest manifest, Exception failure) {
    if (!stopped) {
      context.absorb(failure);
    }
    answer(manifest, Optional.empty());
  }

  private void answer(Manifest manifest, Optional<Image> image) {
    Optional.ofNullable(making.remove(manifest.position()))
        .ifPresent(waiting -> waiting.forEach(done -> done.accept(image)));
  }

  private void lend() {
    Map<Blob, Extent> parts = new HashMap<>();
    for (Made each : made.values()) {
      each.manifest.parts().forEach(stored -> parts.put(stored.part().blob(), stored.extent()));
    }
    blobs.lend(parts);
  }
}
