package tessera.sim.weakening;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each rule of the protocol is needed, and the simulator notices when it is gone. */
class WeakeningTest {
  @TempDir Path directory;

  @ParameterizedTest(name = "{0}")
  @MethodSource("tessera.sim.weakening.Weakening#all")
  void isCaught(Weakening weakening) throws Exception {
    Optional<Throwable> failure =
        new WeakenedBuild(weakening.edits(), directory).play(weakening.scenario());

    assertThat(failure).as("%s under %s", weakening.scenario(), weakening).isPresent();
    assertThat(failure.orElseThrow())
        .as(weakening.name())
        .hasMessageFindingMatch(weakening.symptom());
  }

  @Test
  void aBuildWithNoEditPasses() throws Exception {
    String scenario = Weakening.all().getFirst().scenario();

    assertThat(new WeakenedBuild(List.of(), directory).play(scenario)).isEmpty();
  }

  @Test
  void anEditMustMatchExactlyOnce() {
    var edit = new Weakening.Replacement("Any", "a + b", "a");

    assertThat(edit.applyTo("f(a\n    +b)")).isEqualTo("f(a)");
    assertThatThrownBy(() -> edit.applyTo("f(a - b)")).hasMessageContaining("but has 0");
    assertThatThrownBy(() -> edit.applyTo("f(a + b, a + b)")).hasMessageContaining("but has 2");
  }
}
