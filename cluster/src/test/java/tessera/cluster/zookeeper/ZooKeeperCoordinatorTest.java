package tessera.cluster.zookeeper;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.cluster.net.Loopback.eventually;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tessera.cluster.group.ClusterRecord;
import tessera.cluster.group.Coordinator.Server;
import tessera.cluster.group.Coordinator.Sighting;
import tessera.cluster.group.Coordinator.Versioned;
import tessera.cluster.group.Member;
import tessera.cluster.group.Placements;
import tessera.cluster.group.Roster;
import tessera.cluster.net.Address;
import tessera.cluster.net.CuttableLink;
import tessera.store.config.Config;
import tessera.store.config.Limits;
import tessera.store.id.Epoch;
import tessera.store.id.GroupId;
import tessera.store.id.LogId;
import tessera.store.id.LogPosition;

@Timeout(120)
class ZooKeeperCoordinatorTest {
  private static final Duration SESSION = Duration.ofSeconds(3);

  private final List<ZooKeeperCoordinator> clients = new ArrayList<>();
  private Ensemble ensemble;
  private ZooKeeperCoordinator observer;

  @BeforeEach
  void start(@TempDir Path directory) throws Exception {
    ensemble = new Ensemble(directory);
    observer = client(ensemble.addresses, SESSION);
  }

  @AfterEach
  void stop() {
    clients.forEach(ZooKeeperCoordinator::close);
    ensemble.close();
  }

  private ZooKeeperCoordinator client(List<Address> addresses, Duration session) {
    clients.add(new ZooKeeperCoordinator(addresses, CoordinatorTls.NONE, Runnable::run, session));
    return clients.getLast();
  }

  private ZooKeeperCoordinator registered(Member member) {
    ZooKeeperCoordinator client = client(ensemble.addresses, Duration.ofSeconds(60));
    client.register(member);
    return client;
  }

  private static Member member(String name, long incarnation) {
    return new Member(name, incarnation, 1, "h:" + incarnation, "h:80", "");
  }

  private Optional<List<Member>> members() throws Exception {
    var answer = new CompletableFuture<Optional<List<Member>>>();
    observer.members(answer::complete);
    return answer.get(3, SECONDS);
  }

  private void awaitMembers(Member... expected) throws Exception {
    eventually(
        "members " + List.of(expected), () -> members().equals(Optional.of(List.of(expected))));
  }

  @Test
  void eachClusterHasItsLastNotedCommit() throws Exception {
    createPartitionedCluster();
    for (int position = 1; position <= 2; position++) {
      var committed = new LogId(new Epoch(3), new LogPosition(position));
      eventually(
          "it is noted",
          () -> {
            var isNoted = new CompletableFuture<Boolean>();
            observer.noteCommit(1, committed, isNoted::complete);
            return isNoted.get();
          });
      awaitNotedCommit(1, committed);
    }
    awaitNotedCommit(2, LogId.START);
  }

  private void awaitNotedCommit(long clusterId, LogId expected) throws Exception {
    eventually(
        "the noted commit is " + expected,
        () -> {
          var noted = new CompletableFuture<Optional<LogId>>();
          observer.notedCommit(clusterId, noted::complete);
          return noted.get().equals(Optional.of(expected));
        });
  }

  @Test
  void membersAreSortedAndFollowChanges() throws Exception {
    awaitMembers();
    ZooKeeperCoordinator b = registered(member("b", 1));
    ZooKeeperCoordinator a = registered(member("a", 2));
    awaitMembers(member("a", 2), member("b", 1));
    b.register(member("b", 3));
    awaitMembers(member("a", 2), member("b", 3));
    a.close();
    awaitMembers(member("b", 3));
  }

  @Test
  void aNodeThatHasGoneIsKnownUntilItIsForgotten() throws Exception {
    registered(member("a", 1));
    ZooKeeperCoordinator b = registered(member("b", 2));
    eventually("both are known", () -> sightings(Set.of()).size() == 2);
    b.close();
    awaitMembers(member("a", 1));
    eventually(
        "b's silence grows",
        () ->
            sightings(Set.of("a")).stream()
                .anyMatch(
                    seen -> seen.member().equals(member("b", 2)) && seen.age().toSeconds() >= 8));
    eventually(
        "a is still heard",
        () -> sightings(Set.of("b")).stream().anyMatch(seen -> seen.age().toSeconds() < 6));

    var forgotten = new CompletableFuture<Boolean>();
    observer.forget("b", forgotten::complete);
    assertThat(forgotten.get(3, SECONDS)).isTrue();
    assertThat(sightings(Set.of())).extracting(Sighting::member).containsExactly(member("a", 1));
  }

  private List<Sighting> sightings(Set<String> except) throws Exception {
    var answer = new CompletableFuture<Optional<List<Sighting>>>();
    observer.sightings(except, answer::complete);
    return answer.get(3, SECONDS).orElse(List.of());
  }

  @Test
  void aServerIsUpOnlyWhileItIsPartOfAQuorum() throws Exception {
    awaitServers(true, true, true);
    ensemble.stop(2);
    awaitServers(true, false, true);
    ensemble.stop(3);
    awaitServers(false, false, false);
  }

  private void awaitServers(Boolean... up) throws Exception {
    eventually(
        "servers " + List.of(up),
        () -> {
          var answer = new CompletableFuture<List<Server>>();
          observer.servers(answer::complete);
          return answer.get(3, SECONDS).stream().map(Server::up).toList().equals(List.of(up));
        });
  }

