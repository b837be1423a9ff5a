package tessera.index.text;

import java.util.regex.Pattern;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.pattern.PatternReplaceFilter;
import org.apache.lucene.analysis.standard.StandardTokenizer;

/**
 * Takes the endings of nouns and adjectives off folded words. Lucene's own analysers for these
 * languages go by tables of words with their accents, and a shopper seldom types those. See
 * journal/more-languages.md.
 */
final class LightStemmer extends Analyzer {
  private static final int MIN_STEM_LETTERS = 3;

  private final Pattern ending;

  /** The vowel that a bare form has before its last consonant, and the other forms lack. */
  private final Pattern fleetingVowel;

  private LightStemmer(String endings, String fleetingVowel) {
    ending = Pattern.compile("(?<=.{%d})(?:%s)$".formatted(MIN_STEM_LETTERS, endings));
    this.fleetingVowel = Pattern.compile("(?<=.{2})" + fleetingVowel);
  }

  static Analyzer polish() {
    return new LightStemmer(
        "i?(?:ami|ach|owi|ow|om|em|ego|emu|ej|[aeiouy])|[iy](?:ch|mi?)", "i?e(?=[kclnr]$)");
  }

  /** Folding has made и of й, and і of ї. */
  static Analyzer ukrainian() {
    return new LightStemmer(
        "[ая](?:ми|х|м)?|[оеє](?:ві|ю|м)|ь?о(?:го|му|і|ю)|[иі](?:ми|х|м|и)|[іе]в|еи|[еєиіоуюь]",
        "[ое](?=[кц]$)");
  }

  @Override
  protected TokenStreamComponents createComponents(String field) {
    Tokenizer words = new StandardTokenizer();
    TokenStream bare = new PatternReplaceFilter(words, ending, "", false);
    return new TokenStreamComponents(
        words, new PatternReplaceFilter(bare, fleetingVowel, "", false));
  }
}
