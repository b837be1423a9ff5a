package tessera.verify.oracle;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tessera.index.text.Alternative;
import tessera.index.text.Language;
import tessera.index.text.ParsedQuery;
import tessera.index.text.Synonym;
import tessera.index.text.UnspacedRun;

/** A text as its words and unspaced characters, with every way to spell each stretch of them. */
final class Spelling {
  /**
   * A word, or the character at an index of a run.
   *
   * @param run empty for a word
   */
  private record Unit(String typed, int firstWord, List<String> run, int index) {}

  private record Step(int from, int to, String word, boolean isStart) {}

  private final List<Unit> units = new ArrayList<>();
  private final List<Step> steps = new ArrayList<>();

  /**
   * @param meant further spellings of the word at each place
   */
  Spelling(ParsedQuery text, IntFunction<List<String>> meant) {
    for (int place = 0; place < text.words().size(); place++) {
      int first = place;
      UnspacedRun run =
          text.runs().stream().filter(one -> one.firstWord() == first).findAny().orElse(null);
      if (run == null) {
        meant.apply(place).forEach(word -> addStep(word, false));
        addStep(text.words().get(place).word(), false);
        if (place == text.words().size() - 1) {
          text.starts().forEach(start -> addStep(start, true));
        }
        units.add(new Unit(text.words().get(place).typed(), place, List.of(), 0));
      } else {
        addRun(run);
        place += run.wordCount() - 1;
      }
    }
    text.alternatives().forEach(other -> add(other, false));
    text.completions().stream()
        .filter(other -> !Language.isStem(other.words().getFirst()))
        .forEach(other -> add(other, true));
  }

  private Spelling() {}

  /** The same with no stems but those of some languages. */
  Spelling within(List<Language> languages) {
    Spelling some = new Spelling();
    some.units.addAll(units);
    for (Step step : steps) {
      if (!Language.isStem(step.word)
          || languages.stream().anyMatch(language -> step.word.startsWith(language.stemMark()))) {
        some.steps.add(step);
      }
    }
    return some;
  }

  Stream<String> words() {
    return steps.stream().map(Step::word);
  }

  /** Puts synonyms wherever this has a phrase, or else wherever it ends in the start of that. */
  List<Synonym> replace(Spelling phrase, boolean ofStart, List<String> synonyms) {
    List<Synonym> found = new ArrayList<>();
    for (int from = 0; from < units.size(); from++) {
      for (int to : ends(from, from, phrase, 0, ofStart).toArray()) {
        for (String synonym : synonyms) {
          found.addAll(inPlaceOf(from, to, synonym));
        }
      }
    }
    return found;
  }

  /** Where a match may end that began at a unit, and has got so far in this and in the phrase. */
  private IntStream ends(int began, int own, Spelling phrase, int theirs, boolean ofStart) {
    if (theirs == phrase.units.size()) {
      return ofStart ? IntStream.empty() : IntStream.of(own);
    }
    IntStream.Builder ends = IntStream.builder();
    for (Step step : steps) {
      for (Step other : step.from == own ? phrase.steps : List.<Step>of()) {
        if (other.from != theirs || !other.word.startsWith(step.word)) {
          continue;
        }
        int letters = units.subList(began, own).stream().mapToInt(u -> u.typed.length()).sum();
        if (step.isStart && ofStart && letters + step.word.length() >= 4) {
          ends.add(step.to);
        } else if (!step.isStart && other.word.equals(step.word)) {
          ends(began, step.to, phrase, other.to, ofStart).forEach(ends);
        }
      }
    }
    return ends.build().distinct();
  }

  /**
   * A synonym stands for each word and each pair of characters that the units touch. If half of a
   * pair lies outside them and is in no other pair, the listing needs that half too.
   */
  private List<Synonym> inPlaceOf(int from, int to, String synonym) {
    List<Synonym> found = new ArrayList<>();
    List<Integer> inside = new ArrayList<>();
    for (int at = Math.max(0, from - 1); at < to; at++) {
      Unit unit = units.get(at);
      int place = unit.firstWord + unit.index;
      boolean startsPair = unit.index + 1 < unit.run.size();
      if (at >= from && (unit.run.size() < 2 || (startsPair && at + 1 < to))) {
        inside.add(place);
      } else if (startsPair) {
        int outside = at < from ? unit.index : unit.index + 1;
        boolean isAlone = outside == 0 || outside == unit.run.size() - 1;
        found.add(new Synonym(place, place + 1, synonym, isAlone ? unit.run.get(outside) : ""));
      }
    }
    if (!inside.isEmpty()) {
      found.add(new Synonym(inside.getFirst(), inside.getLast() + 1, synonym, ""));
    }
    return found;
  }

  private void addRun(UnspacedRun run) {
    for (int i = 0; i < run.characters().size(); i++) {
      addStep(run.characters().get(i), false);
      if (run.unfinished() && i == run.characters().size() - 1) {
        addStep(run.characters().get(i), true);
      }
      units.add(new Unit(run.characters().get(i), run.firstWord(), run.characters(), i));
    }
  }

  /** Spells the unit that is added next. */
  private void addStep(String word, boolean isStart) {
    steps.add(new Step(units.size(), units.size() + 1, word, isStart));
  }

  private void add(Alternative other, boolean isStart) {
    int from = unitsBefore(other.from());
    if (other.words().size() == 1
        && from < units.size()
        && units.get(from).firstWord == other.from()
        && units.get(from).run.isEmpty()) {
      steps.add(new Step(from, unitsBefore(other.to()), other.words().getFirst(), isStart));
    }
  }

  private int unitsBefore(int place) {
    return (int) units.stream().filter(unit -> unit.firstWord < place).count();
  }
}
