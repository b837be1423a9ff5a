package tessera.cluster.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.cluster.net.Loopback.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.cluster.group.ClusterRecord;
import tessera.cluster.group.Coordinator.Versioned;
import tessera.cluster.group.Member;
import tessera.cluster.group.Roster;
import tessera.cluster.net.CuttableLink;
import tessera.store.config.Config;
import tessera.store.config.Limits;

@Timeout(120)
class ClusterRecordStoreTest {
  private static final Config CONFIG = new Config("{}", Limits.DEFAULT);
  private static final ClusterRecord FIRST = new ClusterRecord(1, CONFIG, Roster.INITIAL);
  private static final Versioned CREATED = new Versioned(FIRST, 0);

  @TempDir Path directory;
  private Ensemble ensemble;
  private ClusterRecordStore keeper;

  @BeforeEach
  void create() throws Exception {
    ensemble = new Ensemble(directory);
    keeper = new ClusterRecordStore(ensemble.addresses, CoordinatorTls.NONE);
    eventually("the record is created", () -> keeper.createIfAbsent(FIRST).equals(FIRST));
  }

  @AfterEach
  void stop() {
    ensemble.close();
  }

  private static ClusterRecord claimedBy(String name) {
    return FIRST.with(Roster.INITIAL.claimedBy(new Member(name, 1, 1, "h:1", "h:2", "")));
  }

  /** Repeats a call that a slow disk or an election left without an answer. */
  private static <T> T answered(Callable<T> call) throws Exception {
    var answer = new AtomicReference<T>();
    eventually("an answer", () -> answer.compareAndSet(null, call.call()));
    return answer.get();
  }

  @Test
  void followersThatTakeSecondsToSyncStayInTheQuorum() throws Exception {
    var session = new ZooKeeper(ensemble.addresses.getFirst().toString(), 60_000, _ -> {});
    try {
      answered(
          () -> ClusterRecordStore.readIn(session, ClusterRecordStore.pathOf(1, FIRST.group())));
      var outcome = new CompletableFuture<Code>();
      synchronized (logOf(1)) {
        synchronized (logOf(2)) {
          synchronized (logOf(3)) {
            session.setData(
                "/", new byte[0], -1, (code, _, _, _) -> outcome.complete(Code.get(code)), "");
            Thread.sleep(3_000);
          }
        }
      }
      assertThat(outcome.get()).isEqualTo(Code.OK);
    } finally {
      session.close();
    }
  }

  /** ZooKeeper holds this object's monitor while it writes and syncs. */
  private Object logOf(int id) throws ReflectiveOperationException {
    var log = FileTxnSnapLog.class.getDeclaredField("txnLog");
    log.setAccessible(true);
    return log.get(ensemble.peer(id).getTxnFactory());
  }

  @Test
  void theFirstCreationStands() throws Exception {
    var other = new ClusterRecord(2, CONFIG, Roster.INITIAL);
    assertThat(answered(() -> keeper.createIfAbsent(other))).isEqualTo(FIRST);
    assertThat(answered(keeper::read)).contains(CREATED);
  }

