package tessera.index.search.fuzzy;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.index.search.request.KeptSynonyms;
import tessera.index.text.Alternative;
import tessera.index.text.ParsedQuery;
import tessera.index.text.Synonyms;

/**
 * The synonyms of one search: those that its cursor has kept, if the rules have changed since, and
 * else those of the rules, which are then kept for the next cursor.
 */
final class QuerySynonyms {
  final KeptSynonyms kept;
  private final ParsedQuery query;

  /** Null if they have changed. */
  private final @Nullable Synonyms rules;

  QuerySynonyms(ParsedQuery query, Synonyms rules, @Nullable KeptSynonyms ofCursor) {
    this.query = query;
    if (ofCursor != null && ofCursor.areAll() && !ofCursor.areOf(rules.fingerprint())) {
      this.rules = null;
      kept = ofCursor;
    } else {
      this.rules = rules;
      kept = new KeptSynonyms(rules.fingerprint());
    }
  }

  /** As {@link Synonyms#forEachOf}. */
  void forEach(Consumer<Alternative> found, Consumer<Alternative> completed) {
    if (rules == null) {
      kept.of(KeptSynonyms.AS_TYPED).forEach(found);
      kept.of(KeptSynonyms.COMPLETED).forEach(completed);
    } else {
      rules.forEachOf(
          query,
          found.andThen(synonym -> kept.add(KeptSynonyms.AS_TYPED, synonym)),
          completed.andThen(synonym -> kept.add(KeptSynonyms.COMPLETED, synonym)));
    }
  }

  /** As {@link Synonyms#despiteTypo}. */
  List<Alternative> despiteTypo(int place) {
    if (rules == null) {
      return kept.of(place);
    }
    List<Alternative> found = rules.despiteTypo(query, place);
    found.forEach(synonym -> kept.add(place, synonym));
    return found;
  }
}
