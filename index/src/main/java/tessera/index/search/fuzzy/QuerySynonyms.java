package tessera.index.search.fuzzy;

import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import tessera.index.SearchContext;
import tessera.index.search.request.CursorSynonyms;
import tessera.index.search.request.Query;
import tessera.index.segment.SearchCaches;
import tessera.index.text.FoundSynonyms;
import tessera.index.text.PartSynonym;
import tessera.index.text.Synonym;
import tessera.index.text.Synonyms;

/**
 * The synonyms of one search: those that its cursor has kept, if the rules have changed since, and
 * else those of the rules, which are then kept for the next cursor.
 */
final class QuerySynonyms {
  private final CursorSynonyms kept;
  private final SearchContext context;

  /** Null if the rules have changed. */
  private final @Nullable FoundSynonyms ofRules;

  // The kinds that have been kept.
  private boolean hasWords;
  private boolean hasParts;
  private boolean hasTypos;

  QuerySynonyms(
      Query query, Synonyms rules, @Nullable CursorSynonyms ofCursor, SearchContext context) {
    this.context = context;
    if (ofCursor != null && ofCursor.areAll() && !ofCursor.areOf(rules.fingerprint())) {
      ofRules = null;
      kept = ofCursor;
    } else {
      ofRules =
          SearchCaches.ARE_ON
              ? rules.shared(query.text(), query.parsed())
              : new FoundSynonyms(rules, query.parsed());
      kept = new CursorSynonyms(rules.fingerprint());
    }
  }

  /** As {@link Synonyms#forEachOf}. */
  void forEach(Consumer<Synonym> found, Consumer<Synonym> completed) {
    if (ofRules == null) {
      kept.of(CursorSynonyms.AS_TYPED).forEach(found);
      kept.of(CursorSynonyms.COMPLETED).forEach(completed);
    } else if (hasWords) {
      ofRules.forEach(found, completed, context);
    } else {
      ofRules.forEach(
          found.andThen(synonym -> kept.add(CursorSynonyms.AS_TYPED, synonym)),
          completed.andThen(synonym -> kept.add(CursorSynonyms.COMPLETED, synonym)),
          context);
      hasWords = true;
    }
  }

  /** As {@link Synonyms#forEachOfParts}. */
  void forEachOfParts(Consumer<PartSynonym> found) {
    if (ofRules == null) {
      kept.forEachOfParts(found);
    } else {
      ofRules.forEachOfParts(hasParts ? found : found.andThen(kept::add), context);
      hasParts = true;
    }
  }

  /** As {@link Synonyms#forEachDespiteTypos}. */
  void forEachDespiteTypos(ObjIntConsumer<Synonym> found) {
    if (ofRules == null) {
      kept.forEachDespiteTypos(found);
      return;
    }
    ofRules.forEachDespiteTypos(
        (synonym, unknown) -> {
          kept.add(unknown, synonym);
          found.accept(synonym, unknown);
        },
        context);
    hasTypos = true;
  }

  /**
   * All that any later page may need, whatever becomes of the listings.
   *
   * @param typos whether the request allows them
   */
  CursorSynonyms forCursor(boolean typos) {
    FoundSynonyms present = ofRules;
    return present == null || hasTypos || !typos
        ? kept
        : kept.withTypos(found -> present.forEachDespiteTypos(found, context));
  }
}
