package tessera.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.index.listing.BatchShare;
import tessera.index.listing.BatchSplitter;
import tessera.index.listing.Partitioner;
import tessera.index.schema.Schema;
import tessera.store.config.Config;
import tessera.store.id.Epoch;
import tessera.store.id.GroupId;
import tessera.store.round.Attempt;
import tessera.store.round.Proposal;
import tessera.store.round.Round;
import tessera.store.round.Verdict;
import tessera.store.round.Vote;
import tessera.store.write.epoch.PartitionWriter;

/** Stands in for the primary of two partitions, towards the builder of the first. */
final class ScriptedPrimary {
  static final GroupId GROUP = new GroupId(0, 2);

  /** Ids of that partition. */
  static final List<String> IDS =
      IntStream.range(0, 1000)
          .mapToObj(n -> "k" + n)
          .filter(id -> Partitioner.partitionOf(id, 2) == 0)
          .toList();

  Epoch epoch = new Epoch(50);
  long round = 1;
  long seq;
  private long attempts;
  private long batches;

  static PartitionWriter writerOf(Rig builder) {
    return (PartitionWriter) builder.writer;
  }

  /** Gives the votes that have come, and later ones as they do. */
  static List<Vote> send(Rig builder, Proposal proposal) {
    List<Vote> votes = new ArrayList<>();
    writerOf(builder).propose(proposal, votes::add);
    builder.loop.settle();
    return votes;
  }

  static void send(Rig builder, Round... rounds) {
    writerOf(builder).deliver(List.of(rounds));
    builder.loop.settle();
  }

  Proposal.Entry entry(String ndjson) {
    BatchShare share =
        BatchSplitter.split(ndjson.getBytes(UTF_8), 2, Schema.listings(), _ -> {})
            .orElseThrow()
            .shares()
            .getFirst();
    assertThat(share.partition()).isZero();
    return new Proposal.Entry(++batches, share, false);
  }

  Proposal propose(boolean prepares, List<Proposal.Entry> entries) {
    return new Proposal(new Attempt(epoch, ++attempts), round, prepares, entries);
  }

  Proposal propose(String... ndjson) {
    return propose(true, Stream.of(ndjson).map(this::entry).toList());
  }

  /** Commits the round with all its batches. */
  Round decide(Proposal proposal) {
    return decide(proposal.attempt(), proposal.entries().size(), List.of(0), null);
  }

  /** Commits a round in which only the other partition has lines, if any does. */
  Round decideWithout(int seqs, @Nullable Config config) {
    return decide(new Attempt(epoch, ++attempts), seqs, List.of(), config);
  }

  Round decide(Attempt attempt, int seqs, List<Integer> prepared, @Nullable Config config) {
    Round decided = new Round(round, attempt, seq + 1, seq + seqs, 20 * round, prepared, config);
    round++;
    seq += seqs;
    return decided;
  }

  void save(Rig builder, String ndjson) {
    Proposal proposal = propose(ndjson);
    Vote vote = send(builder, proposal).getFirst();
    assertThat(vote.verdicts()).singleElement().isInstanceOf(Verdict.Accepted.class);
    assertThat(vote.prepared()).isTrue();
    send(builder, decide(proposal));
  }
}
