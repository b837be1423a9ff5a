package tessera.index.search.fuzzy;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.postings.Postings;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.UnionPostings;
import tessera.index.search.request.Leniency;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Prefetcher;
import tessera.index.segment.Segment;
import tessera.index.terms.Term;
import tessera.index.text.Plurals;
import tessera.index.text.QueryWord;
import tessera.index.text.Synonyms;

/** One distinct word of a query, and all the ways in which a listing may have it. */
final class QueryTerm {
  /** Shorter starts would surprise: "mic" is not on the way to "mouse" for most shoppers. */
  private static final int MIN_PLURAL_START = 4;

  /** A listing has the word if it has all the terms of any of these. */
  private final List<List<Term>> phrases = new ArrayList<>(1);

  private final Set<List<String>> known = new LinkedHashSet<>();
  private final @Nullable BytesRef start;
  private final QueryWord word;
  private final boolean mayHaveTypos;
  private final int letters;

  /** Made on first use, which most searches never come to. */
  private @Nullable Typos typos;

  private QueryTerm(QueryWord word, boolean unfinished, boolean typosAsked) {
    this.word = word;
    String typed = word.typed();
    letters = word.word().codePointCount(0, word.word().length());
    start = unfinished ? new BytesRef(typed) : null;
    mayHaveTypos = typosAsked && word.maxTypos() > 0;
    if (!unfinished || !word.word().startsWith(typed)) {
      add(List.of(word.word()));
    }
    if (unfinished && typed.codePointCount(0, typed.length()) >= MIN_PLURAL_START) {
      Plurals.hiddenCompletions(typed).forEach(form -> add(List.of(form)));
    }
  }

  /**
   * A synonym of a phrase stands in for each word of that phrase. So phrases may overlap, and a
   * listing with part of one still has those words.
   */
  static List<QueryTerm> allOf(String text, Leniency leniency, Synonyms synonyms) {
    List<QueryWord> typed = QueryWord.allOf(text);
    boolean endsUnfinished = leniency.unfinished(text, typed) != null;
    Map<String, QueryTerm> distinct = new LinkedHashMap<>();
    List<QueryTerm> byPlace = new ArrayList<>(typed.size());
    for (QueryWord word : typed) {
      boolean unfinished = endsUnfinished && byPlace.size() == typed.size() - 1;
      byPlace.add(
          distinct.computeIfAbsent(
              unfinished ? "" : word.word(),
              _ -> new QueryTerm(word, unfinished, leniency.typos())));
    }
    List<String> words = typed.stream().map(QueryWord::word).toList();
    for (int from = 0; from < words.size(); from++) {
      int end = Math.min(words.size(), from + Synonyms.MAX_PHRASE_WORDS);
      for (int to = from + 1; to <= end; to++) {
        for (List<String> synonym : synonyms.of(words.subList(from, to))) {
          byPlace.subList(from, to).forEach(sought -> sought.add(synonym));
        }
      }
    }
    return List.copyOf(distinct.values());
  }

  int letters() {
    return letters;
  }

  /** The listings that have it without a typo. */
  UnionPostings exactlyIn(Segment segment, DocBatch batch) {
    UnionPostings.Builder holders = new UnionPostings.Builder(segment, batch);
    for (List<Term> phrase : phrases) {
      addPhrase(phrase, segment, holders);
    }
    if (start != null) {
      holders.addCompletions(start);
    }
    return holders.build();
  }

  /** Adds those that have it with a typo. If there are none, returns {@code exact} itself. */
  UnionPostings looselyIn(LiveSegment live, UnionPostings exact) {
    if (!mayHaveTypos) {
      return exact;
    }
    if (typos == null) {
      typos = new Typos(word);
    }
    UnionPostings.Builder holders = exact.toBuilder();
    List<Term> likely = typos.likelyIn(live.segment());
    Prefetcher.eachTerm(List.of(live), likely);
    for (Term term : likely) {
      Postings postings = live.segment().postings(term);
      if (postings != null) {
        holders.add(postings);
      }
    }
    return holders.sourceCount() == exact.sourceCount() ? exact : holders.build();
  }

  private void add(List<String> phrase) {
    if (known.add(phrase)) {
      phrases.add(phrase.stream().map(BytesRef::new).map(Term::word).toList());
    }
  }

  private static void addPhrase(List<Term> phrase, Segment segment, UnionPostings.Builder holders) {
    List<Postings> lists = new ArrayList<>(phrase.size());
    for (Term term : phrase) {
      Postings postings = segment.postings(term);
      if (postings == null) {
        return;
      }
      lists.add(postings);
    }
    holders.addIntersection(lists);
  }
}
