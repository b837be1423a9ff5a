package tessera.store.write.copy;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import tessera.store.id.GroupId;
import tessera.store.id.Lineage;
import tessera.store.log.Edit;
import tessera.store.log.EditCodec;
import tessera.store.log.LogRecord;
import tessera.store.part.Blob;
import tessera.store.part.Part;
import tessera.store.part.PartId;
import tessera.store.part.SourceShare;
import tessera.store.round.Round;
import tessera.store.round.RoundsEnd;

/** Turns the records of one stream into the edits that a follower's group needs of them. */
final class Translator {
  private final SourceShare share;
  private final int stream;
  private final GroupId source;
  private final List<Edit> edits = new ArrayList<>();
  private final SequencedMap<Blob, byte[]> inlineParts = new LinkedHashMap<>();
  private final List<Blob> files = new ArrayList<>();

  private Translator(SourceShare share, int stream) {
    this.share = share;
    this.stream = stream;
    this.source = share.sources().get(stream);
  }

  /** Whether the record changes nothing that this group has. */
  static boolean skips(SourceShare share, int stream, Edit edit) {
    return switch (edit) {
      case Edit.Group _, Edit.Reclaim _ -> true;
      case Edit.Lead _ -> !share.sources().get(stream).ordersWrites();
      case Edit.Merge merge -> !share.takes(stream, merge.kind());
      default -> false;
    };
  }

  /** Takes the last {@code PREPARE} before the record, if it is to be applied with that. */
  static Copied translate(
      SourceShare share,
      int stream,
      Lineage lineage,
      @Nullable LogRecord prepare,
      LogRecord record) {
    var translator = new Translator(share, stream);
    if (prepare != null) {
      translator.addPrepared(prepare, ((Edit.Publish) record.edit()).round());
    }
    translator.add(record);
    return new Copied(
        record.id(),
        translator.edits,
        translator.inlineParts,
        translator.files,
        record.bytes().length + (prepare == null ? 0L : prepare.bytes().length),
        translator.endOf(record, lineage));
  }

  private @Nullable RoundsEnd endOf(LogRecord record, Lineage lineage) {
    if (record.edit() instanceof Edit.EndsRound ending) {
      return RoundsEnd.of(ending.round());
    }
    boolean isForAllGroups =
        switch (record.edit()) {
          case Edit.Commit commit -> commit.lastSeq() >= commit.firstSeq();
          case Edit.Configure _, Edit.Lead _, Edit.Turn _ -> true;
          default -> false;
        };
    return isForAllGroups && !source.isPartitioned() && share.group().isPartitioned()
        ? new RoundsEnd(
            record.id().position().value(), lineage.tokenEpoch(record.id().epoch()), 0, null)
        : null;
  }

  private void addPrepared(LogRecord record, Round round) {
    if (share.hasEqualLayout()) {
      edits.add(record.edit());
      record.edit().parts().forEach(part -> take(part, record));
    } else {
      Part encoded = ((Edit.Prepare) record.edit()).commit();
      addCommit(
          (Edit.Commit) EditCodec.fromBytes(record.bytesOf(encoded)),
          record,
          Edit.Copy.NO_SEQS,
          round.lastSeq());
    }
  }

  private void add(LogRecord record) {
    switch (record.edit()) {
      case Edit.Commit commit when stream == 0 ->
          addCommit(commit, record, commit.firstSeq(), commit.lastSeq());
      case Edit.Commit sweep -> addCommit(sweep, record, Edit.Copy.NO_SEQS, Edit.Copy.NO_SEQS);
      case Edit.Merge merge ->
          edits.add(
              new Edit.Merge(
                  merge.inputs().stream().map(this::renamed).toList(),
                  merge.output().map(part -> take(part, record)),
                  merge.rounds().stream().map(part -> take(part, record)).toList(),
                  merge.deleted(),
                  merge.patches()));
      case Edit.Publish(Round round, boolean appliesPrepared, _) -> {
        if (stream == 0) {
          edits.add(new Edit.Publish(round, appliesPrepared && share.hasEqualLayout()));
        }
      }
      case Edit.Configure configure ->
          edits.add(new Edit.Configure(configure.config(), keysOf(configure.keys(), record)));
      default -> {
        edits.add(record.edit());
        record.edit().parts().forEach(part -> take(part, record));
      }
    }
  }

  private void addCommit(Edit.Commit commit, LogRecord record, long firstSeq, long lastSeq) {
    List<Part> segments =
        commit.segments().stream()
            .filter(part -> takes(part.id()))
            .map(part -> take(part, record))
            .toList();
    edits.add(
        new Edit.Commit(
            firstSeq,
            lastSeq,
            commit.servedMillis(),
            segments,
            keysOf(commit.keys(), record),
            commit.removals().stream()
                .filter(each -> takes(each.segment()))
                .map(each -> new Edit.Removal(renamed(each.segment()), each.positions()))
                .toList(),
            commit.patchings().stream()
                .filter(each -> takes(each.segment()))
                .map(each -> new Edit.Patching(renamed(each.segment()), each.patches()))
                .toList()));
  }

  private Optional<Part> keysOf(Optional<Part> keys, LogRecord record) {
    return keys.filter(part -> takes(part.id())).map(part -> take(part, record));
  }

  /** In the order of the edits' parts. */
  private Part take(Part part, LogRecord record) {
    if (part.inline()) {
      inlineParts.put(part.blob(), record.bytesOf(part));
    } else {
      files.add(part.blob());
    }
    return share.rename(stream, part);
  }

  private boolean takes(PartId id) {
    return share.takes(stream, id.kind());
  }

  private PartId renamed(PartId id) {
    return share.rename(stream, id);
  }
}
