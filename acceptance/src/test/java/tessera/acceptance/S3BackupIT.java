package tessera.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.S3Object;
import tessera.bench.cluster.Await;
import tessera.client.ExportStream;
import tessera.client.Listing;
import tessera.client.Query;
import tessera.client.Tessera;

/** Backups in a real object store, by the manual's recipe. */
@Timeout(600)
class S3BackupIT {
  private static final String PLACE = "s3://backups/shop";

  @TempDir(cleanup = ON_SUCCESS)
  Path directory;

  private SeaweedFs store;

  @BeforeEach
  void startStore() throws Exception {
    store = new SeaweedFs(directory.resolve("store"));
    store.awaitBucket();
  }

  @AfterEach
  void stopStore() {
    if (store != null) {
      store.close();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void backupsShareTheirObjectsAndRestoreExactly(int partitions) throws Exception {
    List<Listing> listings;
    put("shop/notes.txt", new byte[1]);
    put("shop/older/segment-1-1.00000000", new byte[1]);
    try (Testbed bed = loaded(partitions)) {
      Map<String, String> variables = new HashMap<>(store.variables());
      variables.put("NODE", bed.addresses()[0]);
      assertThat(Manual.run("backup.md", "In an object store", directory, variables))
          .contains(": sound");
      bed.commit("{\"delete\":{\"id\":\"n0\"}}");
      Eventually.holds(
          () ->
              assertThat(tessera(0, take(bed, "--keep=1")))
                  .containsPattern("of which \\S+ (B|KiB)"));
      listings = export(bed.addresses()[0]);
    }
    assertThat(tessera(0, "backup", "verify", "--dir", PLACE)).containsOnlyOnce(": sound");
    assertThat(store.objects())
        .map(S3Object::key)
        .contains("shop/notes.txt", "shop/older/segment-1-1.00000000");

    Path restored = directory.resolve("new");
    try {
      tessera(0, "cluster", "up", "--dir", restored, "--from", PLACE, "--replicas=1");
      assertThat(export(BackupIT.addresses(restored).getFirst()).equals(listings)).isTrue();
    } finally {
      tessera(0, "cluster", "down", "--dir", restored);
    }

    S3Object largest = Collections.max(store.objects(), Comparator.comparing(S3Object::size));
    put(largest.key(), new byte[largest.size().intValue()]);
    assertThat(tessera(1, "backup", "verify", "--dir", PLACE)).contains("missing or damaged");
    assertThat(tessera(1, "cluster", "up", "--dir", directory.resolve("refused"), "--from", PLACE))
        .contains("fails its checksum");
    assertThat(tessera(1, "backup", "verify", "--dir", "s3://mistyped/shop"))
        .contains("bucket does not exist");
  }

  @Test
  void aBackupThatIsCutOffIsNotListed() throws Exception {
    try (Testbed bed = loaded(1)) {
      Process slow = startSlowly(bed);
      try {
        assertThat(tessera(1, take(bed, "--keep=1"))).contains("in use by another backup");
      } finally {
        slow.destroyForcibly().waitFor();
      }
      assertThat(tessera(1, "backup", "verify", "--dir", PLACE)).contains("holds no backup");

      tessera(0, take(bed, "--keep=1"));
      assertThat(tessera(0, "backup", "verify", "--dir", PLACE)).containsOnlyOnce(": sound");
      assertThat(store.hasUnfinishedUpload()).isFalse();

      store.kill();
      assertThat(tessera(1, "backup", "verify", "--dir", PLACE))
          .contains(PLACE)
          .doesNotContain("damaged", "holds no backup");
    }
  }

  /** Returns in the middle of a large file. */
  private Process startSlowly(Testbed bed) throws Exception {
    String node = bed.cluster.addresses().getFirst().name();
    Await.until(
        "a large merged segment",
        Testbed.PATIENCE,
        () ->
            bed.files(node).entrySet().stream()
                .anyMatch(file -> Testbed.isSegment(file.getKey()) && file.getValue() > 9 << 20));
    ProcessBuilder command = Launcher.command(take(bed, "--max-rate=256KiB"));
    command.environment().putAll(store.variables());
    Process slow = command.start();
    Await.until("an upload in parts", Testbed.PATIENCE, store::hasUnfinishedUpload);
    return slow;
  }

  /** Some 30 MB that do not compress, so that a merged segment has several parts. */
  private Testbed loaded(int partitions) throws Exception {
    var bed = new Testbed(directory.resolve("old"), partitions, 1, Testbed.limits(15, 300, 0));
    var random = new Random(1);
    byte[] noise = new byte[300_000];
    for (int n = 0; n < 100; n++) {
      random.nextBytes(noise);
      bed.commit(
          "{\"put\":{\"id\":\"n%d\",\"noise\":\"%s\"}}"
              .formatted(n, Base64.getEncoder().encodeToString(noise)));
    }

    return bed;
  }

  private static Object[] take(Testbed bed, String option) {
    return new Object[] {"backup", "take", "--to", bed.addresses()[0], "--dir", PLACE, option};
  }

  private void put(String key, byte[] bytes) {
    store.client.putObject(
        put -> put.bucket(SeaweedFs.BUCKET).key(key), RequestBody.fromBytes(bytes));
  }

  private String tessera(int status, Object... arguments) throws Exception {
    List<String> env = new ArrayList<>(List.of("env"));
    store.variables().forEach((name, value) -> env.add(name + "=" + value));
    return Launcher.tessera(env, status, arguments);
  }

  private static List<Listing> export(String address) {
    try (Tessera tessera = Tessera.connect(address);
        ExportStream export = tessera.export(Query.all().fresh())) {
      List<Listing> all = export.stream().toList();
      assertThat(all.size()).isEqualTo(99);
      return all;
    }
  }
}
