package tessera.store.upkeep;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import tessera.store.Blob;
import tessera.store.file.Directory;
import tessera.store.file.Extent;
import tessera.store.log.Gap;
import tessera.store.log.LogId;
import tessera.store.log.SoundEnd;
import tessera.store.part.PartId;
import tessera.store.part.Piece;

/** What a disk holds, while damage keeps it from being recovered. */
public final class Wreck implements Holdings {
  private final Directory directory;
  private final List<Piece> pieces;
  private final SoundEnd soundEnd;
  private final Optional<Gap> gap;
  private final Map<Blob, Piece> unmet = new HashMap<>();

  Wreck(Directory directory, List<Piece> pieces, SoundEnd soundEnd, Optional<Gap> gap) {
    this.gap = gap;
    this.directory = directory;
    this.pieces = pieces;
    this.soundEnd = soundEnd;
  }

  @Override
  public List<Piece> pieces() {
    return pieces;
  }

  /** Recovery stops at the first damage, and a peer may lack a file that comes after it. */
  @Override
  public Optional<Piece> offered(Blob blob) {
    return Holdings.super
        .offered(blob)
        .or(() -> Optional.of(blob).filter(this::hasFile).map(this::open));
  }

  @Override
  public List<Piece> records(List<String> names) {
    Set<String> wanted = Set.copyOf(names);
    return pieces.stream().filter(piece -> wanted.contains(piece.blob().name())).toList();
  }

  @Override
  public Optional<Gap> gap() {
    return gap;
  }

  public SoundEnd soundEnd() {
    return soundEnd;
  }

  /** The same, for a log of which no prefix can be replayed. */
  public Wreck withoutLog() {
    return new Wreck(directory, pieces, new SoundEnd(LogId.START, LogId.START), gap);
  }

  private boolean hasFile(Blob blob) {
    return PartId.parse(blob.name()).isPresent() && directory.names().contains(blob.name());
  }

  private Piece open(Blob file) {
    return unmet.computeIfAbsent(
        file,
        blob ->
            new Piece(
                blob,
                new Extent(
                    directory.open(blob.name()), 0, blob.lengthBytes(), (int) blob.checksum())));
  }
}
