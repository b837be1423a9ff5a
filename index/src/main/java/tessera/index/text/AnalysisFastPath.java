package tessera.index.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.function.Consumer;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Takes a listing's text through the rules of {@link Analysis}, and spares them its plain words.
 */
final class AnalysisFastPath extends Stretches {
  /** The same text, if it is traced. */
  private final @Nullable TextPassage traced;

  private final WordLimit wordLimit;
  private final Consumer<BytesRef> sink;
  private final BytesRef plainWord;
  private final BytesRefBuilder otherWord = new BytesRefBuilder();

  AnalysisFastPath(
      BytesRef text,
      @Nullable TextPassage traced,
      Analysis analysis,
      WordLimit wordLimit,
      Consumer<BytesRef> sink) {
    super(text, analysis, traced != null);
    this.traced = traced;
    this.wordLimit = wordLimit;
    this.sink = sink;
    plainWord = new BytesRef(lowered, 0, 0);
  }

  @Override
  void takePlain(int from, int to) {
    if (traced != null) {
      traced.point(charsBefore(from), charsBefore(to));
    }
    int length = Plurals.foldedLength(lowered, from, to);
    if (length < 0) {
      String word = new String(lowered, from, to - from, UTF_8);
      emit(Plurals.fold(word));
      if (analysis.isRevised()) {
        Plurals.hiddenStart(word).ifPresent(this::emit);
      }
    } else {
      plainWord.offset = from;
      plainWord.length = length;
      sink.accept(plainWord);
    }
  }

  @Override
  void takeOther(int from, int to) {
    TextPassage stretch =
        traced == null
            ? TextPassage.of(new String(text.bytes, text.offset + from, to - from, UTF_8))
            : traced.rewrite().copy(charsBefore(from), charsBefore(to)).build();
    analysis.indexRules(stretch, wordLimit, this::emit);
  }

  private void emit(String folded) {
    otherWord.copyChars(folded);
    sink.accept(otherWord.get());
  }
}
