package tessera.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tessera.index.listing.Overlay;
import tessera.index.schema.Schema;
import tessera.index.updates.PatchSet;
import tessera.store.part.MergeChanges;

class ChangesTest {
  private final MergeChanges all =
      new MergeChanges(new int[] {1, 4, 6, 9}, price(3, 10).then(price(2, 20)));

  @Test
  void whatWasAppliedAheadIsLeftOut() {
    MergeChanges rest = all.after(new MergeChanges(new int[] {4, 9}, price(3, 10))).orElseThrow();

    assertThat(rest.deleted()).containsExactly(1, 6);
    assertThat(rest.patches().bytes()).isEqualTo(price(2, 20).bytes());
    assertThat(all.after(all).orElseThrow().sizeBytes()).isZero();
    assertThat(all.after(MergeChanges.NONE).orElseThrow().sizeBytes()).isEqualTo(all.sizeBytes());
  }

  @Test
  void theChangesOfAnotherRecordAreNoStart() {
    assertThat(all.after(new MergeChanges(new int[] {4, 5}, PatchSet.EMPTY))).isEmpty();
    assertThat(all.after(new MergeChanges(new int[0], price(2, 20)))).isEmpty();
    assertThat(MergeChanges.NONE.after(new MergeChanges(new int[0], price(3, 10)))).isEmpty();
  }

  private static PatchSet price(int doc, int price) {
    Schema schema = Schema.listings();
    Overlay overlay = Overlay.setting(schema.field("price").orElseThrow(), "" + price, schema);
    return new PatchSet.Builder().add(doc, overlay).build();
  }
}
