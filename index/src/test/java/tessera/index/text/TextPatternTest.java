package tessera.index.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tessera.index.memory.AllocationMeter;

class TextPatternTest {
  @Test
  void aConditionThatFailsAtItsFirstWordStemsNoOther() {
    TextPattern pattern =
        TextPattern.ofGuessedWords(
            "Ausstellungsstück Sonderanfertigung Restpostenverkauf Transportschaden Versandrückläufer",
            new Analysis(5, List.of(Language.GERMAN)));
    var title = List.of(new TextPattern.Value("Jacke", Language.GERMAN));

    assertThat(pattern.isIn(title)).isFalse();
    assertThat(leastAllocatedBy(() -> pattern.isIn(title)))
        .isLessThan(leastAllocatedBy(pattern::allSpellings) / 2);
  }

  private static long leastAllocatedBy(Runnable work) {
    return LongStream.generate(
            () -> {
              AllocationMeter meter = AllocationMeter.started();
              work.run();
              return meter.bytes();
            })
        .limit(5)
        .min()
        .orElseThrow();
  }
}
