package tessera.fuzz;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import tessera.index.io.CorruptDataException;
import tessera.index.ranking.Ranking;
import tessera.index.text.Synonyms;
import tessera.index.updates.PatchSet;
import tessera.store.changes.ChangeHistory;
import tessera.store.changes.IdRun;
import tessera.store.checkpoint.CheckpointCodec;
import tessera.store.config.AncestorCluster;
import tessera.store.config.Config;
import tessera.store.config.Limits;
import tessera.store.file.DataFile;
import tessera.store.file.Extent;
import tessera.store.id.Epoch;
import tessera.store.id.GroupId;
import tessera.store.id.LogId;
import tessera.store.id.LogPosition;
import tessera.store.id.SourceOffset;
import tessera.store.id.SourceOffsets;
import tessera.store.keys.KeyLosses;
import tessera.store.keys.KeyRun;
import tessera.store.log.Edit;
import tessera.store.log.SeqJump;
import tessera.store.manifest.EpochHistory;
import tessera.store.manifest.FollowState;
import tessera.store.manifest.IndexState;
import tessera.store.manifest.LogState;
import tessera.store.manifest.LostParts;
import tessera.store.manifest.Manifest;
import tessera.store.manifest.Prepared;
import tessera.store.part.Part;
import tessera.store.part.PartId;
import tessera.store.round.Attempt;
import tessera.store.round.Round;
import tessera.store.round.RoundTerm;
import tessera.store.segment.StoredSegment;

/**
 * A checkpoint, with its deletes and patches, is read or throws, which stops the node from
 * starting.
 */
final class Checkpoints implements Target, CheckpointCodec.Locator {
  private static final PartId SEGMENT = new PartId(PartId.Kind.SEGMENT, new Epoch(1), 1);
  private static final int LISTINGS = 20;

  private final Scratch scratch;
  private final Map<PartId, byte[]> parts;
  private final Map<PartId, Extent> opened = new HashMap<>();

  Checkpoints(Path directory) throws IOException {
    scratch = new Scratch(directory);
    var segment = new ByteArrayOutputStream();
    segment.writeBytes(Shop.segment(0, LISTINGS));
    StoredSegment.writeTrailer(segment, LISTINGS, IntStream.empty(), PatchSet.EMPTY);
    parts = Map.of(SEGMENT, segment.toByteArray(), KeyRunFiles.ID, KeyRunFiles.sound());
  }

  @Override
  public List<byte[]> seeds() throws IOException {
    try (scratch) {
      Extent segmentFile = open(SEGMENT);
      Extent keysFile = open(KeyRunFiles.ID);
      var segment =
          StoredSegment.open(Part.filling(SEGMENT, segmentFile), segmentFile, null, Shop.SCHEMA);
      var id = new LogId(new Epoch(1), new LogPosition(9));
      var round = new Round(2, new Attempt(id.epoch(), 3), 4, 5, 10, List.of(1), null);
      var prepare = new Edit.Prepare(3, round.attempt(), segment.part(), List.of(), 0);
      var manifest =
          new Manifest(
              new LogState(
                  id,
                  5,
                  100,
                  10,
                  new Edit.Reclaim(new LogPosition(2), 1),
                  new EpochHistory(
                      List.of(new EpochHistory.Term(id, 0, SeqJump.NONE)),
                      List.of(new AncestorCluster(7, 0)),
                      List.of(new RoundTerm(id.epoch(), 1))),
                  Optional.of(new Edit.Group(new byte[] {1})),
                  List.of(new KeyRun(Part.filling(KeyRunFiles.ID, keysFile), keysFile)),
                  round.number(),
                  List.of(round),
                  KeyLosses.at(3),
                  new SourceOffsets(List.of(new SourceOffset(1, 2, 3))),
                  FollowState.NONE),
              new Manifest.Settings(
                  new Config(Shop.SCHEMA.toJson(), Limits.DEFAULT.keepingChanges(1 << 20)),
                  Shop.SCHEMA,
                  null,
                  Synonyms.NONE,
                  Ranking.NONE,
                  LogPosition.START),
              new IndexState(
                  List.of(segment.delete(new int[] {1, 7}).patch(PatchSets.sound())),
                  List.of(),
                  3,
                  new ChangeHistory(
                      List.of(new IdRun(segment.part(), segmentFile, 5)), 2, GroupId.SOLE),
                  new Prepared(prepare, List.of(segment))));
      DataFile file = scratch.create("checkpoint");
      CheckpointCodec.write(manifest, CheckpointCodec.Use.ANY_NODE, file, () -> false);
      return List.of(CheckpointCodec.verify(file).orElseThrow().bytes().toArray(JAVA_BYTE));
    } finally {
      opened.clear();
    }
  }

  @Override
  public boolean run(byte[] input) {
    try (scratch) {
      return CheckpointCodec.read(MemorySegment.ofArray(input), this, LostParts.NONE).isReadable();
    } catch (RuntimeException malformed) {
      return false;
    } finally {
      opened.clear();
    }
  }

  @Override
  public Extent inOwnFile(Part part) {
    return open(part.id());
  }

  @Override
  public Extent inLog(Part part, String logFile, long offset) {
    return part.at(open(part.id()).file(), offset);
  }

  private Extent open(PartId id) {
    byte[] bytes = parts.get(id);
    if (bytes == null) {
      throw new CorruptDataException(id.name(), "there is no such file");
    }
    return opened.computeIfAbsent(id, _ -> scratch.fileOf(id.name(), bytes));
  }
}
