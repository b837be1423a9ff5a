package tessera.verify.oracle;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tessera.index.text.Plurals;
import tessera.index.text.Tokens;
import tessera.index.text.WrittenWord;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** What a page's hits make of {@code "suggest"}. */
record Suggestions(
    JsonNode request,
    Schema schema,
    Selection selection,
    List<Item> hits,
    Function<JsonNode, List<Match>> matcher) {
  private static final int MAX_WORDS = 32;
  private static final int MAX_CHARS = 10_000;

  /** A word of a listing, and those that follow it in its value. */
  private record Occurrence(
      Field field, String value, WrittenWord word, List<WrittenWord> following) {}

  void addTo(ObjectNode answer) {
    String q = request.path("q").asString("").replaceAll("\\p{Cs}", " ");
    List<WrittenWord> typed = WrittenWord.allIn(q, Tokens::of);
    ArrayNode suggestions = answer.putArray("suggestions");
    if (typed.isEmpty() || typed.size() > MAX_WORDS) {
      return;
    }
    if (!corrected(q).equals(q)) {
      answer.put("corrected", corrected(q));
    }
    WrittenWord last = typed.getLast();
    if (!q.substring(last.end()).isBlank()) {
      return;
    }
    String start =
        selection.isUnfinished()
            ? corrected(q.substring(0, last.start()))
            : corrected(q.substring(0, last.end())) + " ";
    List<WrittenWord> finished =
        selection.isUnfinished() ? typed.subList(0, typed.size() - 1) : typed;
    List<Wanted> needed =
        finished.stream().flatMap(word -> selection.wordTyped(word.folded()).stream()).toList();
    Predicate<Item> hasThemAll =
        needed.stream().map(this::hasAsSuggested).reduce(_ -> true, Predicate::and);
    List<String> all =
        hits.stream()
            .filter(hasThemAll)
            .flatMap(hit -> ending(last, hit).filter(ending -> finds(start + ending, hit)).stream())
            .filter(ending -> !ending.isEmpty())
            .filter(ending -> !selection.isUnfinished() || completes(ending, last))
            .toList();
    all.stream()
        .distinct()
        .sorted(Comparator.comparingInt(ending -> -Collections.frequency(all, ending)))
        .limit(request.path("suggest").intValue())
        .forEach(ending -> suggestions.add(start + ending));
  }

  /** Whether it begins with the unfinished word, or with what that is corrected to. */
  private boolean completes(String ending, WrittenWord last) {
    return correctionOf(last, hits)
        .map(ending::startsWith)
        .orElseGet(
            () ->
                WrittenWord.allIn(ending, Tokens::of)
                    .getFirst()
                    .folded()
                    .startsWith(last.folded()));
  }

  private boolean finds(String suggestion, Item hit) {
    ObjectNode search =
        request
            .deepCopy()
            .asObject()
            .retain("in", "preset", "synonyms", StoredRankings.STORED_RULES);
    search
        .put("q", suggestion)
        .put(Wording.KEEPS_LINKS, true)
        .putObject("scope")
        .put("id", hit.id());
    ArrayNode filters = search.putObject("filter").putArray("$and");
    StoredRankings.setOffBy(search, schema).values().stream()
        .filter(rule -> rule.has("filter"))
        .forEach(rule -> filters.add(rule.get("filter")));
    return !matcher.apply(search).isEmpty();
  }

  private Predicate<Item> hasAsSuggested(Wanted word) {
    Predicate<Item> hasExactly = hit -> word.isExactlyIn(selection.termsOf(hit));
    if (hits.stream().anyMatch(hasExactly)) {
      return hasExactly;
    }
    Optional<String> first =
        hits.stream().flatMap(hit -> singularMeant(word, hit).stream()).findFirst();
    return hit -> singularMeant(word, hit).equals(first);
  }

  private Optional<String> singularMeant(Wanted word, Item hit) {
    return wordsOf(hit)
        .filter(own -> isMeant(own, word))
        .findFirst()
        .map(own -> Plurals.fold(own.word.text()));
  }

  private String corrected(String text) {
    StringBuilder corrected = new StringBuilder(text);
    for (WrittenWord typed : WrittenWord.allIn(text, Tokens::of).reversed()) {
      correctionOf(typed, hits)
          .ifPresent(meant -> corrected.replace(typed.start(), typed.end(), meant));
    }
    return corrected.toString();
  }

  /** Empty if one of these listings has the word exactly, or none has it with a typo. */
  private Optional<String> correctionOf(WrittenWord typed, List<Item> listings) {
    return selection
        .wordTyped(typed.folded())
        .filter(
            word -> listings.stream().noneMatch(hit -> word.isExactlyIn(selection.termsOf(hit))))
        .flatMap(
            word ->
                listings.stream()
                    .flatMap(this::wordsOf)
                    .filter(own -> isMeant(own, word))
                    .findFirst())
        .map(meant -> meant.word.text());
  }

  private Optional<String> ending(WrittenWord last, Item hit) {
    boolean isCorrected = correctionOf(last, List.of(hit)).isPresent();
    return selection
        .wordTyped(last.folded())
        .flatMap(
            word ->
                wordsOf(hit)
                    .filter(own -> own.field.headline())
                    .filter(
                        own ->
                            isCorrected
                                ? isMeant(own, word)
                                    && !isCutShort(last.folded(), own.word.folded())
                                : isFormOf(last.folded(), own.word.folded()))
                    .findFirst())
        .map(own -> selection.isUnfinished() ? own.word.text() : next(own.following));
  }

  private boolean isCutShort(String typed, String own) {
    return selection.isUnfinished() && typed.startsWith(own);
  }

  private boolean isFormOf(String typed, String own) {
    return selection.isUnfinished()
        ? own.startsWith(typed)
        : Plurals.fold(own).equals(Plurals.fold(typed));
  }

  private String next(List<WrittenWord> words) {
    boolean startsWithStopWord =
        !words.isEmpty()
            && Searched.by(request, schema)
                    .analysis()
                    .parse(words.getFirst().text() + " x", false)
                    .words()
                    .size()
                == 1;
    return String.join(
        " ", words.stream().limit(startsWithStopWord ? 2 : 1).map(WrittenWord::text).toList());
  }

  private boolean isMeant(Occurrence own, Wanted word) {
    return word.hasSlip(
        Plurals.fold(own.word.folded()), () -> selection.termsOf(own.value, own.field));
  }

  private Stream<Occurrence> wordsOf(Item hit) {
    List<Occurrence> all = new ArrayList<>();
    int chars = 0;
    for (Field field : Searched.by(request, schema).fields()) {
      for (JsonNode value : new Filters(schema).values(hit, field.name())) {
        String text = value.stringValue();
        if (chars + text.length() <= MAX_CHARS) {
          chars += text.length();
          List<WrittenWord> words = WrittenWord.allIn(schema.analysis().shown(text), Tokens::of);
          for (int i = 0; i < words.size(); i++) {
            all.add(new Occurrence(field, text, words.get(i), words.subList(i + 1, words.size())));
          }
        }
      }
    }
    return all.stream();
  }
}
