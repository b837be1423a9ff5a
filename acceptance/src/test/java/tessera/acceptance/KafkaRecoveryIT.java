package tessera.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;
import static tessera.acceptance.Launcher.tessera;
import static tessera.acceptance.Sink.FIRST_PARTITION;
import static tessera.acceptance.TwoSites.COORDINATOR;
import static tessera.acceptance.TwoSites.Site.NEAR;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.client.Tessera;

/** The manual's sink, beside a cluster that loses writes. */
@Timeout(900)
class KafkaRecoveryIT {
  @TempDir(cleanup = ON_SUCCESS)
  Path directory;

  private TwoSites cluster;
  private Sink sink;
  private int partitions = 1;

  @BeforeEach
  void startKafka() throws Exception {
    cluster = new TwoSites(directory);
    sink = new Sink(directory, List.of(cluster.http(1), cluster.http(2)));
  }

  @AfterEach
  void stopServers() throws Exception {
    IOUtils.close(() -> cluster.close(), () -> sink.close());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aRestoredClusterIsBroughtUpToDateThoughKeysHaveMoved(int count) throws Exception {
    partitions = count;
    feedAndBackUp(Map.of());
    sink.send(0, 200, "after the backup");
    sink.growTopic(2);
    sink.send(0, 100, "latest");
    sink.send(100, 200, null);
    sink.awaitRightIndex();

    restore();
    sink.awaitRightIndex();

    sink.kafka.killWorker();
    restore();
    assertThat(sink.indexedTitles()).hasSize(200);
    sink.kafka.startWorker();
    sink.awaitRightIndex();
  }

  @Test
  void aRewindThatStopsShortOfTheBackupHidesNoLoss() throws Exception {
    feedAndBackUp(Map.of());
    long backedUp = sink.committed().get(FIRST_PARTITION).offset();
    sink.send(0, 100, "after the backup");
    sink.awaitRightIndex();
    sink.stop();
    restore();

    sink.moveFirstPartitionTo(backedUp + 40);
    sink.ask("PUT", "resume", "");

    sink.awaitRightIndex();
  }

  @Test
  void aFloorAboveWhatARestoreLostStopsTheSinkUntilTheNextRestore() throws Exception {
    feedAndBackUp(Map.of());
    sink.send(200, 210, "after the backup");
    sink.awaitRightIndex();
    sink.stop();
    restore();
    try (Tessera client = sink.connect()) {
      client.raiseVersionFloor(System.currentTimeMillis() * 1_000_000);
    }
    sink.ask("PUT", "resume", "");
    sink.awaitFailure("restore again");
    assertThat(sink.read(Sink.DEAD_LETTERS)).isEmpty();

    sink.ask("PUT", "stop", "");
    restore();
    tessera(0, "set", "--to", cluster.http(1), "--version-unit", "none");
    sink.ask("PUT", "resume", "");
    sink.awaitRightIndex();
  }

  @Test
  void aRestoreThatNeedsCompactedTombstonesStopsTheSinkUntilItStartsOver() throws Exception {
    feedAndBackUp(
        Map.of(
            "cleanup.policy", "compact",
            "delete.retention.ms", "1000",
            "segment.ms", "1000",
            "min.cleanable.dirty.ratio", "0"));
    sink.send(100, 200, null);
    sink.awaitRightIndex();
    Sink.await(
        () -> {
          // Only a new record closes a segment, and so lets it be compacted.
          int next = 100 + sink.titles.size();
          sink.send(next, next + 1, "latest");
          assertThat(sink.read(FIRST_PARTITION)).noneMatch(each -> each.value() == null);
        });
    sink.awaitRightIndex();

    restore();
    sink.awaitFailure("delete.retention.ms");
    // That brings no tombstone back.
    sink.setForTopic(Sink.TOPIC, "delete.retention.ms", "" + Long.MAX_VALUE / 2);
    sink.followManual("Starting over");
    sink.awaitFailure("from offset 100, where compaction");

    loseCluster();
    cluster.init(Release.THIS);
    startNodes();
    sink.ask("POST", "restart?includeTasks=true", "");
    sink.awaitFailure("it is another cluster");
    assertThat(sink.indexedTitles()).isEmpty();
    sink.followManual("Starting over");
    sink.awaitRightIndex();
  }

  @Test
  void whatARecoveryGaveUpIsWrittenAgainAndANewClusterIsFollowed() throws Exception {
    String id = cluster.init(Release.THIS);
    cluster.start(NEAR, 1, 2);
    cluster.awaitHealth(1, 2);
    cluster.start(NEAR, 3);
    cluster.awaitHealth(1, 2, 3);
    feed(Map.of());

    // With no coordinator, that standby stays in the group while it misses writes.
    cluster.awaitHealth(1, 2, 3);
    int behind = cluster.primary(1) == 3 ? 2 : 3;
    int[] others = IntStream.of(1, 2, 3).filter(node -> node != behind).toArray();
    cluster.kill(COORDINATOR, behind);
    sink.send(0, 100, "given up");
    sink.send(100, 200, null);
    sink.awaitRightIndex();
    cluster.lose(others);
    cluster.startCoordinator();
    cluster.start(NEAR, 1, 2, 3);
    cluster.awaitMeeting(behind, others[0], others[1]);
    cluster.recover(0, behind);
    sink.awaitRightIndex();

    cluster.awaitHealth(1, 2, 3);
    cluster.kill(1, 2, 3);
    cluster.lose(COORDINATOR, 3);
    cluster.init(Release.THIS, "--cluster-id", id);
    cluster.start(NEAR, 1, 2);
    cluster.awaitMeeting(1, 2);
    cluster.recover(0, 1, "--new-cluster", "--nodes=n1,n2");
    sink.send(200, 210, "in the new cluster");
    sink.awaitRightIndex();
  }

  @Test
  void anUpgradeBesideARestoredClusterNeedsNoRecordThatWasRead() throws Exception {
    cluster.init(Release.THIS);
    startNodes();
    cluster.save(1, "kept");
    tessera(0, "backup", "take", "--to", cluster.http(1), "--dir", directory.resolve("backups"));
    restore();
    sink.createTopic(1, Map.of());
    sink.send(0, 5, null);
    sink.expireBefore(5);
    var old = Map.of(FIRST_PARTITION, new OffsetAndMetadata(5));
    sink.admin.alterConsumerGroupOffsets("connect-tessera", old).all().get();

    sink.start();
    Sink.await(() -> assertThat(sink.committed().get(FIRST_PARTITION).metadata()).isNotEmpty());
    sink.titles.put("kept", "");
    sink.send(0, 5, "new");
    sink.awaitRightIndex();
  }

  @Test
  void aRestoreThatNeedsAReplacedTopicStopsTheSink() throws Exception {
    feedAndBackUp(Map.of());
    sink.send(0, 50, null);
    sink.awaitRightIndex();
    sink.stop();
    sink.replaceTopic(1);
    Sink.await(() -> assertThat(sink.committed()).isEmpty());
    restore();

    sink.ask("PUT", "resume", "");
    sink.awaitFailure("has lost writes from the topic");

    sink.send(0, 50, "listed again");
    sink.set("accept.gaps.until", "2200-01-01T00:00:00Z");
    sink.awaitRightIndex();
  }

  private void feed(Map<String, String> topicSettings) throws Exception {
    sink.createTopic(1, topicSettings);
    sink.send(0, 200, "first");
    sink.start();
    sink.awaitRightIndex();
  }

  private void feedAndBackUp(Map<String, String> topicSettings) throws Exception {
    cluster.init(Release.THIS, "--partitions=" + partitions);
    startNodes();
    feed(topicSettings);
    tessera(0, "backup", "take", "--to", cluster.http(1), "--dir", directory.resolve("backups"));
  }

  private void restore() throws Exception {
    loseCluster();
    cluster.startCoordinator("--new");
    for (int node = 1; node < nodes().length; node += 2) {
      tessera(
          0,
          "restore",
          "--from=" + directory.resolve("backups"),
          "--name=" + TwoSites.name(node),
          "--data=" + cluster.server(node).data(),
          "--coordinators=" + cluster.http(COORDINATOR),
          node == 1 ? "--partitions=" + partitions : place(node));
    }
    startNodes();
  }

  private void loseCluster() throws Exception {
    cluster.lose(nodes());
    cluster.lose(COORDINATOR);
  }

  private void startNodes() throws Exception {
    for (int node : nodes()) {
      String[] options = partitions == 1 ? new String[0] : new String[] {place(node)};
      cluster.start(NEAR, node, Release.THIS, List.of(), options);
    }
    Sink.await(() -> assertThat(IntStream.of(nodes())).allMatch(cluster::serves));
  }

  /** Two for each group. */
  private int[] nodes() {
    return IntStream.rangeClosed(1, partitions == 1 ? 2 : 2 + 2 * partitions).toArray();
  }

  private static String place(int node) {
    return "--partition=" + (node <= 2 ? "primary" : (node - 3) / 2);
  }
}
