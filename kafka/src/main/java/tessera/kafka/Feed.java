package tessera.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.client.SourceOffset;
import tessera.client.TesseraException;
import tessera.kafka.Checkpoint.End;
import tessera.kafka.Checkpoint.Layout;
import tessera.kafka.PartitionProgress.Step;

/** Keeps the index in step with a task's Kafka partitions. */
final class Feed {
  private static final Logger LOG = LoggerFactory.getLogger(Feed.class);

  private record Ends(Map<TopicPartition, End> readable, Map<TopicPartition, End> sent) {}

  private final SinkTaskContext context;
  private final SinkConfig config;
  private final Brokers brokers;
  private final CheckpointCopies copies;
  private final Index index;
  private final DeadLetters deadLetters;

  /** Where the consumer stood in each partition whose checkpoint is yet to be read. */
  private final Map<TopicPartition, Long> opened = new HashMap<>();

  private final Map<TopicPartition, PartitionProgress> partitions = new HashMap<>();

  /** Their records are dropped until the consumer has been sent to their checkpoints. */
  private final Set<TopicPartition> misplaced = new HashSet<>();

  /**
   * Those that had a leader when this poll's work began. The others wait, as another task's would.
   */
  private final Map<TopicPartition, PartitionProgress> online = new HashMap<>();

  /** Nothing is written to a cluster before it has shown that it is the one that these have fed. */
  private final Set<TopicPartition> proven = new HashSet<>();

  private Set<TopicPartition> wereOffline = Set.of();

  /** Nothing is written before each checkpoint has a copy. */
  private boolean allAreCopied;

  Feed(
      SinkTaskContext context,
      SinkConfig config,
      Brokers brokers,
      CheckpointCopies copies,
      Index index) {
    this.context = context;
    this.config = config;
    this.brokers = brokers;
    this.copies = copies;
    this.index = index;
    this.deadLetters = new DeadLetters(context.errantRecordReporter(), config.toleratesErrors());
  }

  void open(Collection<TopicPartition> assigned) {
    close(assigned);
    for (TopicPartition partition : assigned) {
      if (CheckpointCopies.areIn(partition)) {
        // A topics.regex has matched it. A converter would fail on its records.
        context.pause(partition);
      } else {
        opened.put(partition, brokers.position(partition));
      }
    }
  }

  void close(Collection<TopicPartition> revoked) {
    opened.keySet().removeAll(revoked);
    partitions.keySet().removeAll(revoked);
    misplaced.removeAll(revoked);
  }

  void saveCopies() {
    Map<TopicPartition, Checkpoint> checkpoints = new HashMap<>();
    partitions.forEach((each, progress) -> checkpoints.put(each, progress.checkpoint()));
    copies.save(checkpoints);
    allAreCopied = true;
  }

  boolean hasNewPartitions() {
    return !opened.isEmpty();
  }

  /**
   * Writes a poll's records, if any, and checks what earlier writes rest on. If it throws, the same
   * records must come again.
   */
  void put(Collection<SinkRecord> records) {
    try {
      findOnline();
      long nowMillis = System.currentTimeMillis();
      // In this order, the records and the ends are known to be of the layout.
      var ends =
          new Ends(
              brokers.ends(online.keySet(), IsolationLevel.READ_COMMITTED, nowMillis),
              brokers.ends(online.keySet(), IsolationLevel.READ_UNCOMMITTED, nowMillis));
      followLayouts();
      if (!proven.containsAll(online.keySet())) {
        rewindAll(honoured());
        followCluster(nowMillis);
        proven.addAll(online.keySet());
      }
      if (!allAreCopied) {
        saveCopies();
      }
      followLeaders(ends);
      Map<TopicPartition, Step> steps = plan(records, nowMillis);
      commitAhead(steps, ends);
      write(steps, ends);
    } catch (TesseraException failure) {
      // A client keeps to its cluster, which may have given way to a restored one.
      index.close();
      proven.clear();
      throw failure;
    }
    misplaced.forEach(
        each -> context.offset(each, progress(each).checkpoint().position().offset()));
    misplaced.clear();
  }

  /** All of them or none, since Connect commits any that is left out with no metadata. */
  Map<TopicPartition, OffsetAndMetadata> commits(Map<TopicPartition, OffsetAndMetadata> delivered) {
    Map<TopicPartition, OffsetAndMetadata> commits = new HashMap<>();
    Map<TopicPartition, OffsetAndMetadata> fed = new HashMap<>(delivered);
    fed.keySet().removeIf(CheckpointCopies::areIn);
    if (partitions.keySet().containsAll(fed.keySet())) {
      fed.forEach(
          (partition, limit) -> {
            Checkpoint checkpoint = progress(partition).checkpoint();
            long offset = Math.min(limit.offset(), checkpoint.position().offset());
            commits.put(partition, checkpoint.committedAt(offset));
          });
    }
    return commits;
  }

  private void findOnline() {
    Set<TopicPartition> assigned = new HashSet<>(partitions.keySet());
    assigned.addAll(opened.keySet());
    Set<TopicPartition> offline = brokers.offline(assigned);
    Map<TopicPartition, Long> ready = new HashMap<>(opened);
    ready.keySet().removeAll(offline);
    loadCheckpoints(ready);
    online.clear();
    online.putAll(partitions);
    online.keySet().removeAll(offline);
    for (TopicPartition each : offline) {
      if (partitions.containsKey(each)) {
        // The consumer may have fetched records before the leader went.
        misplaced.add(each);
      }
    }
    if (!offline.equals(wereOffline) && !offline.isEmpty()) {
      LOG.warn("Going on without {} until Kafka has their leaders", offline);
    }
    wereOffline = offline;
  }

