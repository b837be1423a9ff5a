package tessera.index.text;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.CharArraySet;
import org.apache.lucene.analysis.LowerCaseFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.ar.ArabicAnalyzer;
import org.apache.lucene.analysis.bg.BulgarianAnalyzer;
import org.apache.lucene.analysis.bn.BengaliAnalyzer;
import org.apache.lucene.analysis.br.BrazilianAnalyzer;
import org.apache.lucene.analysis.ca.CatalanAnalyzer;
import org.apache.lucene.analysis.ckb.SoraniAnalyzer;
import org.apache.lucene.analysis.cz.CzechAnalyzer;
import org.apache.lucene.analysis.da.DanishAnalyzer;
import org.apache.lucene.analysis.de.GermanAnalyzer;
import org.apache.lucene.analysis.el.GreekAnalyzer;
import org.apache.lucene.analysis.en.EnglishAnalyzer;
import org.apache.lucene.analysis.es.SpanishAnalyzer;
import org.apache.lucene.analysis.et.EstonianAnalyzer;
import org.apache.lucene.analysis.eu.BasqueAnalyzer;
import org.apache.lucene.analysis.fa.PersianAnalyzer;
import org.apache.lucene.analysis.fi.FinnishAnalyzer;
import org.apache.lucene.analysis.fr.FrenchAnalyzer;
import org.apache.lucene.analysis.ga.IrishAnalyzer;
import org.apache.lucene.analysis.gl.GalicianAnalyzer;
import org.apache.lucene.analysis.hi.HindiAnalyzer;
import org.apache.lucene.analysis.hu.HungarianAnalyzer;
import org.apache.lucene.analysis.hy.ArmenianAnalyzer;
import org.apache.lucene.analysis.id.IndonesianAnalyzer;
import org.apache.lucene.analysis.lt.LithuanianAnalyzer;
import org.apache.lucene.analysis.lv.LatvianAnalyzer;
import org.apache.lucene.analysis.ne.NepaliAnalyzer;
import org.apache.lucene.analysis.nl.DutchAnalyzer;
import org.apache.lucene.analysis.no.NorwegianAnalyzer;
import org.apache.lucene.analysis.pt.PortugueseAnalyzer;
import org.apache.lucene.analysis.ro.RomanianAnalyzer;
import org.apache.lucene.analysis.ru.RussianAnalyzer;
import org.apache.lucene.analysis.snowball.SnowballFilter;
import org.apache.lucene.analysis.sr.SerbianAnalyzer;
import org.apache.lucene.analysis.standard.StandardAnalyzer;
import org.apache.lucene.analysis.standard.StandardTokenizer;
import org.apache.lucene.analysis.sv.SwedishAnalyzer;
import org.apache.lucene.analysis.ta.TamilAnalyzer;
import org.apache.lucene.analysis.te.TeluguAnalyzer;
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
      case ARABIC -> new ArabicAnalyzer(CharArraySet.EMPTY_SET);
      case ARMENIAN -> new ArmenianAnalyzer(CharArraySet.EMPTY_SET);
      case BASQUE -> new BasqueAnalyzer(CharArraySet.EMPTY_SET);
      case BENGALI -> new BengaliAnalyzer(CharArraySet.EMPTY_SET);
      case BRAZILIAN -> new BrazilianAnalyzer(CharArraySet.EMPTY_SET);
      case BULGARIAN -> new BulgarianAnalyzer(CharArraySet.EMPTY_SET);
      case CATALAN -> new CatalanAnalyzer(CharArraySet.EMPTY_SET);
      case ESTONIAN -> new EstonianAnalyzer(CharArraySet.EMPTY_SET);
      case GALICIAN -> new GalicianAnalyzer(CharArraySet.EMPTY_SET);
      case GREEK -> new GreekAnalyzer(CharArraySet.EMPTY_SET);
      case HINDI -> new HindiAnalyzer(CharArraySet.EMPTY_SET);
      case HUNGARIAN -> new HungarianAnalyzer(CharArraySet.EMPTY_SET);
      case INDONESIAN -> new IndonesianAnalyzer(CharArraySet.EMPTY_SET);
      case IRISH -> new IrishAnalyzer(CharArraySet.EMPTY_SET);
      case LATVIAN -> new LatvianAnalyzer(CharArraySet.EMPTY_SET);
      case LITHUANIAN -> new LithuanianAnalyzer(CharArraySet.EMPTY_SET);
      case NEPALI -> new NepaliAnalyzer(CharArraySet.EMPTY_SET);
      case PERSIAN -> new PersianAnalyzer(CharArraySet.EMPTY_SET);
      case ROMANIAN -> new RomanianAnalyzer(CharArraySet.EMPTY_SET);
      case SERBIAN -> new SerbianAnalyzer(CharArraySet.EMPTY_SET);
      case SORANI -> new SoraniAnalyzer(CharArraySet.EMPTY_SET);
      case TAMIL -> new TamilAnalyzer(CharArraySet.EMPTY_SET);
      case TELUGU -> new TeluguAnalyzer(CharArraySet.EMPTY_SET);
      case POLISH -> LightStemmer.polish();
      case UKRAINIAN -> LightStemmer.ukrainian();
      // Their own scripts are indexed by pairs of characters, whatever the field's language.
      case CHINESE, JAPANESE, KOREAN, THAI -> new StandardAnalyzer(CharArraySet.EMPTY_SET);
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
