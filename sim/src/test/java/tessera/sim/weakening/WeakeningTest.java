package tessera.sim.weakening;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Each rule of the protocol is needed, and the simulator notices when it is gone. */
class WeakeningTest {
  @TempDir Path directory;

  @TempDir static Path builds;

  /** Each is mostly one thread's work, so a few are played at once. */
  static List<Arguments> played() throws IOException {
    ExecutorService players =
        Executors.newFixedThreadPool(Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 4));
    List<Arguments> all =
        Weakening.all().stream()
            .map(weakening -> Arguments.of(weakening, players.submit(() -> play(weakening))))
            .toList();
    players.shutdown();
    return all;
  }

  /** Gives the failure's message, since the failure would keep its whole build loaded. */
  private static Optional<String> play(Weakening weakening) throws Exception {
    return new WeakenedBuild(weakening.edits(), Files.createTempDirectory(builds, weakening.name()))
        .play(weakening.scenario())
        .map(failure -> Objects.toString(failure.getMessage(), ""));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("played")
  void isCaught(Weakening weakening, Future<Optional<String>> played) throws Exception {
    Optional<String> failure = played.get();

    assertThat(failure).as("%s under %s", weakening.scenario(), weakening).isPresent();
    assertThat(failure.orElseThrow())
        .as(weakening.name())
        .containsPattern(Pattern.compile(weakening.symptom(), Pattern.DOTALL));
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
