package tessera.verify.oracle;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tessera.index.text.Alternative;
import tessera.index.text.Analysis;
import tessera.index.text.HalfTypedGuess;
import tessera.index.text.Language;
import tessera.index.text.ParsedQuery;
import tessera.index.text.QueryWord;
import tessera.index.text.Synonym;
import tessera.index.text.SynonymPhrase;
import tessera.index.text.TypedWord;
import tessera.index.text.UnspacedRun;
import tessera.index.text.WholeMeasures;
import tessera.index.text.WordGuesses;
import tessera.index.text.WordSplit;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * What the words of a request stand for in one snapshot. How text is cut and respelt is the
 * product's own, and has tests by example. What follows from that for a catalogue is worked out
 * here.
 */
final class Wording {
  /** So many exact matches rule out typos, from analysis 2 on. */
  static final int PLENTY = 10;

  /** The member by which the oracle asks itself to give up no stop word of another language. */
  static final String KEEPS_LINKS = "keeps links";

  private static final int MAX_WORDS_GUESSED = 64;

  /** For each, the phrases of which a headline needs one. */
  final List<List<List<Term>>> wholeWords = new ArrayList<>();

  private final ParsedQuery query;
  private final SynonymRules rules;
  private final Listings listings;
  private final Groups groups;
  private final List<Field> searchedFields;
  private final List<Wanted> inPlace = new ArrayList<>();
  private final List<Wanted> distinct;

  /** Those that may be slips. */
  private final List<Wanted> doubted;

  private final Map<String, Term> termsById = new HashMap<>();
  private final Analysis analysis;
  private final Vocabulary vocabulary;
  private final Set<String> unknown = new LinkedHashSet<>();
  private final Set<String> uncommon = new LinkedHashSet<>();

  /** For some words, a term that a listing has if its headline has the word. */
  private final Map<Term, Term> headlineTerms = new HashMap<>();

  /** For some codes, one that it has if a field of a language has the code. */
  private final Map<Map.Entry<Language, Term>, Term> codeTerms = new HashMap<>();

  private final boolean isIndexedByField;

  Wording(
      JsonNode request,
      JsonNode synonyms,
      Schema schema,
      Vocabulary vocabulary,
      Listings listings) {
    this.listings = listings;
    isIndexedByField = schema.isIndexedByField();
    groups = new Groups(request, schema);
    this.vocabulary = vocabulary;
    analysis = Searched.by(request, schema).analysis();
    searchedFields = Searched.by(request, schema).fields();
    query =
        analysis
            .parse(
                new Phrases(schema).read(request).words(), request.path("prefix").asBoolean(false))
            .withWordForId();
    boolean applies = request.path("synonyms").asBoolean(true);
    rules =
        SynonymRules.read(
            applies ? synonyms : MissingNode.getInstance(), schema.analysis(), analysis);
    Map<String, Wanted> byWord = new LinkedHashMap<>();
    for (QueryWord word : query.words()) {
      List<String> starts = inPlace.size() == query.words().size() - 1 ? query.starts() : List.of();
      inPlace.add(
          byWord.computeIfAbsent(
              word.word() + (starts.isEmpty() ? "" : "*"),
              _ -> new Wanted(word, starts, vocabulary)));
    }
    distinct = List.copyOf(byWord.values());
    boolean extended = analysis.isExtended() && !distinct.isEmpty();
    boolean guesses = extended && inPlace.size() <= MAX_WORDS_GUESSED;
    addSpellings(query, inPlace, guesses);
    if (guesses) {
      WordGuesses.halfTyped(query, analysis, WordGuesses.Sieve.NONE).forEach(this::addHalfTyped);
    }
    addStartsAndIds();
    List<Synonym> asTyped = rules.of(query);
    addSynonyms(asTyped, guesses, false);
    rules.completing(query).forEach(synonym -> add(synonym, true, guesses, false));

    long exact =
        extended
            ? groups.count(havingExactly(distinct, searchedFields), PLENTY)
                + listings.unheld().exactMatches()
            : 1;
    boolean typos = request.path("typos").asBoolean(false) && exact < PLENTY;
    boolean most = request.path("match").asString("all").equals("most");
    doubted =
        distinct.stream().filter(word -> typos && !(extended && isSpeltRight(word, most))).toList();
    List<Wanted> lacked =
        guesses && exact == 0
            ? doubted.stream().filter(word -> isRare(word, 1)).toList()
            : List.of();
    if (typos) {
      doubted.forEach(Wanted::allowTypos);
      lacked.forEach(Wanted::allowTyposOfUnknown);
      if (request.has("preset")) {
        lacked.forEach(Wanted::allowTypoInShortStart);
      }
    }
    if (guesses && exact == 0 && !request.has(KEEPS_LINKS)) {

      for (int link : query.links()) {
        inPlace.get(link).giveUpFor(inPlace.get(query.firstTellingPlace()));
      }
    }

    if (guesses && typos) {
      addSynonyms(asTyped, true, true);
      addDespiteTypos(lacked);
    }
    for (int place = 0; guesses && place < inPlace.size(); place++) {
      addSynonymsOfParts(place);
    }
    query.wholeWords().forEach(whole -> addWhole(whole, asTyped));
  }

