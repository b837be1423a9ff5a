package tessera.sim.world;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tessera.sim.world.SimulatedDisk.Backup;
import tessera.store.env.Disk;
import tessera.store.env.DiskFullException;

class SimulatedDiskTest {
  @AutoClose private final World world = new World(1);
  private final SimulatedDisk disk = new SimulatedDisk(world);

  @ParameterizedTest
  @EnumSource
  void whatWasSyncedOutlivesEveryTear(Tear tear) {
    Disk.File file = durable("a", "synced");
    file.write(6, bytes(" and not"));
    disk.cutPower(tear);
    assertThat(read("a")).startsWith("synced");
  }

  @Test
  void unsyncedWritesAreDroppedTornOrReordered() {
    Set<String> outcomes = new HashSet<>();
    for (int i = 0; i < 300; i++) {
      Disk.File file = durable("a", "....");
      file.write(0, bytes("ab"));
      file.write(2, bytes("cd"));
      disk.cutPower(Tear.SCATTERED);
      outcomes.add(read("a"));
    }
    assertThat(outcomes).contains("....", "a...", "ab..", "..cd", "abcd");
  }

  @Test
  void namesLastOnlyOnceTheDirectoryIsSynced() {
    durable("renamed", "x");
    durable("deleted", "y");
    disk.create("created").sync();
    disk.rename("renamed", "other");
    disk.delete("deleted");
    assertThat(disk.list()).containsExactly("created", "other");
    disk.cutPower(Tear.CONTENT_ONLY);
    assertThat(disk.list()).containsExactly("deleted", "renamed");
  }

  @Test
  void aRenameCanLandBeforeTheContent() {
    durable("a", "old");
    disk.create("next").write(0, bytes("new"));
    disk.rename("next", "a");
    disk.cutPower(Tear.NAMES_ONLY);
    assertThat(read("a")).isEmpty();
  }

  @Test
  void whatAKilledProcessLeftUnsyncedIsStillAtRisk() {
    durable("a", "old").write(0, bytes("new"));
    disk.processEnded();
    assertThat(read("a")).isEqualTo("new");
    disk.cutPower(Tear.NOTHING_KEPT);
    assertThat(read("a")).isEqualTo("old");
  }

  @Test
  void powerFailsAtTheChosenOperationAndStaysOff() {
    Disk.File file = durable("a", "old");
    disk.failAtOperation(2);
    file.write(0, bytes("new"));
    assertThatThrownBy(file::sync).isInstanceOf(PowerCut.class);
    assertThatThrownBy(() -> disk.delete("a")).isInstanceOf(PowerCut.class);
    disk.cutPower(Tear.NOTHING_KEPT);
    assertThat(read("a")).isEqualTo("old");
  }

  @Test
  void aMappingShowsLaterWritesAndDiesWithItsArena() {
    Disk.File file = durable("a", "old");
    MemorySegment mapping;
    try (Arena arena = Arena.ofConfined()) {
      mapping = file.map(arena);
      file.write(0, bytes("n"));
      assertThat(mapping.isNative() && mapping.isReadOnly()).isTrue();
      assertThat(mapping.toArray(ValueLayout.JAVA_BYTE)).asString(UTF_8).isEqualTo("nld");
      assertThat(disk.inUse()).containsExactly("a (open)", "a (mapped)");
    }
    file.close();
    assertThat(disk.inUse()).isEmpty();
    assertThatThrownBy(() -> mapping.get(ValueLayout.JAVA_BYTE, 0))
        .isInstanceOf(IllegalStateException.class);
  }

  @Test
  void aFullDiskTakesPartOfAWriteAndADeletedFileHoldsRoomWhileOpen() {
    Disk.File big = durable("big", "x".repeat(2048));
    Disk.File file = disk.create("a");
    disk.fill(512);
    file.setLength(1 << 20);
    assertThatThrownBy(() -> file.write(0, bytes("y".repeat(1024))))
        .isInstanceOf(DiskFullException.class);
    assertThat(read("a")).startsWith("y".repeat(512) + "\0");
    disk.delete("big");
    assertThat(disk.freeBytes()).isZero();
    big.close();
    assertThat(disk.freeBytes()).isEqualTo(2048);
  }

  @Test
  void aDiskCanBeDamagedRolledBackAndWiped() {
    durable("a", "first");
    Backup backup = disk.backup(Tear.NOTHING_KEPT);
    assertThat(disk.flipByte()).contains("a");
    assertThat(read("a")).isNotEqualTo("first");
    disk.restore(backup);
    assertThat(read("a")).isEqualTo("first");
    disk.restore(Backup.EMPTY);
    assertThat(disk.list()).isEqualTo(List.of());
  }

  private Disk.File durable(String name, String content) {
    Disk.File file = disk.create(name);
    file.write(0, bytes(content));
    file.sync();
    disk.syncDirectory();
    return file;
  }

  private String read(String name) {
    try (Disk.File file = disk.open(name).orElseThrow()) {
      byte[] content = new byte[(int) file.length()];
      file.read(0, MemorySegment.ofArray(content));
      return new String(content, UTF_8);
    }
  }

  private static MemorySegment bytes(String text) {
    return MemorySegment.ofArray(text.getBytes(UTF_8));
  }
}
