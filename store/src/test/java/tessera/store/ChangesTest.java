package tessera.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tessera.index.listing.Overlay;
import tessera.index.schema.Schema;
import tessera.index.updates.PatchSet;
import tessera.store.part.Changes;

class ChangesTest {
  private final Changes all = new Changes(new int[] {1, 4, 6, 9}, price(3, 10).then(price(2, 20)));

  @Test
  void whatWasAppliedAheadIsLeftOut() {
    Changes rest = all.after(new Changes(new int[] {4, 9}, price(3, 10))).orElseThrow();

    assertThat(rest.deleted()).containsExactly(1, 6);
    assertThat(rest.patches().bytes()).isEqualTo(price(2, 20).bytes());
    assertThat(all.after(all).orElseThrow().sizeBytes()).isZero();
    assertThat(all.after(Changes.NONE).orElseThrow().sizeBytes()).isEqualTo(all.sizeBytes());
  }

  @Test
  void theChangesOfAnotherRecordAreNoStart() {
    assertThat(all.after(new Changes(new int[] {4, 5}, PatchSet.EMPTY))).isEmpty();
    assertThat(all.after(new Changes(new int[0], price(2, 20)))).isEmpty();
    assertThat(Changes.NONE.after(new Changes(new int[0], price(3, 10)))).isEmpty();
  }

  private static PatchSet price(int doc, int price) {
    Schema schema = Schema.listings();
    Overlay overlay = Overlay.setting(schema.field("price").orElseThrow(), "" + price, schema);
    return new PatchSet.Builder().add(doc, overlay).build();
  }
}