  boolean isUnfinished() {
    return query.unfinished() != null;
  }

  List<Wanted> words() {
    return distinct;
  }

  /** Whether some terms have a word that does more than link others. */
  boolean hasTellingWord(List<Term> terms) {
    return query.links().isEmpty()
        || IntStream.range(0, inPlace.size())
            .anyMatch(place -> !query.links().contains(place) && inPlace.get(place).isIn(terms));
  }

  /** The words, as typed or in a synonym, that get typos because too few listings have them. */
  List<String> unknownWords() {
    return List.copyOf(unknown);
  }

  /** The words, as typed, that ten listings could have shown to be spelt right. */
  List<String> uncommonWords() {
    return List.copyOf(uncommon);
  }

  /** Those of some fields, and that of its id if the query names it. */
  List<Term> terms(Item item, List<Field> fields) {
    List<Term> terms = new ArrayList<>();
    for (Field field : fields) {
      Cell cell = item.cell(field);
      int start = terms.size();
      terms.addAll(cell == null ? List.of() : cell.terms());
      codeTerms.forEach(
          (code, own) -> {
            if (code.getKey() == field.language() && item.has(field, code.getValue())) {
              terms.add(own);
            }
          });
      if (field.headline()) {
        terms.addAll(inHeadline(terms.subList(start, terms.size())));
      }
    }
    Term ofId = termsById.get(item.id());
    if (ofId != null) {
      terms.add(ofId);
    }
    return terms;
  }

  /** The further terms of a listing that has these in its headline. */
  List<Term> inHeadline(List<Term> terms) {
    List<Term> further = new ArrayList<>(0);
    for (int i = 0; i < terms.size() && !headlineTerms.isEmpty(); i++) {
      Term own = headlineTerms.get(terms.get(i));
      if (own != null) {
        further.add(own);
      }
    }
    return further;
  }

  /** Takes the query or a synonym, and its words. */
  private void addSpellings(ParsedQuery text, List<Wanted> words, boolean guesses) {
    for (Alternative other : text.alternatives()) {
      words.subList(other.from(), other.to()).forEach(word -> word.addAlternative(termsOf(other)));
    }
    for (Alternative guess :
        guesses ? WordGuesses.of(text, analysis, WordGuesses.Sieve.NONE) : List.<Alternative>of()) {
      words.subList(guess.from(), guess.to()).forEach(word -> word.addGuess(termsOf(guess)));
    }
  }

  /** Each word that completes it makes a guess. */
  private void addHalfTyped(HalfTypedGuess guess) {
    Stream<List<Term>> guesses =
        switch (guess) {
          case HalfTypedGuess.Joined joined -> {
            Predicate<String> completes = word -> Wanted.completes(word, joined.start(), true);
            yield (joined.hasDigit()
                    ? vocabulary.words(completes)
                    : vocabulary.wordsWithoutDigits(completes))
                .stream().map(word -> confined(List.of(word), joined.needsHeadline()));
          }
          case HalfTypedGuess.Split(int _, WordSplit parts) -> {
            List<Term> firsts = new ArrayList<>(termsOf(parts.firstStems(analysis)));
            firsts.add(vocabulary.word(parts.first().word()));
            String start = parts.second().typed();
            boolean isLong = start.codePointCount(0, start.length()) >= 4;
            List<Term> seconds = new ArrayList<>(termsOf(parts.secondStems(analysis)));
            seconds.addAll(vocabulary.words(word -> Wanted.completes(word, start, isLong)));
            yield firsts.stream()
                .flatMap(first -> seconds.stream().map(second -> List.of(first, second)))
                .map(both -> confined(both, !parts.hasTellingStart()));
          }
        };
    guesses.forEach(
        terms -> inPlace.stream().skip(guess.from()).forEach(word -> word.addGuess(terms)));
  }

  private void addSynonyms(List<Synonym> synonyms, boolean guesses, boolean typos) {
    for (Synonym synonym : synonyms) {
      add(synonym, true, guesses, typos && wordsFor(synonym).anyMatch(doubted::contains));
    }
    for (UnspacedRun run : query.runs()) {
      addOfBothCharacters(
          run, synonyms, guesses, typos && doubted.contains(inPlace.get(run.firstWord())));
    }
  }

