package tessera.index.text;

import java.util.ArrayList;
import java.util.List;

/**
 * What a listing needs to have a {@link Synonym}.
 *
 * @param query the phrase, read as if it had been typed
 * @param written its words, and from analysis 2 on those run together
 */
public record SynonymPhrase(ParsedQuery query, List<List<String>> written) {
  /** It comes before a language's mark, in the text of a synonym, and so in cursors. */
  private static final char CONFINED = '\2';

  private static final WordMemo<SynonymPhrase> READ = new WordMemo<>(1 << 12);

  /** The text of a synonym that counts only in the fields of one language. */
  public static String confined(String text, Language language) {
    return CONFINED + language.stemMark() + text;
  }

  /** Reads a synonym's text. One that is confined has stems in place of its words. */
  public static ParsedQuery parse(String text, Analysis analysis) {
    for (Language language : analysis.languages()) {
      String mark = confined("", language);
      if (text.startsWith(mark)) {
        return analysis
            .withLanguages(List.of(language))
            .parse(text.substring(mark.length()), false)
            .byStems();
      }
    }
    return analysis.parse(text, false);
  }

  public static SynonymPhrase of(String text, Analysis analysis) {
    return READ.of(text, analysis, own -> read(own, analysis));
  }

  private static SynonymPhrase read(String text, Analysis analysis) {
    ParsedQuery query = parse(text, analysis);
    List<List<String>> written = new ArrayList<>(1);
    if (!query.words().isEmpty()) {
      written.add(query.forms());
    }
    if (analysis.isExtended()
        && query.typed().size() > 1
        && query.words().size() <= SynonymTable.MAX_PHRASE_WORDS) {
      SynonymTable.spellingsOf(query.typed())
          .map(Phrase::text)
          .filter(
              joined -> joined.indexOf(' ') < 0 && joined.length() <= WordSplitter.MAX_WORD_CHARS)
          .forEach(joined -> written.add(List.of(joined)));
    }
    return new SynonymPhrase(query, written);
  }

  /** As it is written, and in the other spellings that cover all of it. */
  public List<List<String>> wholeSpellings() {
    List<List<String>> all = new ArrayList<>(written);
    query.alternatives().stream().filter(this::isAll).forEach(other -> all.add(other.words()));
    return all;
  }

  /** Whether an alternative to its words stands for all of them. */
  public boolean isAll(Alternative other) {
    return other.to() - other.from() == query.words().size();
  }
}
