package tessera.index.search.explain;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.SearchContext;
import tessera.index.search.answer.JsonOutput;
import tessera.index.search.fuzzy.MatchTiers;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.ListingMatcher;
import tessera.index.search.request.Explain;
import tessera.index.search.request.Query;
import tessera.index.segment.IdFinder;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;

/** Says, of chosen listings, which words they lack and which entries keep them out. */
public record Explainer(IndexView view, MatchTiers matches, DocBatch batch, SearchContext context) {
  /** For each id, the members of its explanation; null if this index has none in the scope. */
  public List<@Nullable BytesRef> reasons(Explain asked) {
    List<byte[]> ids = asked.ids().stream().map(id -> id.getBytes(UTF_8)).toList();
    IdFinder finder = new IdFinder(view.segments(), ids);
    ListingMatcher scope = new ListingMatcher(view, asked.scope(), batch, context);
    List<@Nullable BytesRef> all = new ArrayList<>(ids.size());
    for (int i = 0; i < ids.size(); i++) {
      all.add(null);
      if (finder.segment(i) != IdFinder.NOWHERE
          && scope.includes(view.segments().get(finder.segment(i)), finder.doc(i))) {
        BytesRefBuilder json = new BytesRefBuilder();
        writeReasons(asked, finder.segment(i), finder.doc(i), new JsonOutput(json));
        all.set(i, json.get());
      }
    }
    return all;
  }

  /** Appends {@code ,"explanations":[...]}. */
  public static void write(Explain asked, List<@Nullable BytesRef> reasons, JsonOutput out) {
    out.raw(",\"explanations\":[");
    for (int i = 0; i < reasons.size(); i++) {
      out.commaUnlessFirst(i).raw("{\"id\":").string(asked.ids().get(i));
      BytesRef members = reasons.get(i);
      if (members == null) {
        out.raw(",\"exists\":false,\"matches\":false");
      } else {
        out.raw(members);
      }
      out.raw("}");
    }
    out.raw("]");
  }

  private void writeReasons(Explain asked, int segment, int doc, JsonOutput out) {
    LiveSegment live = view.segments().get(segment);
    boolean isMatch =
        matches.all().stream().anyMatch(part -> ListingMatcher.isIn(part.plan, live, doc, batch));
    out.raw(",\"exists\":true,\"matches\":" + isMatch);
    out.raw(",\"missing_words\":").strings(matches.queryTerms().lackedBy(segment, doc));
    out.raw(",\"failed_filters\":").strings(entries(asked.filter(), false, live, doc));
    out.raw(",\"excluded_by\":").strings(entries(asked.exclude(), true, live, doc));
  }

  /** The names of those that hold for a listing, or of those that do not. */
  private List<String> entries(Map<String, Query> all, boolean holding, LiveSegment live, int doc) {
    List<String> names = new ArrayList<>();
    all.forEach(
        (name, entry) -> {
          if (new ListingMatcher(view, entry, batch, context).includes(live, doc) == holding) {
            names.add(name);
          }
        });
    return names;
  }
}