  /** Those that it stands for. */
  private Stream<Wanted> wordsFor(Synonym synonym) {
    return inPlace.subList(synonym.from(), synonym.to()).stream();
  }

  /** In a run of two, a synonym of each character will do. */
  private void addOfBothCharacters(
      UnspacedRun run, List<Synonym> synonyms, boolean guesses, boolean typos) {
    List<Synonym> own = synonyms.stream().filter(one -> one.from() == run.firstWord()).toList();
    for (Synonym first : own) {
      for (Synonym second : own) {
        if (run.characters().equals(List.of(second.beside(), first.beside()))) {
          List<Wanted> words = wordsOf(first.alone(), guesses, typos);
          words.addAll(wordsOf(second.alone(), guesses, typos));
          inPlace.get(run.firstWord()).addSynonym(words, true);
        }
      }
    }
  }

  private List<Synonym> synonymsOfPart(QueryWord part) {
    ParsedQuery alone = ParsedQuery.ofPart(part, analysis);
    return new ArrayList<>(rules.of(alone));
  }

  /** Either part of a split, or both, may be had by a synonym. */
  private void addSynonymsOfParts(int place) {
    boolean unfinished = query.unfinished() != null && place == inPlace.size() - 1;
    for (WordSplit split : WordGuesses.splitsForRules(query.words().get(place))) {
      List<TypedWord> last = List.of(new TypedWord(split.second(), 1, true, false));
      List<Synonym> ofFirst = synonymsOfPart(split.first());
      List<Synonym> ofSecond = synonymsOfPart(split.second());
      ofSecond.addAll(unfinished ? rules.completing(last) : List.of());
      if (!ofFirst.isEmpty() || !ofSecond.isEmpty()) {
        List<String> starts =
            unfinished && split.hasTellingStart() ? List.of(split.second().typed()) : List.of();
        List<Wanted> parts =
            List.of(
                part(split.first(), List.of(), split.firstStems(analysis), ofFirst),
                part(split.second(), starts, split.secondStems(analysis), ofSecond));
        inPlace.get(place).addSynonym(parts, false);
      }
    }
  }

  private Wanted part(
      QueryWord word, List<String> starts, List<String> stems, List<Synonym> synonyms) {
    Wanted part = new Wanted(word, starts, vocabulary);
    termsOf(stems).forEach(stem -> part.addAlternative(List.of(stem)));
    synonyms.forEach(one -> part.addSynonym(wordsOf(one, false, false), true));
    return part;
  }

  private List<Term> termsOf(Alternative other) {
    return confined(termsOf(other.words()), other.needsHeadline());
  }

  private List<Term> termsOf(List<String> words) {
    List<Term> terms = new ArrayList<>();
    for (String word : words) {
      Language own =
          analysis.languages().stream()
              .filter(language -> isIndexedByField && language.codeIn(word) != null)
              .findFirst()
              .orElse(null);
      terms.add(vocabulary.word(own == null ? word : Objects.requireNonNull(own.codeIn(word))));
      if (own != null) {
        terms.add(codeTerms.computeIfAbsent(Map.entry(own, terms.getLast()), _ -> new Term()));
      }
    }
    return terms;
  }

  private List<Term> confined(List<Term> words, boolean toHeadline) {
    List<Term> terms = new ArrayList<>(words);
    if (toHeadline && searchedFields.stream().anyMatch(Field::headline)) {
      words.forEach(word -> terms.add(headlineTerms.computeIfAbsent(word, _ -> new Term())));
    }
    return terms;
  }

  private void addStartsAndIds() {
    for (Alternative start : query.completions()) {
      inPlace
          .subList(start.from(), start.to())
          .forEach(word -> word.addStart(start.words().getFirst()));
    }
    query.ids().forEach(id -> listings.termOfId(id).ifPresent(term -> termsById.put(id, term)));
    termsById
        .values()
        .forEach(term -> distinct.forEach(word -> word.addAlternative(List.of(term))));
  }

  /** A synonym is wanted as it would be if it were typed. */
  private void add(Synonym synonym, boolean isExact, boolean guesses, boolean typos) {

    List<Wanted> words = wordsOf(synonym, guesses, typos);
    wordsFor(synonym).forEach(word -> word.addSynonym(words, isExact));
  }

