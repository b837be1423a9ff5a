package tessera.store.residency;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.index.io.Paging.OnDisk;
import tessera.store.id.Epoch;
import tessera.store.part.PartId;
import tessera.store.residency.ResidencyPlan.Copy;
import tessera.store.residency.ResidencyPlan.Need;

class ResidencyPlanTest {
  private static final int SEGMENTS = 20;
  private static final long SEARCHED = 200_000;
  private static final long STORED = 300_000;
  private static final long WHOLE = SEGMENTS * (SEARCHED + STORED);

  @Test
  void lessRoomSendsASegmentAtATimeToTheDiskAndListingsFirst() {
    ResidencyPlan before = ResidencyPlan.of(needs(OnDisk.NOTHING), WHOLE);
    assertThat(before.listingsOnDisk()).isEmpty();
    for (long room = WHOLE; room > 0; room -= WHOLE / 1_000) {
      ResidencyPlan plan = ResidencyPlan.of(needs(OnDisk.NOTHING), room);
      assertThat(plan.listingsOnDisk().size() - before.listingsOnDisk().size()).isBetween(0, 1);
      assertThat(plan.unloaded().size() - before.unloaded().size()).isBetween(0, 1);
      assertThat(plan.unloaded().isEmpty()).isEqualTo(room >= SEGMENTS * SEARCHED);
      long loadedBytes = SEGMENTS * SEARCHED - plan.shares().unloadedBytes();
      assertThat(loadedBytes + plan.shares().mappedBytes()).isLessThanOrEqualTo(room);
      before = plan;
    }
    assertThat(before.unloaded()).hasSize(SEGMENTS);
  }

  @Test
  void listingsComeBackOnlyWithRoomToSpare() {
    assertThat(ResidencyPlan.of(needs(OnDisk.LISTINGS), WHOLE).listingsOnDisk()).isNotEmpty();
    assertThat(ResidencyPlan.of(needs(OnDisk.LISTINGS), WHOLE * 11 / 10).listingsOnDisk())
        .isEmpty();
  }

  @Test
  void aSegmentThatIsNotLoadedYieldsToOneThatIs() {
    List<Need> needs =
        List.of(
            need(0, 2 * SEARCHED, Copy.LOADED, OnDisk.LISTINGS),
            need(1, SEARCHED, Copy.ABSENT, OnDisk.LISTINGS));
    assertThat(ResidencyPlan.of(needs, 3 * SEARCHED - 1).unloaded())
        .containsExactly(needs.get(1).id());
  }

  private static List<Need> needs(OnDisk onDisk) {
    return IntStream.range(0, SEGMENTS)
        .mapToObj(n -> need(n, SEARCHED, Copy.LOADED, onDisk))
        .toList();
  }

  private static Need need(int number, long searchedBytes, Copy copy, OnDisk onDisk) {
    PartId id = new PartId(PartId.Kind.SEGMENT, new Epoch(1), number);
    return new Need(id, searchedBytes, STORED, copy, true, onDisk);
  }
}
