package tessera.store.round;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.store.id.Epoch;

class RoundListTest {
  @Test
  void noListChangesWhateverIsMadeFromIt() {
    Random random = new Random(1);
    List<RoundList> lists = new ArrayList<>(List.of(RoundList.copyOf(List.of())));
    List<List<Round>> expected = new ArrayList<>(List.of(List.of()));
    for (int number = 1; number < 1000; number++) {
      int base = Math.max(0, lists.size() - 1 - random.nextInt(3));
      long trimmed = random.nextInt(10) == 0 ? number - random.nextInt(20) : 0;
      var next = new Round(number, new Attempt(new Epoch(1), number), 1, 1, 0, List.of(), null);
      lists.add(lists.get(base).with(next).after(trimmed));
      expected.add(
          Stream.concat(expected.get(base).stream(), Stream.of(next))
              .filter(round -> round.number() > trimmed)
              .toList());
    }
    assertThat(lists).isEqualTo(expected);
  }
}
