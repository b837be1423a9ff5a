package tessera.index.text;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.text.TextPattern.Value;

/**
 * Tells whether some texts have each of some words without a guess. Other spellings and stems
 * count. Halves that stand apart do not, nor does a part that was cut out of a word. Immutable.
 */
public final class CertainWords {
  /** A range of the words that a text has if it has them as a phrase. */
  private record AsWritten(int from, int to, PhraseMatcher phrase) {}

  /** A range that it has if it is indexed by a word, which is not just a part of one of its own. */
  private record Respelt(int from, int to, String word, Signs sign, PhraseMatcher phrase) {
    /** 1.500 is indexed as 1500 and as 1.5, and the second is a guess. */
    boolean mayBeThousandsIn(List<String> foldings) {
      return NUMBER
          .matcher(word)
          .results()
          .map(number -> SHORT_DECIMAL.matcher(number.group()))
          .filter(Matcher::matches)
          .map(number -> number.group() + "0".repeat(3 - number.group(1).length()))
          .anyMatch(padded -> foldings.stream().anyMatch(text -> text.contains(padded)));
    }

    boolean mayBePartIn(List<String> foldings) {
      Presence found = phrase.in(foldings, (_, _) -> false);
      if (found != Presence.ABSENT || !QUANTITY.matcher(word).matches()) {
        return found.isInDoubt();
      }
      // The text spells it otherwise, and its number may be a piece. A size's sides may have units.
      List<String> numbers = NUMBER.matcher(word).results().map(MatchResult::group).toList();
      return IntStream.range(0, numbers.size())
          .mapToObj(at -> (at == 0 ? sign.ofStart() : Signs.NONE).around(numbers.get(at)))
          .map(number -> new PhraseMatcher(number).in(foldings, (_, _) -> false))
          .anyMatch(own -> numbers.size() == 1 ? own.isInDoubt() : own == Presence.LIKELY);
    }
  }

  /** One plain spelling of the number at a place. */
  private record Signed(int place, String plain, Signs sign) {
    /** The index does not say which of a text's numbers gave a word, so all must agree. */
    boolean isInDoubt(Map<String, Set<Signs>> signs) {
      return signs.getOrDefault(plain, Set.of()).stream()
          .anyMatch(own -> sign.in(own) != Presence.CERTAIN);
    }
  }

  private static final Pattern QUANTITY = Pattern.compile("\\d[\\p{L}\\d./]*");
  private static final Pattern NUMBER = Pattern.compile("\\d[\\d./]*");
  private static final Pattern SHORT_DECIMAL = Pattern.compile("[1-9]\\d{0,2}\\.(\\d\\d?)");

  private final Analysis analysis;
  private final int count;
  private final List<String> ownFoldings;
  private final List<AsWritten> written = new ArrayList<>();
  private final List<Respelt> respelt = new ArrayList<>();
  private final List<Signed> numbers = new ArrayList<>();
  private final Map<Integer, Signs> signsByPlace = new HashMap<>();

