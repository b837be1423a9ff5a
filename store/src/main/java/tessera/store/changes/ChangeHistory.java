package tessera.store.changes;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import tessera.index.listing.Partitioner;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tessera.store.id.GroupId;
import tessera.store.part.Namesakes;

/**
 * The changes that one state remembers.
 *
 * @param runs by their last seqs, oldest first
 * @param knownAfterSeq they have the id of every listing that a later seq has changed
 * @param share runs that came from a cluster of another layout may have other ids than this
 *     group's, which would look like deletes
 */
public record ChangeHistory(List<IdRun> runs, long knownAfterSeq, GroupId share) {
  public ChangeHistory {
    runs =
        runs.isEmpty()
            ? List.of()
            : Namesakes.toldApart(
                runs.stream().sorted(Comparator.comparingLong(IdRun::lastSeq)).toList(),
                (run, part) -> new IdRun(part, run.extent(), run.lastSeq()));
  }

  /** That of a state which remembers none up to its own seq. */
  public static ChangeHistory startingAt(long seq) {
    return new ChangeHistory(List.of(), seq, GroupId.SOLE);
  }

  /** The same, as a group of another layout has it. */
  public ChangeHistory sharedWith(GroupId group) {
    return new ChangeHistory(runs, knownAfterSeq, group);
  }

  /** With that of another partition, at the same seq. */
  public ChangeHistory and(ChangeHistory other) {
    return with(other.runs.stream()).forgetting(Math.max(knownAfterSeq, other.knownAfterSeq));
  }

  /** Throws {@code snapshot_expired} unless it has all the changes after a seq. */
  public void requireKnownSince(long seq) {
    if (seq < knownAfterSeq) {
      throw ChangeScan.unknown("only the changes after seq " + knownAfterSeq + " are all known");
    }
  }

  boolean isOwn(BytesRef id) {
    return !share.isPartitioned()
        || Partitioner.partitionOf(id, share.partitions()) == share.partition();
  }

  /** A commit that does not say what it has changed ends the history, whatever its reason was. */
  public ChangeHistory afterCommit(List<IdRun> own, long lastSeq) {
    return own.isEmpty() ? forgetting(lastSeq) : with(own.stream());
  }

  /** A merge with no output gives its inputs up. */
  public ChangeHistory afterMerge(List<IdRun> inputs, Optional<IdRun> output) {
    var others = new ArrayList<>(runs);
    others.removeAll(inputs);
    return output.isEmpty()
        ? forgetting(IdRun.lastSeqOf(inputs))
        : new ChangeHistory(others, knownAfterSeq, share).with(output.stream());
  }

  /** A field that becomes a vector rounds the values that were stored, and no run names those. */
  public ChangeHistory afterSchemaChange(Schema before, Schema after, long seq) {
    return after.vectorFields().stream().allMatch(field -> hasVector(before, field))
        ? this
        : forgetting(seq);
  }

  private static boolean hasVector(Schema schema, Field field) {
    return schema.vectorFields().stream()
        .anyMatch(own -> own.name().equals(field.name()) && own.dimensions() == field.dimensions());
  }

  public ChangeHistory within(long keptBytes) {
    List<IdRun> spare = beyond(keptBytes);
    return spare.isEmpty() ? this : forgetting(IdRun.lastSeqOf(spare));
  }

  public ChangeHistory forgetting(long throughSeq) {
    return new ChangeHistory(
        runs.stream().filter(run -> run.lastSeq() > throughSeq).toList(),
        Math.max(knownAfterSeq, throughSeq),
        share);
  }

  private ChangeHistory with(Stream<IdRun> more) {
    return new ChangeHistory(Stream.concat(runs.stream(), more).toList(), knownAfterSeq, share);
  }

  /** The oldest runs, as far as the others come to so many bytes without them. */
  public List<IdRun> beyond(long keptBytes) {
    int count = runs.size();
    for (long bytes = 0; count > 0 && bytes < keptBytes; ) {
      bytes += runs.get(--count).part().lengthBytes();
    }
    return runs.subList(0, count);
  }
}
