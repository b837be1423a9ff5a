package tessera.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.cluster.api.BackupService.Started;
import tessera.cluster.recovery.BackupRestore;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Machine;
import tessera.store.id.GroupId;
import tessera.store.id.Token;
import tessera.store.part.Blob;

/** A cluster that is restored from either side of a shared history stands alone. */
@ParameterizedClass(name = "partitions: {0}")
@ValueSource(ints = {1, 2})
class FollowerBackupTest extends FollowerScenario {
  private static final long RESTORED = 99;

  @TempDir Path directory;

  @Test
  void itTakesWritesUnderItsOwnIdAndHonoursTheOldTokens() throws Exception {
    startBoth();
    Token before = saveBatch();
    promote();
    Token after = saveBatch();
    assertLevel();

    for (Cluster side : cluster.withPartner()) {
      Machine node = side.primary();
      Started backup = side.await(node.call(service -> service.backups().start()));
      for (GroupId group : List.of(GroupId.SOLE, GroupId.primaryOf(2))) {
        Token first =
            JointBackupTest.readStore(
                restore(node, backup, group),
                store -> {
                  store.log().commit(store.log().last().position());
                  assertThat(store.lineage().takesWrites()).as("whether it takes writes").isTrue();
                  assertThat(List.of(before, after)).allMatch(store.snapshots()::reached);
                  return store.snapshots().newestToken().orElseThrow();
                });
        assertThat(first.clusterId()).isEqualTo(RESTORED);
        assertThat(first.epoch().leapsFrom(after.epoch())).isTrue();
      }
    }
  }

  private Path restore(Machine node, Started backup, GroupId group) throws Exception {
    Path data = Files.createTempDirectory(directory, "node");
    Token last = backup.contents().snapshot();
    var plan =
        new BackupRestore.Plan(
            backup.contents().image(),
            OptionalLong.of(last.clusterId()),
            RESTORED,
            group,
            1,
            last.epoch(),
            false);
    for (Blob file : plan.backup().blobs()) {
      String name = plan.files().get(file.name());
      int length = Math.toIntExact(file.lengthBytes());
      if (name != null) {
        byte[] bytes =
            cluster.await(
                node.call(
                    service -> service.backups().read(backup.id(), file.name(), 0, length, false)));
        Files.write(data.resolve(name), bytes);
      }
    }
    BackupRestore.install(data, plan, "first");
    return data;
  }
}
