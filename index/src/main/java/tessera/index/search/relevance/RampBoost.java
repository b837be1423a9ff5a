package tessera.index.search.relevance;

import java.util.OptionalLong;
import tessera.index.search.collect.Window;
import tessera.index.search.request.Ramp;

/** Points that grow with each row's value. */
record RampBoost(Ramp ramp) implements ScorePart {
  @Override
  public void score(Window window, Scores scores) {
    for (int row = 0; row < window.size(); row++) {
      OptionalLong value = window.live(row).numbers(ramp.field()).value(window.doc(row));
      if (value.isPresent()) {
        scores.boosts()[row] += ramp.thousandthsFor(value.getAsLong());
      }
    }
  }
}
