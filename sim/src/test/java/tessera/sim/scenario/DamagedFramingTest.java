package tessera.sim.scenario;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.world.Tear;
import tessera.store.config.Limits;
import tessera.store.id.LogId;
import tessera.store.id.LogPosition;

/** Every node's log is damaged at once, in the bytes around its records too. */
class DamagedFramingTest extends Scenario {
  private static final int TRAILER_BYTES = 8;
  private static final int COMMIT_MARKER_OFFSET = 8192;

  /** Where one node has a record. */
  private record Place(Machine machine, String file, int start, int end) {
    void flip(int offset) {
      machine.flipByte(file, offset);
    }
  }

  private LogId last;
  private List<String> lastRecords;
  private List<Long> diskIds;

  @Test
  void aBadHeaderDoesNotMakeDamagePassForATornTail() {
    write();
    for (int node = 0; node < 3; node++) {
      Place record = place(node, node);
      record.flip(record.end - TRAILER_BYTES - 1);
      // Its position, its checksum, or both.
      List.of(List.of(8), List.of(17), List.of(10, 18)).get(node).forEach(record::flip);
      record.machine.flipByte("identity", COMMIT_MARKER_OFFSET);
    }

    assertAllAreRepaired();
  }

  @Test
  void norDoesAPowerCutThatTookTheHeadersLastChange() {
    write();
    cluster.machines().forEach(each -> each.cutPower(Tear.NOTHING_KEPT));
    for (int node = 0; node < 3; node++) {
      Place record = place(node, 0);
      record.flip(record.start + 40 * (node + 1));
    }

    assertAllAreRepaired();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 6})
  void theTrailerOfOneRecordIsMendedOnEveryNode(int fromTheEnd) {
    write();
    for (int node = 0; node < 3; node++) {
      Place record = place(node, 0);
      record.flip(record.end - fromTheEnd - node);
    }

    assertAllAreRepaired();
  }

  @ParameterizedTest
  @CsvSource({"8, 4", "8, 0", "12, 5", "30, 0"})
  void aRecordIsFetchedThoughItsChecksumIsLost(int fromTheEnd, int toTheEnd) {
    write();
    for (int node = 0; node < 3; node++) {
      Place record = place(node, node);
      IntStream.range(record.end - fromTheEnd, record.end - toTheEnd).forEach(record::flip);
    }

    assertAllAreRepaired();
  }

  private void write() {
    start(Layout.of(3).with(Limits.DEFAULT)); // No reclaim follows the writes so soon.
    cluster.leaveFaultModel();
    List.of("a", "b", "c", W).forEach(cluster::save);
    do {
      last = p.store().log().last();
      cluster.runFor(ofSeconds(1));
    } while (!p.store().log().last().equals(last));
    lastRecords =
        IntStream.range(0, 3)
            .mapToObj(
                back ->
                    new String(
                        p.store()
                            .log()
                            .read(new LogPosition(last.position().value() - back))
                            .bytes(),
                        ISO_8859_1))
            .toList();
    diskIds = diskIds();
    cluster.machines().forEach(Machine::kill);
  }

  private Place place(int node, int recordsBack) {
    Machine machine = cluster.machines().get(node);
    String record = lastRecords.get(recordsBack);
    for (String file : machine.disk().list()) {
      int start = new String(machine.disk().bytes(file), ISO_8859_1).indexOf(record);
      if (start >= 0) {
        return new Place(machine, file, start, start + record.length());
      }
    }
    throw new AssertionError(machine + " lacks the record");
  }

  private List<Long> diskIds() {
    return cluster.machines().stream().map(each -> each.store().identity().diskId()).toList();
  }

  private void assertAllAreRepaired() {
    recover();
    assertThat(cluster.machines())
        .as("holders of the last record")
        .allMatch(each -> each.store().log().contains(last));
    assertThat(diskIds()).isEqualTo(diskIds);
  }
}
