package tessera.sim.weakening;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Tells in seconds that a change has moved what a weakening quotes. It plays none. */
class QuotedSourceTest {
  @ParameterizedTest(name = "{0}")
  @MethodSource("tessera.sim.weakening.Weakening#all")
  void eachEditStillApplies(Weakening weakening) throws IOException {
    Map<String, String> edited = new HashMap<>();
    for (Weakening.Replacement edit : weakening.edits()) {
      String before = edited.get(edit.className());
      if (before == null) {
        before = Files.readString(WeakenedBuild.sourceOf(edit.className()));
      }
      String after = edit.applyTo(before);
      assertThat(after).isNotEqualTo(before);
      edited.put(edit.className(), after);
    }
  }
}
