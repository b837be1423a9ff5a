package tessera.index.text;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The words under which a text is indexed, and where it has each. For one thread. */
public final class WordOffsets {
  /** A range of what is shown of the text. */
  public record Span(int from, int to) {}

  private final Map<String, List<Span>> byWord = new HashMap<>();
  private final TextPassage shown;
  private final BitSet written = new BitSet();
  private Span current = new Span(0, 0);
  private final int readChars;
  private final boolean isWhole;
  private int count;

  /** Reads no more than so many chars. */
  public WordOffsets(String text, int maxChars, @Nullable Language language, Analysis analysis) {
    this(text, maxChars, language, analysis, null);
  }

  /**
   * @param sought if there are some, other words may be left out
   */
  public WordOffsets(
      String text,
      int maxChars,
      @Nullable Language language,
      Analysis analysis,
      @Nullable SoughtWords sought) {
    String start = Analysis.wellFormed(text.substring(0, Math.min(text.length(), maxChars)));
    readChars = start.length();
    TextPassage whole = TextPassage.traced(start, written::set);
    shown =
        analysis.isExtended() && Html.isIn(text)
            ? Html.trace(
                analysis.readsEscapedHtml() ? EscapedHtml.read(whole, TextPassage.of(text)) : whole,
                analysis.readsRaisedMarks())
            : whole;
    isWhole =
        sought == null || !StretchTracer.find(shown.text, language, analysis, sought, this::add);
    if (isWhole) {
      analysis.traceWords(
          TextPassage.traced(shown.text, (from, to) -> current = new Span(from, to)),
          language,
          0,
          this::add);
    }
  }

  public Set<String> words() {
    return byWord.keySet();
  }

  /**
   * What it took to find them, in units of 0.2 to 1 µs. A new word costs more than a repeat. It
   * does not depend on what is sought, since that may differ between nodes.
   */
  public int work() {
    return (isWhole ? count + 4 * byWord.size() : 0) + readChars / 8 + 1;
  }

  /** In no order, and perhaps with repeats. */
  public List<Span> spansOf(String word) {
    return byWord.getOrDefault(word, List.of());
  }

  /** The chars of the text as it was written that some spans show. No markup is among them. */
  public BitSet charsOf(List<Span> spans) {
    written.clear();
    for (Span span : spans) {
      for (int at = span.from; at < span.to; at++) {
        shown.point(at, at + 1);
      }
    }
    return (BitSet) written.clone();
  }

  /** Where a span ends in the text as it was written. */
  public int writtenEndOf(Span span) {
    return shown.endOf(span.to - 1);
  }

  private void add(String word, int from, int to) {
    current = new Span(from, to);
    add(word);
  }

  private void add(String word) {
    count++;
    List<Span> spans = byWord.computeIfAbsent(word, _ -> new ArrayList<>(1));
    if (spans.isEmpty() || !spans.getLast().equals(current)) {
      spans.add(current);
    }
  }
}