  @Test
  void ofRivalWritersExactlyOneWinsAndItsWriteLandsOnce() throws Exception {
    List<Callable<Optional<Versioned>>> rivals =
        Stream.of("a", "b", "c", "d")
            .<Callable<Optional<Versioned>>>map(
                name -> () -> answered(() -> keeper.compareAndSet(CREATED, claimedBy(name))))
            .toList();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Versioned> won =
          threads.invokeAll(rivals).stream()
              .map(Future::resultNow)
              .flatMap(Optional::stream)
              .toList();
      assertThat(won).singleElement().extracting(Versioned::version).isEqualTo(1);
      assertThat(answered(keeper::read)).contains(won.getFirst());
    }
  }

  @Test
  void theRightVersionWithOtherContentIsRefused() throws Exception {
    var rolledBack = new Versioned(claimedBy("a"), 0);
    assertThat(answered(() -> keeper.compareAndSet(rolledBack, claimedBy("b")))).isEmpty();
    assertThat(answered(keeper::read)).contains(CREATED);
  }

  @Test
  void aReadGoesThroughTheQuorumsLog() throws Exception {
    var sessions = new FreshSessions(ensemble.addresses.subList(0, 1), CoordinatorTls.NONE);
    long transactions =
        answered(
            () ->
                sessions.race(
                    session -> {
                      long before = session.setData(ClusterRecordStore.ROOT, null, -1).getMzxid();
                      for (int read = 0; read < 3; read++) {
                        assertThat(ClusterRecordStore.readIn(session, ClusterRecordStore.PATH))
                            .contains(CREATED);
                      }
                      return session.setData(ClusterRecordStore.ROOT, null, -1).getMzxid() - before;
                    }));
    assertThat(transactions).isGreaterThan(3);
  }

  @Test
  void aCallThatBeginsAndTakesNineSecondsEndsInTheEnd() throws Exception {
    var sessions = new FreshSessions(ensemble.addresses, CoordinatorTls.NONE);
    FreshSessions.Call<String> slow =
        _ -> {
          Thread.sleep(9_000);
          return "done";
        };
    assertThat(answered(() -> sessions.race(slow))).isEqualTo("done");
  }

  @Test
  void aFrozenServerIsNotWaitedFor() throws Exception {
    try (var frozen = new CuttableLink(ensemble.addresses.get(0))) {
      frozen.cut();
      var through =
          new ClusterRecordStore(
              List.of(frozen.address(), ensemble.addresses.get(1)), CoordinatorTls.NONE);
      assertThat(answered(() -> through.compareAndSet(CREATED, claimedBy("a")))).isPresent();
      assertThatThrownBy(
              new ClusterRecordStore(List.of(frozen.address()), CoordinatorTls.NONE)::read)
          .isInstanceOf(IOException.class);
    }
  }

  @Test
  void anEmptyMemberAndAStaleOneWaitForTheIntactOne() throws Exception {
    ensemble.stop(1);
    Versioned newest = answered(() -> keeper.compareAndSet(CREATED, claimedBy("a"))).orElseThrow();
    ensemble.stop(2);
    ensemble.stop(3);

    ensemble.start(1, ensemble.data(1), false);
    ensemble.start(2, directory.resolve("wiped"), false);
    for (int i = 0; i < 4; i++) {
      assertThatThrownBy(keeper::read).isInstanceOf(IOException.class);
    }
    ensemble.start(3, ensemble.data(3), false);
    assertThat(answered(keeper::read)).contains(newest);
  }

  @Test
  void aDirectoryIsNotTakenAsNewNorByAnotherMember() {
    ensemble.stop(1);
    assertThatThrownBy(() -> ensemble.start(1, ensemble.data(1), true))
        .hasMessageContaining("Leave out --new");
    ensemble.stop(2);
    assertThatThrownBy(() -> ensemble.start(2, ensemble.data(1), false))
        .hasMessageContaining("belongs to coordinator 1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMemberThatStoppedBeforeItStoredItsEpochStartsAndVotes(boolean hadBegunTo) throws Exception {
    ensemble.stop(3);
    Versioned newest = answered(() -> keeper.compareAndSet(CREATED, claimedBy("a"))).orElseThrow();
    ensemble.stop(1);
    ensemble.stop(2);
    Path files = ensemble.data(1).resolve("version-2");
    Files.writeString(files.resolve("currentEpoch"), "0");
    if (hadBegunTo) {
      Files.writeString(files.resolve("currentEpoch.tmp"), "");
    }

    ensemble.start(1, ensemble.data(1), false);
    ensemble.start(3, ensemble.data(3), false);

    assertThat(answered(keeper::read)).contains(newest);
  }

  @Test
  void aServerThatTakesSecondsForACallIsWaitedForInTheEnd() throws Exception {
    try (var slow = new CuttableLink(ensemble.addresses.get(0))) {
      slow.delay(Duration.ofMillis(200));
      var through = new ClusterRecordStore(List.of(slow.address()), CoordinatorTls.NONE);

      assertThat(answered(() -> through.compareAndSet(CREATED, claimedBy("a")))).isPresent();
    }
  }
}