  /** The words may have HTML, as a listing's text may. */
  public CertainWords(String words, Analysis analysis) {
    this.analysis = analysis;
    String text = new Value(words, null).shownBy(analysis);
    ownFoldings = PhraseMatcher.foldingsOf(text);
    QueryText query = QueryText.withStopWords(analysis, Analysis.wellFormed(text));
    count = query.words().size();
    written.add(new AsWritten(0, count, new PhraseMatcher(analysis.lowered(query.written))));
    BitSet bound = new BitSet();
    List<TextPiece> pieces = query.pieces();
    Quantities.read(
        query.folded,
        pieces,
        () -> true,
        number ->
            numbers.add(
                new Signed(
                    query.firstWordOf(number.from()),
                    number.plain(),
                    Signs.of(query.folded, pieces, number))));
    for (int first = 0, end = 1; end <= pieces.size(); end++) {
      signsByPlace.put(query.firstWordOf(end - 1), Signs.of(query.folded, pieces, end - 1));
      if (end == pieces.size() || !Codes.areLinked(pieces.get(end - 1), pieces.get(end))) {
        addCompound(query, first, end);
        bound.set(query.firstWordOf(first) + 1, query.firstWordOf(end));
        first = end;
      }
    }
    Set<String> guesses = new HashSet<>();
    if (analysis.hasSixthRules()) {
      GroupedCodes.ofQuery(pieces, false).stream()
          .filter(code -> code.dropsAPoint(pieces))
          .forEach(code -> guesses.add(Plurals.fold(code.word())));
    }
    for (Language language : analysis.languages()) {
      pieces.forEach(piece -> guesses.addAll(guessedStemsOf(piece, language)));
    }
    for (Alternative other : analysis.parseEveryWord(text).alternatives()) {
      String word = other.words().getFirst();
      // A phrase knows its halves joined, and better: to the index, "Model-S" joined is a plural.
      boolean joinsLetters = bound.get(other.to() - 1) && !Ascii.hasDigit(word);
      if (other.words().size() == 1
          && !bound.get(other.from())
          && !bound.get(other.to())
          && !joinsLetters
          && !guesses.contains(word)) {
        addSpelling(other.from(), other.to(), word);
      }
    }
  }

  /** Turkish ends a word at its apostrophe, and so gives "L'Oréal" the stem of "L". */
  private Set<String> guessedStemsOf(TextPiece piece, Language language) {
    Set<String> stems = new HashSet<>(Stems.ofOtherNumber(piece, language));
    if (piece.text().contains("'") && !piece.isPossessive()) {
      Stems.of(piece, language, analysis, stems::add);
      stems.removeAll(stemsOf(piece.text(), language));
    }
    return stems;
  }

  /** Takes a range of linked pieces, or one piece. */
  private void addCompound(QueryText query, int first, int end) {
    int from = query.firstWordOf(first);
    int to = query.firstWordOf(end);
    TextPiece last = query.pieces().get(end - 1);
    if (last.isUnspaced()) {
      runsLike(last, query).forEach(run -> written.add(new AsWritten(from, to, run)));
      return;
    }
    StringBuilder text =
        new StringBuilder(Signs.of(query.folded, query.pieces(), first).ofStart().around(""));
    query.pieces().subList(first, end).forEach(each -> text.append(each.text()).append(each.gap()));
    written.add(new AsWritten(from, to, new PhraseMatcher(text.toString())));
    if (to - from > 1) {
      return;
    }
    if (last.hasInchMark() || (last.endsWithDigit() && last.gap().startsWith("'"))) {
      MeasureUnits.namesOf(last.hasInchMark() ? "inch" : "ft")
          .forEach(unit -> addSpelling(from, to, last.text() + unit));
    } else {
      addSpelling(from, to, query.words().get(from).word());
    }
  }

  /** A run with the tone marks that it was typed with, which the first two analyses drop. */
  private List<PhraseMatcher> runsLike(TextPiece run, QueryText query) {
    return Analysis.piecesByNewestRules(Folding.keepingToneMarks(query.written)).stream()
        .map(TextPiece::text)
        .filter(typed -> analysis.fold(typed).equals(run.text()))
        .distinct()
        .map(PhraseMatcher::new)
        .toList();
  }

  private void addSpelling(int from, int to, String word) {
    if (analysis.hasSixthRules() && JoinedWords.isArabic(word)) {
      return; // The index also has it for what is left of a longer word.
    }
    Signs sign =
        numbersOf(from, from + 1)
            .map(Signed::sign)
            .findFirst()
            .orElse(signsByPlace.getOrDefault(from, Signs.NONE));
    PhraseMatcher phrase = new PhraseMatcher(Language.isStem(word) ? "" : sign.around(word));
    respelt.add(new Respelt(from, to, word, sign, phrase));
  }

