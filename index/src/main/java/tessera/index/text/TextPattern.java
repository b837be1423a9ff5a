package tessera.index.text;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Words that some texts must have between them, and perhaps one of them side by side.
 *
 * @param words for each, its spellings, of which each is some words that are needed together
 * @param sequence the folded {@link Tokens} of a phrase, or else none
 */
public record TextPattern(
    Analysis analysis, List<List<List<String>>> words, List<String> sequence) {
  /** One value of a field. */
  public record Value(String text, @Nullable Language language) {}

  public static TextPattern of(String text, boolean isPhrase, Analysis analysis) {
    ParsedQuery query = analysis.parse(text, false);
    Map<String, Set<List<String>>> spellings = new LinkedHashMap<>();
    List<String> forms = query.forms();
    forms.forEach(form -> spellings.put(form, new LinkedHashSet<>(List.of(List.of(form)))));
    for (Alternative other : query.alternatives()) {
      for (String form : forms.subList(other.from(), other.to())) {
        Objects.requireNonNull(spellings.get(form)).add(other.words());
      }
    }
    List<String> sequence =
        isPhrase ? tokensOf(text, analysis).stream().map(Plurals::fold).toList() : List.of();
    return new TextPattern(
        analysis,
        spellings.values().stream().map(List::copyOf).toList(),
        sequence.size() > 1 ? sequence : List.of());
  }

  /** One with no word is in no text. */
  public boolean isIn(List<Value> values) {
    return hasSequence(values) && hasWords(values);
  }

  /** As {@link #isIn}, for values that are known to have the words. */
  public boolean hasSequence(List<Value> values) {
    return sequence.isEmpty() || values.stream().anyMatch(value -> isSequenceIn(value.text));
  }

  private boolean isSequenceIn(String text) {
    return PlainPhrase.reads(text)
        ? PlainPhrase.isIn(text, sequence)
        : isSequenceAmong(tokensOf(text, analysis));
  }

  private boolean hasWords(List<Value> values) {
    Set<BytesRef> lacked = new HashSet<>();
    words.forEach(
        word -> word.forEach(parts -> parts.forEach(part -> lacked.add(new BytesRef(part)))));
    for (Value value : values) {
      analysis.indexWordsDespiteFaults(new BytesRef(value.text), value.language, lacked::remove);
    }
    Predicate<List<String>> isHeld =
        parts -> parts.stream().map(BytesRef::new).noneMatch(lacked::contains);
    return !words.isEmpty() && words.stream().allMatch(word -> word.stream().anyMatch(isHeld));
  }

  private boolean isSequenceAmong(List<String> tokens) {
    for (int start = 0; start + sequence.size() <= tokens.size(); start++) {
      int length = 0;
      while (length < sequence.size()
          && foldsTo(tokens.get(start + length), sequence.get(length))) {
        length++;
      }
      if (length == sequence.size()) {
        return true;
      }
    }
    return false;
  }

  /** No plural changes a first letter, which saves folding most tokens. */
  private static boolean foldsTo(String token, String folded) {
    return token.charAt(0) == folded.charAt(0) && Plurals.fold(token).equals(folded);
  }

  private static List<String> tokensOf(String text, Analysis analysis) {
    return Tokens.of(analysis.shown(Analysis.wellFormed(text)));
  }
}
