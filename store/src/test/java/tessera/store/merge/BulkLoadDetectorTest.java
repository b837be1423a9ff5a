package tessera.store.merge;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BulkLoadDetectorTest {
  private long listings = 400_000_000;
  private long changed;
  private long nanos;
  private final BulkLoadDetector bulkLoadDetector = new BulkLoadDetector(listings, 1);

  @Test
  void aPartitionKnowsALoadByItsOwnShare() {
    assertThat(new BulkLoadDetector(0, 16).isBulk(5_000, 0, 0)).isTrue();
    assertThat(new BulkLoadDetector(0, 1).isBulk(5_000, 0, 0)).isFalse();
  }

  @Test
  void onlyAFastRiseIsABulkLoadAndItSoonEnds() {
    assertThat(growFor(60, 20_000)).isFalse();
    assertThat(growFor(1, 100_000)).isTrue();
    assertThat(growFor(2, 3_000)).isFalse();
  }

  @Test
  void aLargeSellerWhoListsAmidTradeIsNoLoad() {
    assertThat(growFor(10, 40_000, 30_000)).isFalse();
    assertThat(growFor(10, 100_000, 5_000)).isTrue();
  }

  private boolean growFor(int seconds, int perSecond) {
    return growFor(seconds, perSecond, 0);
  }

  private boolean growFor(int seconds, int perSecond, int changesPerSecond) {
    boolean bulk = false;
    for (int flush = 0; flush < 50 * seconds; flush++) {
      listings += perSecond / 50;
      changed += changesPerSecond / 50;
      nanos += 20_000_000;
      bulk = bulkLoadDetector.isBulk(listings, changed, nanos);
    }
    return bulk;
  }
}