  private void loadCheckpoints(Map<TopicPartition, Long> ready) {
    // A lack of the right to ask this should show now, and not at the first gap.
    ready.keySet().stream()
        .map(TopicPartition::topic)
        .distinct()
        .forEach(topic -> brokers.leastIfCompacted(topic, List.of()));
    Map<TopicPartition, Checkpoint> copied =
        ready.isEmpty() ? Map.of() : copies.load(ready.keySet().iterator().next().topic());
    ready.forEach(
        (each, offset) -> {
          partitions.put(each, new PartitionProgress(each, offset, copied, brokers, index, config));
          opened.remove(each);
          misplaced.add(each);
          proven.clear();
          allAreCopied = false;
        });
  }

  private void followLayouts() {
    Map<String, Layout> layouts = new HashMap<>();
    online.forEach(
        (partition, progress) -> {
          if (progress.follow(layouts.computeIfAbsent(partition.topic(), brokers::layout))) {
            misplaced.add(partition);
          }
        });
  }

  /** The ends are asked for last, so that no other task can have written past them. */
  private void followCluster(long nowMillis) {
    Map<Long, SourceOffset> written =
        index.raiseOffsets(
            online.values().stream()
                .map(each -> new SourceOffset(each.log(), 0, End.ANY_EPOCH))
                .toList());
    brokers
        .ends(online.keySet(), IsolationLevel.READ_UNCOMMITTED, nowMillis)
        .forEach(
            (each, end) ->
                progress(each)
                    .followCluster(requireNonNull(written.get(progress(each).log())), end));
  }

  /** What a former leader gave is read again, since the new one may lack it. */
  private void followLeaders(Ends ends) {
    online.forEach(
        (partition, progress) -> {
          if (progress.followLeader(requireNonNull(ends.sent.get(partition)))) {
            misplaced.add(partition);
          }
        });
  }

  private void rewindAll(Predicate<String> honoured) {
    partitions.forEach(
        (partition, progress) -> {
          if (progress.rewind(honoured)) {
            misplaced.add(partition);
          }
        });
  }

  private Map<TopicPartition, Step> plan(Collection<SinkRecord> records, long nowMillis) {
    Map<TopicPartition, List<SinkRecord>> polled =
        records.stream()
            .collect(
                groupingBy(
                    each ->
                        new TopicPartition(each.originalTopic(), each.originalKafkaPartition())));
    Map<TopicPartition, Step> steps = new HashMap<>();
    online.forEach(
        (each, progress) -> {
          if (!misplaced.contains(each)) {
            steps.put(each, progress.plan(polled.getOrDefault(each, List.of()), nowMillis));
          }
        });
    return steps;
  }

  /** Kafka and the cluster learn how far a write goes before the index has any of it. */
  private void commitAhead(Map<TopicPartition, Step> steps, Ends ends) {
    Map<TopicPartition, Checkpoint> begun = new HashMap<>();
    List<SourceOffset> reached = new ArrayList<>();
    steps.forEach(
        (each, step) -> {
          if (!step.records().isEmpty()) {
            End sent = requireNonNull(ends.sent.get(each));
            begun.put(each, progress(each).begin(step, sent));
            reached.add(new SourceOffset(progress(each).log(), step.offset(), sent.leaderEpoch()));
          }
        });
    if (!begun.isEmpty()) {
      brokers.commitAll(begun);
      index.raiseOffsets(reached);
    }
  }

  private void write(Map<TopicPartition, Step> steps, Ends ends) {
    var delivery = new Delivery(config, index, brokers);
    int done =
        delivery.send(steps.values().stream().flatMap(step -> step.records().stream()).toList());
    // The last token stands for the earlier writes only if none was lost before it was given.
    List<String> tokens = delivery.tokens();
    Predicate<String> honoured = honoured();
    rewindAll(honoured);
    if (!tokens.stream().limit(Math.max(0, tokens.size() - 1)).allMatch(honoured)) {
      misplaced.addAll(steps.keySet());
      return;
    }
    deadLetters.send(delivery.badRecords(), delivery.unappliedRecords());
    for (Map.Entry<TopicPartition, Step> each : steps.entrySet()) {
      TopicPartition partition = each.getKey();
      Step step = each.getValue();
      int share = Math.min(done, step.records().size());
      boolean whole = share == step.records().size();
      done -= share;
      if (!misplaced.contains(partition) && (whole || share > 0)) {
        advance(partition, whole ? step : step.first(share), tokens, ends);
      }
      if (!whole) {
        misplaced.add(partition);
      }
    }
  }

  private void advance(TopicPartition partition, Step step, List<String> tokens, Ends ends) {
    PartitionProgress progress = progress(partition);
    progress.advance(
        step,
        tokens.isEmpty() ? progress.checkpoint().position().token() : tokens.get(tokens.size() - 1),
        requireNonNull(ends.readable.get(partition)),
        requireNonNull(ends.sent.get(partition)));
  }

  /** Asks about each token once. */
  private Predicate<String> honoured() {
    Map<String, Boolean> answers = new HashMap<>();
    return token -> answers.computeIfAbsent(token, index::honours);
  }

  private PartitionProgress progress(TopicPartition partition) {
    return requireNonNull(partitions.get(partition));
  }
}
