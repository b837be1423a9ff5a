package tessera.cluster.group;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.cluster.group.Placements.Entry;
import tessera.store.id.GroupId;

class PlacementsTest {
  @ParameterizedTest
  @CsvSource({"2, 2, 2", "3, 2, 3", "3, 3, 3", "4, 3, 2", "16, 3, 3", "5, 4, 3", "7, 4, 4"})
  void groupsAreEqualAndSpreadOverTheZonesInWhateverOrderNodesCome(
      int partitions, int rows, int zones) {
    for (int seed = 0; seed < 20; seed++) {
      Placements placed =
          waiting((partitions + 1) * rows, zones, seed).withAllPlaced(partitions, Map.of());

      for (GroupId group : GroupId.primaryOf(partitions).allGroups()) {
        List<String> own = zonesIn(placed, group);
        assertThat(own)
            .hasSize(rows)
            .allMatch(zone -> Collections.frequency(own, zone) <= Math.ceilDiv(rows, zones));
      }
    }
  }

  @Test
  void furtherRowsGoOnlyToThePartitions() {
    Placements placed = waiting(4 + 16 * 12, 3, 1).withAllPlaced(16, Map.of());

    assertThat(zonesIn(placed, GroupId.primaryOf(16))).hasSize(4).contains("z0", "z1", "z2");
    assertThat(GroupId.primaryOf(16).partitionGroups())
        .allSatisfy(group -> assertThat(zonesIn(placed, group)).hasSize(12));
  }

  @Test
  void aPlacedNodeStaysWhereItIsAndItsReplacementTakesItsPlace() {
    Placements placed = waiting(12, 3, 1).withAllPlaced(3, Map.of());
    GroupId held = placed.groupOf("n5").orElseThrow();
    GroupId other = held.withPartition((held.partition() + 1) % 3);

    assertThat(placed.with(new Entry("n5", "z0", null))).isEqualTo(placed);
    assertThat(placed.with(new Entry("n5", "z0", other))).isEqualTo(placed);
    assertThat(
            placed
                .without("n5")
                .with(new Entry("new", "z0", null))
                .withAllPlaced(3, Map.of())
                .groupOf("new"))
        .contains(held);
  }

  @Test
  void aNodeThatARosterNamesGoesToThatGroup() {
    GroupId group = GroupId.primaryOf(2);

    assertThat(waiting(2, 1, 1).withAllPlaced(2, Map.of("n1", group)).groupOf("n1"))
        .contains(group);
  }

  private static Placements waiting(int nodes, int zones, int seed) {
    List<Entry> entries = new ArrayList<>();
    for (int i = 0; i < nodes; i++) {
      entries.add(new Entry("n" + i, "z" + i % zones, null));
    }
    Collections.shuffle(entries, new Random(seed));
    return new Placements(entries);
  }

  private static List<String> zonesIn(Placements placements, GroupId group) {
    return placements.nodes().stream()
        .filter(node -> group.equals(node.group()))
        .map(Entry::zone)
        .toList();
  }
}
