package tessera.cluster.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.cluster.group.Member;
import tessera.cluster.net.Address;

class HostTest {
  private static final Host HOST = new Host("a", "first boot");

  @TempDir Path data;
  @TempDir Path copy;

  private static Member run(Host host, int port, Path directory) throws IOException {
    return new Member(
        "n", 1, 1, "n:1", "n:2", "", null, host.locksOf(new Address("0.0.0.0", port), directory));
  }

  @Test
  void aNodeSpeaksForItsRunBeforeARebootOrInAnotherContainer() throws IOException {
    Member listed = run(HOST, 1, data);

    assertThat(run(new Host("a", "second boot"), 1, data).speaksFor(listed)).isTrue();
    assertThat(run(new Host("b", "first boot"), 1, data).speaksFor(listed)).isTrue();
  }

  @Test
  void anImageOfItsVolumeOnAnotherMachineDoesNot() throws IOException {
    assertThat(run(new Host("b", "other boot"), 1, data).speaksFor(run(HOST, 1, data))).isFalse();
  }

  @Test
  void onThisMachineACopyDoesOnlyIfItHasTakenThePort() throws IOException {
    Member listed = run(Host.local(), 1, data);

    assertThat(run(Host.local(), 2, copy).speaksFor(listed)).isFalse();
    assertThat(run(Host.local(), 1, copy).speaksFor(listed)).isTrue();
    assertThat(run(Host.local(), 2, data).speaksFor(listed)).isTrue();
  }
}
