package tessera.index.updates;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.foreign.Arena;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class PatchSetTest {
  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aLengthThatLeadsBackToItsOwnEntryIsRefused() {
    // The mark, doc 3, and a length of -6 as a varint.
    PatchSet set = new PatchSet(new byte[] {0, 3, (byte) 0xFA, -1, -1, -1, 0x0F});

    assertThatThrownBy(() -> Patches.allocate(10, Arena.ofAuto()).apply(set))
        .isInstanceOf(IndexOutOfBoundsException.class);
  }
}
