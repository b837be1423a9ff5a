package tessera.store.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import tessera.store.env.DiskFullException;

class SyncsTest {
  @Test
  void noSyncSucceedsAfterOneThatFailedButForRoom() {
    RuntimeException full = new DiskFullException("log");
    RuntimeException broken = new IllegalStateException("input/output error");
    Queue<RuntimeException> failures = new ArrayDeque<>(List.of(full));
    var syncs =
        new Syncs(
            () -> {
              if (!failures.isEmpty()) {
                throw failures.remove();
              }
            });

    assertThatThrownBy(syncs::run).isSameAs(full);
    syncs.run();
    failures.add(broken);
    assertThatThrownBy(syncs::run).isSameAs(broken);

    assertThat(failures).isEmpty();
    assertThatThrownBy(syncs::run).isSameAs(broken);
  }
}
