package tessera.index.search.explain;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import tessera.index.SearchContext;
import tessera.index.listing.StoredText;
import tessera.index.schema.Field;
import tessera.index.search.collect.Hit;
import tessera.index.search.fuzzy.Census;
import tessera.index.search.fuzzy.MatchTiers;
import tessera.index.search.fuzzy.QueryTerms;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.ListingMatcher;
import tessera.index.search.plan.Matches;
import tessera.index.search.request.Query;
import tessera.index.search.request.SearchRequest;
import tessera.index.search.request.SuggestedQueries;
import tessera.index.segment.IndexView;
import tessera.index.segment.ListingReader;
import tessera.index.segment.Segment;
import tessera.index.text.Analysis;
import tessera.index.text.Plurals;
import tessera.index.text.TextPattern;
import tessera.index.text.Tokens;
import tessera.index.text.WrittenWord;

/** Finds the {@link Hint}s of hits in their stored text. */
public final class HintReader {
  /** Of one listing. A value that would pass this is left out. */
  private static final int MAX_CHARS = 10_000;

  /** One value of a searched field. */
  private record Value(Field field, String text) {}

  /** With plenty of matches, no word is given up. */
  private static final Census OF_PLENTY = (_, _) -> true;

  private final IndexView view;
  private final Query query;
  private final SuggestedQueries suggested;
  private final DocBatch batch;
  private final Analysis analysis;
  private final QueryTerms sought;
  private final SearchContext context;
  private final List<Field> fields;
  private final List<WrittenWord> typed;
  private final boolean isUnfinished;
  private final boolean endsWithAWord;
  private final StoredText stored = new StoredText();

  public HintReader(
      IndexView view,
      SearchRequest request,
      QueryTerms sought,
      DocBatch batch,
      SearchContext context) {
    this.view = view;
    query = request.query;
    suggested = request.suggestedQueries();
    this.batch = batch;
    this.sought = sought;
    this.context = context;
    analysis = query.searched().analysis;
    fields = query.searched().fields;
    typed = Hint.wordsOf(query);
    isUnfinished = query.parsed().unfinished() != null;
    endsWithAWord = !typed.isEmpty() && query.asTyped().substring(typed.getLast().end()).isBlank();
  }

  public List<Hint> read(List<Hit> hits) {
    ListingReader listings = new ListingReader();
    hits.forEach(hit -> listings.add(hit.live(), hit.doc()));
    List<Hint> hints = new ArrayList<>(hits.size());
    while (listings.next()) {
      context.check();
      Hit hit = hits.get(hints.size());
      List<Value> values = valuesOf(listings.written());
      List<String> spellings = typed.stream().map(word -> spellingOf(word, values, hit)).toList();
      String ending = endsWithAWord ? endingIn(values, Hint.isCorrection(spellings.getLast())) : "";
      hints.add(new Hint(spellings, ending));
    }
    dropEndingsThatMiss(hints, hits);
    return hints;
  }

  /** A hit suggests only what would find it with all its words, under the rules for those. */
  private void dropEndingsThatMiss(List<Hint> hints, List<Hit> hits) {
    Map<String, List<Integer>> bySuggestion =
        IntStream.range(0, hints.size())
            .filter(i -> !hints.get(i).ending().isEmpty())
            .boxed()
            .collect(
                groupingBy(
                    i ->
                        Hint.Correction.of(query, typed, hints.get(i).spellings()).start()
                            + hints.get(i).ending()));
    bySuggestion.forEach(
        (suggestion, places) -> {
          context.check();
          IndexView own = viewOf(places.stream().map(hits::get).toList());
          Optional<MatchTiers> matches =
              suggested
                  .of(suggestion)
                  .map(all -> MatchTiers.of(own, all, null, OF_PLENTY, batch, context));
          for (int i : places) {
            if (matches.isEmpty() || !includes(matches.get(), hits.get(i))) {
              hints.set(i, new Hint(hints.get(i).spellings(), ""));
            }
          }
        });
  }

  /** Their segments alone. The census has no question left that the others could answer. */
  private IndexView viewOf(List<Hit> hits) {
    Set<Segment> own = hits.stream().map(Hit::segment).collect(toSet());
    return view.with(
        view.segments().stream().filter(live -> own.contains(live.segment())).toList());
  }

  /** Near matches cost more to plan, and few hits need them. */
  private boolean includes(MatchTiers matches, Hit hit) {
    Predicate<Matches> has = part -> ListingMatcher.isIn(part.plan, hit.live(), hit.doc(), batch);
    return matches.exact().stream().anyMatch(has) || matches.all().stream().anyMatch(has);
  }

  private List<Value> valuesOf(BytesRef listing) {
    List<Value> values = new ArrayList<>();
    int left = MAX_CHARS;
    for (Field field : fields) {
      for (String text : stored.of(listing, field)) {
        if (text.length() <= left) {
          values.add(new Value(field, text));
          left -= text.length();
        }
      }
    }
    return values;
  }

  private String spellingOf(WrittenWord word, List<Value> values, Hit hit) {
    int term = sought.indexOfTyped(word.folded());
    if (term < 0 || !sought.isHeldBy(term, hit.segment(), hit.doc())) {
      return "";
    }
    if (sought.isHeldExactlyBy(term, hit.segment(), hit.doc())) {
      return Hint.AS_TYPED;
    }
    for (Value value : values) {
      for (WrittenWord own : wordsOf(value)) {
        if (isMeant(own, value, term)) {
          return own.text();
        }
      }
    }
    return "";
  }

  /**
   * @param isCorrected whether the hit has the last word only with a typo
   */
  private String endingIn(List<Value> values, boolean isCorrected) {
    String last = typed.getLast().folded();
    int term = sought.indexOfTyped(last);
    for (Value value : values) {
      List<WrittenWord> words = term >= 0 && value.field.headline() ? wordsOf(value) : List.of();
      for (int i = 0; i < words.size(); i++) {
        WrittenWord own = words.get(i);
        boolean fits =
            isUnfinished
                ? own.folded().startsWith(last)
                : Plurals.fold(own.folded()).equals(sought.word(term));
        boolean isCutShort = isUnfinished && last.startsWith(own.folded());
        if (isCorrected ? !isCutShort && isMeant(own, value, term) : fits) {
          return isUnfinished ? own.text() : nextTellingWord(words.subList(i + 1, words.size()));
        }
      }
    }
    return "";
  }

  /** With a stop word before it, if there is one. */
  private String nextTellingWord(List<WrittenWord> words) {
    if (words.isEmpty()) {
      return "";
    }
    String next = words.getFirst().text();
    boolean isStopWord = analysis.parse(next + " x", false).words().size() == 1;
    return isStopWord && words.size() > 1 ? next + " " + words.get(1).text() : next;
  }

  private List<WrittenWord> wordsOf(Value value) {
    return WrittenWord.allIn(analysis.shown(value.text), Tokens::of);
  }

  /** A node's typos may include words that no listing is indexed by, so those must not count. */
  private boolean isMeant(WrittenWord word, Value value, int term) {
    String folded = Plurals.fold(word.folded());
    return sought.isTypoOf(term, folded)
        && new TextPattern(analysis, List.of(List.of(List.of(folded))), null)
            .isIn(List.of(new TextPattern.Value(value.text, value.field.language())));
  }
}
