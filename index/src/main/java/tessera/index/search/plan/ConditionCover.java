package tessera.index.search.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.columns.NumericColumn;
import tessera.index.columns.ValueIndex;
import tessera.index.postings.PostingList;
import tessera.index.postings.Postings;
import tessera.index.search.request.Condition;

/**
 * Some lists and docs of one segment, among which are all the docs for which a condition holds.
 * With it an {@code $or} of rare values costs what their lists do, and not a scan.
 *
 * <p>Ranges and long lists of values cost something to list. A cover with any of those is itself
 * only a {@link Shortcut}.
 */
final class ConditionCover implements Shortcut {
  final List<Postings> lists = new ArrayList<>();

  private final ConditionFilters segment;

  /** Docs that were found by their ids. */
  private final List<Clause.Chosen> chosen = new ArrayList<>(0);

  private final List<Shortcut> costly = new ArrayList<>(0);

  /** That of the lists and the chosen docs. */
  private long knownSize;

  private boolean isExact = true;

  private ConditionCover(ConditionFilters segment) {
    this.segment = segment;
  }

  /** Null if the condition may hold for docs that nothing lists, as a negation may. */
  static @Nullable ConditionCover of(Condition condition, ConditionFilters segment) {
    ConditionCover cover = new ConditionCover(segment);
    return cover.add(condition) ? cover : null;
  }

  /** Whether it costs nothing to {@link #take}. */
  boolean isReady() {
    return costly.isEmpty();
  }

  /** Whether it is just a few lists, which are quick to probe one by one. */
  boolean isFewLists() {
    return isReady() && chosen.isEmpty() && lists.size() <= KeywordLists.MAX_VALUES;
  }

  /** Whether it is ready, and the condition holds for all its docs. */
  boolean isExact() {
    return isExact && isReady();
  }

  @Override
  public long surveyCost() {
    return sumOfCostly(Shortcut::surveyCost);
  }

  @Override
  public long size() {
    return knownSize + sumOfCostly(Shortcut::size);
  }

  @Override
  public long cost() {
    return size() - knownSize > Values.MAX_SIZE ? Long.MAX_VALUE : sumOfCostly(Shortcut::cost);
  }

  @Override
  public Clause take() {
    UnionPostings union = new UnionPostings(segment.live().segment().size(), segment.batch());
    lists.forEach(union::add);
    IntsRefBuilder pool = new IntsRefBuilder();
    chosen.forEach(docs -> addToPool(docs, pool));
    for (Shortcut shortcut : costly) {
      if (shortcut instanceof Lists many) {
        many.lists().forEach(union::add);
      } else if (shortcut instanceof Values values) {
        addToPool(values.take(), pool);
      }
    }
    union.addPool(pool.get());
    return union;
  }

  private static void addToPool(Clause.Chosen docs, IntsRefBuilder pool) {
    for (int doc : docs.members()) {
      pool.append(PostingList.posting(doc, 0));
    }
  }

  private long sumOfCostly(ToLongFunction<Shortcut> measure) {
    long sum = 0;
    for (int i = 0; i < costly.size(); i++) {
      sum += measure.applyAsLong(costly.get(i));
    }
    return sum;
  }

  private boolean add(Condition condition) {
    return switch (condition) {
      case Condition.Any any -> any.parts().stream().allMatch(this::add);
      case Condition.All all -> addSmallest(all.parts());
      case Condition.Keywords keywords -> {
        addLists(keywords);
        yield true;
      }
      case Condition.Ids ids -> {
        chosen.add(segment.find(ids));
        knownSize += chosen.getLast().size();
        yield true;
      }
      case Condition.Ranges ranges -> addValues(ranges);
      case Condition.Near near -> addValues(near.cover());
      case Condition.Text text -> {
        for (Postings list : new TextFilter(text, segment).cover()) {
          lists.add(list);
          knownSize += list.size();
          isExact = false;
        }
        yield !text.pattern().needsNoWord();
      }
      case Condition.Exists _, Condition.LeastKeywords _, Condition.Not _ -> false;
    };
  }

  private void addLists(Condition.Keywords keywords) {
    if (keywords.valueCount() > KeywordLists.MAX_VALUES) {
      costly.add(new Lists(keywords, segment.live(), segment.batch()));
      return;
    }
    for (Postings list : segment.keywordLists().of(keywords, segment.live())) {
      lists.add(list);
      knownSize += list.size();
    }
  }

  private boolean addValues(Condition.Ranges ranges) {
    NumericColumn column = segment.live().numbers(ranges.field());
    if (!ConditionFilters.overlap(ranges, column)) {
      return true;
    }
    ValueIndex index = column.index();
    if (index != null) {
      costly.add(new Values(ranges, index, segment.batch()));
    }
    return index != null;
  }

  /** One that is ready is preferred, since the size of any other is not yet known. */
  private boolean addSmallest(List<Condition> parts) {
    ConditionCover best = null;
    for (Condition part : parts) {
      ConditionCover cover = of(part, segment);
      if (cover != null && (best == null || cover.isBetterThan(best))) {
        best = cover;
      }
    }
    if (best == null) {
      return false;
    }
    lists.addAll(best.lists);
    chosen.addAll(best.chosen);
    costly.addAll(best.costly);
    knownSize += best.knownSize;
    isExact &= best.isReady() && best.knownSize == 0;
    return true;
  }

  private boolean isBetterThan(ConditionCover other) {
    return isReady() == other.isReady() ? knownSize < other.knownSize : isReady();
  }
}
