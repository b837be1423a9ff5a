package tessera.index.text;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Finds where a text has some {@link SoughtWords}, one of its {@link Stretches} at a time. Few of
 * those go through the rules: a plain word has usually been seen before, and any other stretch is
 * usually ruled out by its letters. See journal/text-at-search-time.md.
 */
final class StretchTracer extends Stretches {
  /** Hears of a word, and of the range of the text that gives it. */
  interface Finds {
    void accept(String word, int from, int to);
  }

  /** A longer one may be a table of numbers, whose words only the whole text's allowance bounds. */
  private static final int MAX_STRETCH_CHARS = 256;

  /** Each gets the allowance of a text so long, which is more than it can use. */
  private static final int ALLOWED_BYTES = 4_096;

  private record Place(String word, int from, int to) {}

  private record Rules(int version, @Nullable Language language) {}

  private static final WordMemo<Place[]> TRACED = new WordMemo<>(1 << 15);

  private final String shown;
  private final Rules rules;
  private final Function<String, Place[]> tracing;
  private final SoughtWords sought;

  /** The start and end of each stretch that may have a sought word. */
  private final IntsRefBuilder ranges = new IntsRefBuilder();

  private boolean hasLongStretch;

  private StretchTracer(
      String shown, @Nullable Language language, Analysis analysis, SoughtWords sought) {
    super(new BytesRef(shown), analysis, !Folding.isAscii(shown));
    this.shown = shown;
    this.sought = sought;
    rules = new Rules(analysis.version(), language);
    tracing = stretch -> trace(stretch, language, analysis);
  }

  /** Takes text with no HTML. Returns false, with nothing found, if it must be traced whole. */
  static boolean find(
      String shown,
      @Nullable Language language,
      Analysis analysis,
      SoughtWords sought,
      Finds finds) {
    return analysis.isRevised()
        && !RaisedMarks.areIn(shown)
        && new StretchTracer(shown, language, analysis, sought).find(finds);
  }

  private boolean find(Finds finds) {
    run();
    for (int i = 0; !hasLongStretch && i < ranges.length(); i += 2) {
      int start = ranges.intAt(i);
      for (Place place : TRACED.of(shown, start, ranges.intAt(i + 1), rules, tracing)) {
        if (sought.has(place.word)) {
          finds.accept(place.word, start + place.from, start + place.to);
        }
      }
    }
    return !hasLongStretch;
  }

  @Override
  void takePlain(int from, int to) {
    keepIfPromising(charsBefore(from), charsBefore(to), true);
  }

  @Override
  void takeOther(int from, int to) {
    hasLongStretch |= charsBefore(to) - charsBefore(from) > MAX_STRETCH_CHARS;
    keepIfPromising(charsBefore(from), charsBefore(to), false);
  }

  private void keepIfPromising(int from, int to, boolean isPlain) {
    Language language = sought.hasStems() ? rules.language : null;
    if (sought.mayBeIn(shown, from, to)
        || (language != null
            && (isPlain
                ? sought.mayHaveStem(shown, from, to, language)
                : mayHaveStem(from, to, language)))) {
      ranges.append(from);
      ranges.append(to);
    }
  }

  /** Takes ASCII with no apostrophe, in which only a run of letters alone has stems. */
  private boolean mayHaveStem(int from, int to, Language language) {
    for (int start = from, end; start < to; start = end + 1) {
      boolean hasDigit = false;
      for (end = start; end < to && Character.isLetterOrDigit(shown.charAt(end)); end++) {
        hasDigit |= Ascii.isDigit(shown.charAt(end));
      }
      if (!hasDigit
          && start < end
          && sought.mayHaveStem(shown, start, end, language)
          && hasSought(TRACED.of(shown, start, end, rules, tracing))) {
        return true;
      }
    }
    // The tokenizer cuts a longer word anywhere.
    return to - from > WordSplitter.MAX_WORD_CHARS;
  }

  private boolean hasSought(Place[] places) {
    for (Place place : places) {
      if (sought.has(place.word)) {
        return true;
      }
    }
    return false;
  }

  private static Place[] trace(String stretch, @Nullable Language language, Analysis analysis) {
    List<Place> places = new ArrayList<>();
    int[] range = new int[2];
    TextPassage traced =
        TextPassage.traced(
            stretch,
            (from, to) -> {
              range[0] = from;
              range[1] = to;
            });
    analysis.traceWords(
        traced, language, ALLOWED_BYTES, word -> places.add(new Place(word, range[0], range[1])));
    return places.toArray(new Place[0]);
  }
}
