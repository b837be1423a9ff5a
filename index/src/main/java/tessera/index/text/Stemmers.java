package tessera.index.text;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.CharArraySet;
import org.apache.lucene.analysis.LowerCaseFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.cz.CzechAnalyzer;
import org.apache.lucene.analysis.da.DanishAnalyzer;
import org.apache.lucene.analysis.de.GermanAnalyzer;
import org.apache.lucene.analysis.en.EnglishAnalyzer;
import org.apache.lucene.analysis.es.SpanishAnalyzer;
import org.apache.lucene.analysis.fi.FinnishAnalyzer;
import org.apache.lucene.analysis.fr.FrenchAnalyzer;
import org.apache.lucene.analysis.nl.DutchAnalyzer;
import org.apache.lucene.analysis.no.NorwegianAnalyzer;
import org.apache.lucene.analysis.pt.PortugueseAnalyzer;
import org.apache.lucene.analysis.ru.RussianAnalyzer;
import org.apache.lucene.analysis.snowball.SnowballFilter;
import org.apache.lucene.analysis.standard.StandardTokenizer;
import org.apache.lucene.analysis.sv.SwedishAnalyzer;
import org.apache.lucene.analysis.tr.TurkishAnalyzer;
import org.apache.lucene.analysis.util.ElisionFilter;
import org.tartarus.snowball.ext.ItalianStemmer;

/** Lucene's analysers, each made when its language is first used, and with no stop words. */
final class Stemmers {
  private static final Map<Language, Analyzer> MADE = new ConcurrentHashMap<>();

  private Stemmers() {}

  static Analyzer of(Language language) {
    return MADE.computeIfAbsent(language, Stemmers::make);
  }

  private static Analyzer make(Language language) {
    return switch (language) {
      case ENGLISH -> new EnglishAnalyzer(CharArraySet.EMPTY_SET);
      case GERMAN -> new GermanAnalyzer(CharArraySet.EMPTY_SET);
      case FRENCH -> new FrenchAnalyzer(CharArraySet.EMPTY_SET);
      case SPANISH -> new SpanishAnalyzer(CharArraySet.EMPTY_SET);
      case ITALIAN -> italian();
      case PORTUGUESE -> new PortugueseAnalyzer(CharArraySet.EMPTY_SET);
      case DUTCH -> new DutchAnalyzer(CharArraySet.EMPTY_SET);
      case SWEDISH -> new SwedishAnalyzer(CharArraySet.EMPTY_SET);
      case DANISH -> new DanishAnalyzer(CharArraySet.EMPTY_SET);
      case NORWEGIAN -> new NorwegianAnalyzer(CharArraySet.EMPTY_SET);
      case FINNISH -> new FinnishAnalyzer(CharArraySet.EMPTY_SET);
      case CZECH -> new CzechAnalyzer(CharArraySet.EMPTY_SET);
      case RUSSIAN -> new RussianAnalyzer(CharArraySet.EMPTY_SET);
      case TURKISH -> new TurkishAnalyzer(CharArraySet.EMPTY_SET);
    };
  }

  /** Lucene's own for Italian leaves words of five letters alone, such as "borsa" and "borse". */
  private static Analyzer italian() {
    return new Analyzer() {
      @Override
      protected TokenStreamComponents createComponents(String field) {
        Tokenizer words = new StandardTokenizer();
        TokenStream bare = new ElisionFilter(words, new CharArraySet(TextPiece.ELIDED, true));
        return new TokenStreamComponents(
            words, new SnowballFilter(new LowerCaseFilter(bare), new ItalianStemmer()));
      }
    };
  }
}