  private List<Wanted> wordsOf(Synonym synonym, boolean guesses, boolean typos) {
    ParsedQuery phrase = SynonymPhrase.parse(synonym.text(), analysis);
    List<Wanted> words = new ArrayList<>();
    for (QueryWord word : phrase.words()) {
      Wanted wanted = new Wanted(word, List.of(), vocabulary);
      if (typos
          && word.mayHaveTypoIfUnknown()
          && !query.forms().contains(word.word())
          && isRare(wanted, word.maxTypos() > 0 ? PLENTY : 1)) {
        wanted.allowTypos();
        wanted.allowTyposOfUnknown();
      }
      words.add(wanted);
    }
    addSpellings(phrase, words, guesses);
    for (List<String> joined : rules.asOneWord(phrase)) {
      words.forEach(word -> word.addAlternative(termsOf(joined)));
    }
    String beside = synonym.beside();
    if (!beside.isEmpty()) {
      words.add(new Wanted(new QueryWord(beside, beside, false), List.of(), vocabulary));
    }
    return words;
  }

  /** Of the words that no listing has, only one at a time gets the further typos of such words. */
  private void addDespiteTypos(List<Wanted> lacked) {
    List<String> known = rules.words().distinct().toList();
    Set<Synonym> found = new LinkedHashSet<>();
    for (int place = -1; place < inPlace.size(); place++) {
      int chosen = place;
      if (place < 0 || lacked.contains(inPlace.get(place))) {
        IntFunction<List<String>> meant =
            at ->
                known.stream().filter(word -> inPlace.get(at).mayMean(word, at == chosen)).toList();
        Predicate<Wanted> isSlip =
            word ->
                (doubted.contains(word) && word.isLongEnoughForTypos()) || lacked.contains(word);
        rules.despiteTypos(query, meant).stream()
            .filter(synonym -> wordsFor(synonym).anyMatch(isSlip))
            .forEach(found::add);
      }
    }
    found.forEach(synonym -> add(synonym, false, true, false));
  }

  private void addWhole(Alternative whole, List<Synonym> synonyms) {
    List<List<Term>> phrases = new ArrayList<>();
    phrases.add(termsOf(whole.words()));
    // Another spelling of 1/2 may be a piece of 1-1/2 too.
    boolean isMeasure = WholeMeasures.isOne(whole.words().getFirst());
    String number = query.forms().get(whole.from()).replaceFirst("\\D+$", "");
    if (analysis.isRevised()) {
      termsById.values().forEach(term -> phrases.add(List.of(term)));
      Stream.concat(query.alternatives().stream(), synonyms.stream().flatMap(this::inOnePiece))
          .filter(other -> other.from() <= whole.from() && other.to() >= whole.to())
          .filter(other -> !other.words().equals(query.forms().subList(other.from(), other.to())))
          .filter(other -> !isMeasure || !String.join(" ", other.words()).contains(number))
          .forEach(other -> phrases.add(termsOf(other.words())));
    }
    wholeWords.add(phrases);
  }

  private Stream<Alternative> inOnePiece(Synonym synonym) {
    ParsedQuery phrase = SynonymPhrase.parse(synonym.text(), analysis);
    List<List<String>> ways = new ArrayList<>(rules.asOneWord(phrase));
    ways.add(phrase.forms());
    phrase.alternatives().stream()
        .filter(other -> other.from() == 0 && other.to() == phrase.words().size())
        .forEach(other -> ways.add(other.words()));
    return ways.stream().map(words -> new Alternative(synonym.from(), synonym.to(), words));
  }

  /** A rule's own word is if ten listings have it, and under "most" any that ten headlines have. */
  private boolean isSpeltRight(Wanted word, boolean most) {
    if (!most && !word.hasSynonym()) {
      return false;
    }
    List<Field> headline = searchedFields.stream().filter(Field::headline).toList();
    boolean isCommon =
        listings.unheld().commonWords().contains(word.typed())
            || groups.count(
                    havingExactly(
                        List.of(word),
                        word.hasSynonym() || headline.isEmpty() ? searchedFields : headline),
                    PLENTY)
                == PLENTY;
    if (!isCommon) {
      uncommon.add(word.typed());
    }
    return isCommon;
  }

  private Stream<Item> havingExactly(List<Wanted> words, List<Field> fields) {
    return listings
        .holding(List.of(), Wanted.cluesOfEach(words), 0)
        .filter(
            item -> {
              List<Term> terms = terms(item, fields);
              return words.stream().allMatch(word -> word.isExactlyIn(terms));
            });
  }

  /** Whether fewer than so many groups have a word, which is then among the unknown ones. */
  private boolean isRare(Wanted word, int enough) {
    boolean isRare =
        !listings.unheld().words().contains(word.typed())
            && groups.count(havingExactly(List.of(word), searchedFields), enough) < enough;
    if (isRare) {
      unknown.add(word.typed());
    }
    return isRare;
  }
}
