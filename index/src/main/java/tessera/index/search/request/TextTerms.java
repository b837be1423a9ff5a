package tessera.index.search.request;

import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tessera.index.schema.SearchedFields;
import tessera.index.terms.Term;
import tessera.index.text.TextPattern;
import tessera.index.text.TokenPairs;

/**
 * What a condition on words looks up in each segment.
 *
 * @param all those of each part of each spelling of each of the pattern's words, and then those of
 *     each field's pairs
 * @param pairCount that of the phrase's pairs, or 0 if they have no lists
 * @param needsHeadline whether a word's list counts only where it has the headline bit
 */
public record TextTerms(List<Term> all, int pairCount, boolean needsHeadline) {
  static TextTerms of(TextPattern pattern, SearchedFields searched, Schema schema) {
    List<Term> all = new ArrayList<>();
    for (List<List<String>> spellings : pattern.words()) {
      for (List<String> parts : spellings) {
        parts.forEach(part -> all.addAll(Term.word(new BytesRef(part)).in(searched)));
      }
    }
    List<String> pairs =
        schema.extraLists().phrases() ? TokenPairs.of(pattern.sequence()) : List.of();
    boolean needsHeadline = !searched.haveOwnLists();
    for (Field field : searched.fields()) {
      pairs.forEach(pair -> all.add(Term.pair(field, pair)));
      needsHeadline &= field.headline();
    }
    return new TextTerms(all, pairs.size(), needsHeadline);
  }
}
