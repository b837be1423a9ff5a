package tessera.index.search.fuzzy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.index.text.Alternative;

class GuessFilterTest {
  private final List<LiveSegment> segments = new ArrayList<>();
  private IndexView view = new IndexView(Titles.SCHEMA, List.of());

  @Test
  void keptGuessesFollowTheWordsThatListingsBring() {
    assertThat(guessesAt("paintroller")).isEmpty();
    add(Titles.loaded(List.of("paint tin")));
    assertThat(guessesAt("paintroller")).isEmpty();
    add(Titles.loaded(List.of("foam rollers")));
    assertThat(guessesAt("paintroller")).containsExactly(List.of("paint", "roller"));
    add(Titles.inPlace(List.of("paintrolling")));
    assertThat(guessesAt("paintroller"))
        .containsExactly(List.of("paint", "roller"), List.of("paintrolling"));
  }

  @Test
  void soDoThoseOfACodeWhosePartsAreNeverLearnt() {
    add(Titles.loaded(List.of("controller")));
    assertThat(guessesAt("ps5controller")).isEmpty();
    add(Titles.loaded(List.of("ps5")));
    assertThat(guessesAt("ps5controller")).containsExactly(List.of("ps5", "controller"));
  }

  private void add(LiveSegment segment) {
    segments.add(segment);
    view = view.with(List.copyOf(segments));
  }

  /** Asks often enough for them to be kept. */
  private List<List<String>> guessesAt(String query) {
    List<List<Alternative>> answers = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      answers.add(
          new GuessFilter(view, Titles.SCHEMA.analysis())
              .guessesAt(Titles.SCHEMA.analysis().parse(query, false)));
    }
    assertThat(answers).containsOnly(answers.getFirst());
    return answers.getFirst().stream().map(Alternative::words).toList();
  }
}
