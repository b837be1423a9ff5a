package tessera.store.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.index.listing.Partitioner;
import tessera.store.checkpoint.GroupImages;
import tessera.store.checkpoint.Image;
import tessera.store.id.Epoch;
import tessera.store.id.GroupId;
import tessera.store.id.LogId;
import tessera.store.id.LogPosition;
import tessera.store.part.Blob;

class RepartitionTest {
  private static final Image ANY =
      new Image(new LogId(new Epoch(1), new LogPosition(9)), List.of(new Blob("image-1-9", 1, 1)));

  @ParameterizedTest
  @CsvSource({"2, 2", "2, 3", "2, 8", "4, 6", "12, 4", "16, 24", "5, 1"})
  void aPartitionTakesJustTheOldOnesThatHaveItsIds(int before, int after) {
    GroupImages backup =
        GroupImages.of(new GroupImages(ANY, Collections.nCopies(before, ANY)).joined());
    for (GroupId group : GroupId.primaryOf(after).partitionGroups()) {
      Map<String, String> files = new Repartition(backup, group, new Epoch(7)).files();

      assertThat(files.values()).doesNotHaveDuplicates();
      assertThat(
              files.keySet().stream()
                  .map(name -> GroupImages.Name.parse(name).partition())
                  .filter(old -> old != GroupId.NO_PARTITION))
          .hasSameElementsAs(
              IntStream.range(0, 2000)
                  .mapToObj(n -> "k" + n)
                  .filter(id -> Partitioner.partitionOf(id, after) == group.partition())
                  .map(id -> Partitioner.partitionOf(id, before))
                  .toList());
    }
  }
}