  private Stream<Signed> numbersOf(int from, int to) {
    return numbers.stream().filter(number -> from <= number.place && number.place < to);
  }

  /** A sign that is asked for must be there, and no spelling of the number may have another. */
  private boolean hasItsSigns(Respelt range, Map<String, Set<Signs>> signs) {
    return numbersOf(range.from, range.to).noneMatch(number -> number.isInDoubt(signs))
        && (range.sign.in(Signs.NONE) == Presence.CERTAIN
            || numbersOf(range.from, range.to).map(Signed::plain).anyMatch(signs::containsKey));
  }

  public boolean areIn(List<Value> values) {
    PhraseMatcher all = written.getFirst().phrase;
    if (count > 0 && values.stream().anyMatch(value -> all.isPlainlyIn(value.text()))) {
      return true;
    }
    if (!areInAsShown(values)) {
      return false;
    }
    List<Value> untagged = values.stream().map(value -> value.withoutTags(analysis)).toList();
    return untagged.equals(values) || areInAsShown(untagged);
  }

  private boolean areInAsShown(List<Value> values) {
    List<List<String>> foldings =
        values.stream().map(each -> PhraseMatcher.foldingsOf(each.shownBy(analysis))).toList();
    BitSet held = new BitSet();
    for (AsWritten range : written) {
      for (int i = 0; i < values.size() && held.nextClearBit(range.from) < range.to; i++) {
        Language language = values.get(i).language();
        if (range.phrase.in(foldings.get(i), (one, other) -> shareStem(one, other, language))
            == Presence.CERTAIN) {
          held.set(range.from, range.to);
        }
      }
    }
    if (held.cardinality() < count) {
      Set<String> indexed = wordsOf(values);
      List<String> all = foldings.stream().flatMap(List::stream).toList();
      Map<String, Set<Signs>> signs = numbers.isEmpty() ? Map.of() : Signs.byNumber(all);
      if (analysis.hasSixthRules() && !numbers.isEmpty()) {
        // Thousands are one number.
        GroupedCodes.ambiguousIn(all).stream()
            .filter(code -> !signs.containsKey(code.replaceFirst("\\D+$", "")))
            .forEach(indexed::remove);
      }
      for (Respelt range : respelt) {
        if (indexed.contains(range.word)
            && hasItsSigns(range, signs)
            && !range.mayBePartIn(all)
            && !range.mayBeThousandsIn(all)
            && !range.mayBeThousandsIn(ownFoldings)) {
          held.set(range.from, range.to);
        }
      }
    }
    return count > 0 && held.cardinality() == count;
  }

  /** Those that they are indexed by, but for the parts of compounds. */
  private Set<String> wordsOf(List<Value> values) {
    Set<String> words = new HashSet<>();
    for (Value value : values) {
      analysis.indexWordsDespiteFaults(
          new BytesRef(MeasureSigns.withWholeNumbers(value.text())),
          null,
          word -> words.add(word.utf8ToString()));
      words.addAll(stemsOf(value.shownBy(analysis), value.language()));
    }
    return words;
  }

  private boolean shareStem(String one, String other, @Nullable Language language) {
    return !Collections.disjoint(stemsOf(one, language), stemsOf(other, language));
  }

  private Set<String> stemsOf(String text, @Nullable Language language) {
    Set<String> stems = new HashSet<>();
    if (language == Language.ARABIC) {
      // Its stemmer takes letters off a word's start, and so makes "plain" of "pillow".
      return stems;
    } else if (language != null && analysis.isRevised()) {
      Stems.ofWholeWords(
          String.join(" ", Tokens.wholeWordsOf(text)), language, analysis, stems::add);
    } else if (language != null) {
      Set<String> whole = Set.copyOf(Tokens.wholeWordsOf(text));
      language.stem(
          text,
          (word, stem) -> {
            if (whole.containsAll(Tokens.wholeWordsOf(word))) {
              stems.add(stem);
            }
          });
    }
    return stems;
  }
}
