package tessera.index.text;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import tessera.index.SearchContext;

/**
 * What some {@link Synonyms} give one query. Each kind is worked out when it is first asked for,
 * and then listed. One search uses it, and those of a popular query share their short lists.
 */
public final class FoundSynonyms {
  /** A long query that repeats a phrase may have millions, which are found again each time. */
  private static final int MAX_LISTED = 256;

  private static final int MAX_SHARED = 32;

  private record OfWords(Synonym synonym, boolean isOfStart) {}

  private record DespiteTypo(Synonym synonym, int unknown) {}

  private final Synonyms rules;
  private final ParsedQuery query;
  private final Kind<OfWords> ofWords;
  private final Kind<PartSynonym> ofParts;
  private final Kind<DespiteTypo> despiteTypos;

  public FoundSynonyms(Synonyms rules, ParsedQuery query) {
    this(rules, query, null);
  }

  FoundSynonyms(Synonyms rules, ParsedQuery query, @Nullable FoundSynonyms shared) {
    this.rules = rules;
    this.query = query;
    ofWords = new Kind<>(shared == null ? null : shared.ofWords);
    ofParts = new Kind<>(shared == null ? null : shared.ofParts);
    despiteTypos = new Kind<>(shared == null ? null : shared.despiteTypos);
  }

  /** As {@link Synonyms#forEachOf}. */
  public void forEach(Consumer<Synonym> found, Consumer<Synonym> completed, SearchContext context) {
    ofWords.forEach(
        one -> (one.isOfStart ? completed : found).accept(one.synonym),
        all ->
            rules.forEachOf(
                query,
                synonym -> all.accept(new OfWords(synonym, false)),
                synonym -> all.accept(new OfWords(synonym, true)),
                context));
  }

  /** As {@link Synonyms#forEachOfParts}. */
  public void forEachOfParts(Consumer<PartSynonym> found, SearchContext context) {
    ofParts.forEach(found, all -> rules.forEachOfParts(query, all, context));
  }

  /** As {@link Synonyms#forEachDespiteTypos}. */
  public void forEachDespiteTypos(ObjIntConsumer<Synonym> found, SearchContext context) {
    despiteTypos.forEach(
        one -> found.accept(one.synonym, one.unknown),
        all ->
            rules.forEachDespiteTypos(
                query, (synonym, unknown) -> all.accept(new DespiteTypo(synonym, unknown)), context));
  }

  private static final class Kind<T> {
    private final @Nullable Kind<T> shared;
    private volatile @Nullable List<T> listed;

    Kind(@Nullable Kind<T> shared) {
      this.shared = shared;
      listed = shared == null ? null : shared.listed;
    }

    void forEach(Consumer<T> taker, Consumer<Consumer<T>> finder) {
      List<T> known = listed;
      if (known != null) {
        known.forEach(taker);
        return;
      }
      List<T> all = new ArrayList<>();
      finder.accept(
          one -> {
            if (all.size() <= MAX_LISTED) {
              all.add(one);
            }
            taker.accept(one);
          });
      if (all.size() <= MAX_LISTED) {
        listed = List.copyOf(all);
      }
      if (shared != null && all.size() <= MAX_SHARED) {
        shared.listed = listed;
      }
    }
  }
}
