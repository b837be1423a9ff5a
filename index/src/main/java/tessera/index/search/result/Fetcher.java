package tessera.index.search.result;

import java.util.List;
import java.util.function.Predicate;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.search.answer.JsonOutput;
import tessera.index.search.explain.Highlight;
import tessera.index.search.explain.Hint;

/** Gives what an answer shows of its hits, once they have been chosen. */
public interface Fetcher<H> {
  /** Appends a list of the listings, to both. */
  void writeListings(List<H> hits, JsonOutput out, BytesRefBuilder json);

  /** Gives each hit's highlight, while the taker wants more. */
  void highlight(List<H> hits, Predicate<Highlight> taker);

  List<Hint> hints(List<H> hits);
}
