package tessera.index.search.explain;

import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.SearchContext;
import tessera.index.listing.StoredText;
import tessera.index.schema.Field;
import tessera.index.search.answer.JsonOutput;
import tessera.index.search.collect.Hit;
import tessera.index.search.fuzzy.QueryTerms;
import tessera.index.segment.ListingReader;
import tessera.index.text.Analysis;
import tessera.index.text.Plurals;
import tessera.index.text.WordOffsets;

/** Writes hits' text as HTML that is safe to show, with the query's words marked. */
public final class Highlighter {
  /** Analysis cannot be interrupted, and takes much memory for a text of a megabyte. */
  private static final int MAX_MARKED_CHARS = 10_000;

  /** So many more are read, or half of a word might be taken for another word. */
  private static final int CONTEXT_CHARS = 200;

  private final Analysis analysis;
  private final QueryTerms sought;
  private final SearchContext context;

  /** Of the present hit. */
  private long work;

  public Highlighter(Analysis analysis, QueryTerms sought, SearchContext context) {
    this.analysis = analysis;
    this.sought = sought;
    this.context = context;
  }

  /** Gives each hit's highlight, while the taker wants more. */
  public void highlight(List<Hit> hits, List<Field> fields, Predicate<Highlight> taker) {
    StoredText text = new StoredText();
    ListingReader listings = new ListingReader();
    hits.forEach(hit -> listings.add(hit.live(), hit.doc()));
    boolean wantsMore = true;
    for (int hit = 0; wantsMore && listings.next(); hit++) {
      BytesRef stored = listings.written();
      Hit listing = hits.get(hit);
      BytesRefBuilder json = new BytesRefBuilder();
      JsonOutput out = new JsonOutput(json).raw("{");
      work = 0;
      for (int i = 0; i < fields.size(); i++) {
        Field field = fields.get(i);
        out.commaUnlessFirst(i).string(field.name()).raw(":");
        out.strings(
            text.of(stored, field).stream()
                .map(value -> html(value, marksIn(value, field, listing)))
                .toList());
        out.requireRoom();
      }
      out.raw("}");
      wantsMore = taker.test(new Highlight(json.get(), work));
    }
  }

  private BitSet marksIn(String text, Field field, Hit hit) {
    int end = 0;
    for (int left = MAX_MARKED_CHARS; left > 0 && end < text.length(); left--) {
      end += Character.charCount(text.codePointAt(end));
    }
    context.check();
    var offsets = new WordOffsets(text, end + CONTEXT_CHARS, field.language(), analysis);
    work += offsets.work();
    return WordOccurrences.in(
        offsets,
        sought.formsAmong(offsets.words(), hit.segment(), hit.doc()),
        word -> hasItsPlus(word, hit),
        end);
  }

  /** Whether the next word is its plus, as 24+ is that of s24, and the listing has that too. */
  private boolean hasItsPlus(int word, Hit hit) {
    String next = word + 1 < sought.count() ? sought.word(word + 1) : "";
    return next.endsWith("+")
        && Plurals.spellings(sought.word(word)).stream()
            .anyMatch(own -> analysis.parse(own + "+", false).forms().contains(next))
        && sought.isHeldBy(word + 1, hit.segment(), hit.doc());
  }

  private static String html(String text, BitSet marked) {
    StringBuilder html = new StringBuilder(text.length() + 32);
    for (int at = 0; at < text.length(); at++) {
      if (marked.get(at) && (at == 0 || !marked.get(at - 1))) {
        html.append("<mark>");
      }
      switch (text.charAt(at)) {
        case '<' -> html.append("&lt;");
        case '>' -> html.append("&gt;");
        case '&' -> html.append("&amp;");
        case '"' -> html.append("&quot;");
        case '\'' -> html.append("&#39;");
        default -> html.append(text.charAt(at));
      }
      if (marked.get(at) && !marked.get(at + 1)) {
        html.append("</mark>");
      }
    }
    return html.toString();
  }
}
