package tessera.index.search.fuzzy;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import tessera.index.SearchContext;
import tessera.index.search.request.CursorSynonyms;
import tessera.index.text.ParsedQuery;
import tessera.index.text.PartSynonym;
import tessera.index.text.Synonym;
import tessera.index.text.Synonyms;

/**
 * The synonyms of one search: those that its cursor has kept, if the rules have changed since, and
 * else those of the rules, which are then kept for the next cursor.
 */
final class QuerySynonyms {
  /** A long query that repeats a phrase may have millions. */
  private static final int MAX_LISTED = 256;

  private final CursorSynonyms kept;
  private final SearchContext context;
  private final ParsedQuery query;

  /** Null if they have changed. */
  private final @Nullable Synonyms rules;

  private boolean hasTypos;

  // What the rules gave when they were first asked, unless it was too much.
  private @Nullable List<Given> ofWords;
  private @Nullable List<PartSynonym> ofParts;

  private record Given(Synonym synonym, boolean isOfStart) {}

  QuerySynonyms(
      ParsedQuery query, Synonyms rules, @Nullable CursorSynonyms ofCursor, SearchContext context) {
    this.context = context;
    this.query = query;
    if (ofCursor != null && ofCursor.areAll() && !ofCursor.areOf(rules.fingerprint())) {
      this.rules = null;
      kept = ofCursor;
    } else {
      this.rules = rules;
      kept = new CursorSynonyms(rules.fingerprint());
    }
  }

  /** As {@link Synonyms#forEachOf}. */
  void forEach(Consumer<Synonym> found, Consumer<Synonym> completed) {
    if (rules == null) {
      kept.of(CursorSynonyms.AS_TYPED).forEach(found);
      kept.of(CursorSynonyms.COMPLETED).forEach(completed);
    } else if (ofWords != null) {
      ofWords.forEach(given -> (given.isOfStart ? completed : found).accept(given.synonym));
    } else {
      List<Given> all = new ArrayList<>();
      rules.forEachOf(
          query,
          found
              .andThen(synonym -> kept.add(CursorSynonyms.AS_TYPED, synonym))
              .andThen(synonym -> list(new Given(synonym, false), all)),
          completed
              .andThen(synonym -> kept.add(CursorSynonyms.COMPLETED, synonym))
              .andThen(synonym -> list(new Given(synonym, true), all)),
          context);
      ofWords = all.size() < MAX_LISTED ? all : null;
    }
  }

  /** As {@link Synonyms#forEachOfParts}. */
  void forEachOfParts(Consumer<PartSynonym> found) {
    if (rules == null) {
      kept.forEachOfParts(found);
    } else if (ofParts != null) {
      ofParts.forEach(found);
    } else {
      List<PartSynonym> all = new ArrayList<>();
      rules.forEachOfParts(query, found.andThen(kept::add).andThen(one -> list(one, all)), context);
      ofParts = all.size() < MAX_LISTED ? all : null;
    }
  }

  /** As {@link Synonyms#forEachDespiteTypos}. */
  void forEachDespiteTypos(ObjIntConsumer<Synonym> found) {
    if (rules == null) {
      kept.forEachDespiteTypos(found);
      return;
    }
    rules.forEachDespiteTypos(
        query,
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
    Synonyms present = rules;
    return present == null || hasTypos || !typos
        ? kept
        : kept.withTypos(found -> present.forEachDespiteTypos(query, found, context));
  }

  private static <T> void list(T one, List<T> all) {
    if (all.size() < MAX_LISTED) {
      all.add(one);
    }
  }
}