  @Test
  void aNodeComesBackAfterItsSessionExpires() throws Exception {
    try (var link = new CuttableLink(ensemble.addresses.getFirst())) {
      client(List.of(link.address()), SESSION).register(member("a", 1));
      awaitMembers(member("a", 1));
      link.cut();
      awaitMembers();
      link.heal();
      awaitMembers(member("a", 1));
    }
  }

  @Test
  void ofTwoNodesWithOneNameTheLaterKeepsItUntilItGoes() throws Exception {
    registered(member("a", 1));
    awaitMembers(member("a", 1));
    ZooKeeperCoordinator later = registered(member("a", 2));
    awaitMembers(member("a", 2));
    for (int i = 0; i < 70; i++) {
      assertThat(members().stream()).allMatch(List.of(member("a", 2))::equals);
      Thread.sleep(100);
    }
    later.close();
    awaitMembers(member("a", 1));
  }

  @Test
  void aGlanceFindsNothingBeforeInitAndTheRecordAfter() throws Exception {
    awaitMembers();
    assertThat(glance()).isEmpty();

    var record = new ClusterRecord(1, new Config("", Limits.DEFAULT), Roster.INITIAL);
    var keeper = new ClusterRecordStore(ensemble.addresses, CoordinatorTls.NONE);
    eventually("the record is created", () -> keeper.createIfAbsent(record).equals(record));
    eventually("it is seen", () -> glance().equals(Optional.of(new Versioned(record, 0))));
  }

  private Optional<Versioned> glance() throws Exception {
    var answer = new CompletableFuture<Optional<Versioned>>();
    observer.glance(1, GroupId.SOLE, answer::complete);
    return answer.get(3, SECONDS);
  }

  @Test
  void withNoCoordinatorsEveryCallStillAnswers() throws Exception {
    awaitMembers();
    for (int id = 1; id <= 3; id++) {
      ensemble.stop(id);
    }
    var read = new CompletableFuture<Optional<Versioned>>();
    observer.read(1, GroupId.SOLE, read::complete);
    assertThat(read.get(3, SECONDS)).isEmpty();
    assertThat(glance()).isEmpty();
    assertThat(members()).isEmpty();
    assertThat(members()).isEmpty();
  }

  @Test
  void eachPartitionHasARecordOfItsOwnWhichARepeatedInitLeavesAlone() throws Exception {
    var partition = new GroupId(1, 2);
    var first =
        new ClusterRecord(1, new Config("", Limits.DEFAULT), Roster.INITIAL)
            .forGroup(partition.primaryGroup());
    var keeper = new ClusterRecordStore(ensemble.addresses, CoordinatorTls.NONE);
    eventually("the records are created", () -> keeper.createIfAbsent(first).equals(first));
    var created = new Versioned(first.forGroup(partition), 0);
    ClusterRecord claimed = created.record().with(Roster.INITIAL.claimedBy(member("a", 1)));

    eventually("one is changed", () -> keeper.compareAndSet(created, claimed).isPresent());
    eventually("init is repeated", () -> keeper.createIfAbsent(first).equals(first));

    for (GroupId group : partition.allGroups()) {
      ClusterRecord expected = group.equals(partition) ? claimed : first.forGroup(group);
      String path = ClusterRecordStore.pathOf(1, group);
      eventually(
          "the record of " + group,
          () -> keeper.readAt(path).orElseThrow().record().equals(expected));
    }
  }

  @Test
  void nodesThatPlaceThemselvesAtOnceGetDifferentPlaces() throws Exception {
    createPartitionedCluster();
    List<Callable<GroupId>> nodes = IntStream.range(0, 8).mapToObj(i -> placing("n" + i)).toList();

    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      assertThat(threads.invokeAll(nodes))
          .map(placed -> placed.get())
          .containsExactlyInAnyOrderElementsOf(GroupId.primaryOf(7).allGroups());
    }
  }

  @Test
  void aNodeThatDelistsItselfFreesItsPlace() throws Exception {
    createPartitionedCluster();
    GroupId place = placing("a").call();
    var member = new Member("a", 1, 1, "h:1", "h:80", "", place);
    ZooKeeperCoordinator leaving = registered(member);
    awaitMembers(member);

    leaving.delist(1);

    assertThat(placing("b").call()).isEqualTo(place);
  }

  private void createPartitionedCluster() throws Exception {
    var first =
        new ClusterRecord(1, new Config("", Limits.DEFAULT), Roster.INITIAL)
            .forGroup(GroupId.primaryOf(7));
    var keeper = new ClusterRecordStore(ensemble.addresses, CoordinatorTls.NONE);
    eventually("the records are created", () -> keeper.createIfAbsent(first).equals(first));
  }

  private Callable<GroupId> placing(String name) {
    ZooKeeperCoordinator client = client(ensemble.addresses, SESSION);
    var entry = new Placements.Entry(name, "", null);
    return () -> {
      List<GroupId> given = new ArrayList<>();
      eventually(
          name + " is placed",
          () -> {
            var answer = new CompletableFuture<Optional<Placements>>();
            client.place(found -> found.with(entry).withAllPlaced(7, Map.of()), answer::complete);
            answer.get().flatMap(placements -> placements.groupOf(name)).ifPresent(given::add);
            return !given.isEmpty();
          });
      return given.getFirst();
    };
  }
}
