package tessera.index.search.plan;

import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.postings.PostingList;
import tessera.index.postings.Postings;
import tessera.index.search.request.Condition;

/**
 * Some lists and docs of one segment, among which are all the docs for which a condition holds.
 * With it an {@code $or} of rare values costs what their lists do, and not a scan.
 */
final class Cover {
  final List<Postings> lists = new ArrayList<>();

  /** Docs that were found by their ids. */
  private final IntsRefBuilder pool = new IntsRefBuilder();

  private long size;
  private boolean isExact = true;

  private Cover() {}

  /** Null if the condition may hold for docs that are in no list, as a range or a negation may. */
  static @Nullable Cover of(Condition condition, ConditionFilters segment) {
    Cover cover = new Cover();
    return cover.add(condition, segment) ? cover : null;
  }

  /** No fewer than its docs. */
  long size() {
    return size;
  }

  /** Whether the condition holds for all its docs. */
  boolean isExact() {
    return isExact;
  }

  /** Whether it is just a few lists, which are quick to probe one by one. */
  boolean isFewLists() {
    return pool.length() == 0 && lists.size() <= KeywordLists.MAX_VALUES;
  }

  Clause toClause(int segmentSize, DocBatch batch) {
    UnionPostings union = new UnionPostings(segmentSize, batch);
    lists.forEach(union::add);
    union.addPool(pool.get());
    return union;
  }

  private boolean add(Condition condition, ConditionFilters segment) {
    return switch (condition) {
      case Condition.Any any -> any.parts().stream().allMatch(part -> add(part, segment));
      case Condition.All all -> addSmallest(all.parts(), segment);
      case Condition.Keywords keywords -> addLists(keywords, segment);
      case Condition.Ids ids -> {
        for (int doc : segment.find(ids).members()) {
          pool.append(PostingList.posting(doc, 0));
          size++;
        }
        yield true;
      }
      case Condition.Ranges ranges ->
          !ConditionFilters.overlap(ranges, segment.live().numbers(ranges.field()));
      case Condition.Exists _, Condition.Not _ -> false;
    };
  }

  private boolean addLists(Condition.Keywords keywords, ConditionFilters segment) {
    List<Postings> found;
    if (keywords.valueCount() <= KeywordLists.MAX_VALUES) {
      found = segment.keywordLists().of(keywords, segment.live());
    } else {
      Shortcut.Lists many = new Shortcut.Lists(keywords, segment.live(), segment.batch());
      if (many.surveyCost() > segment.live().segment().size()) {
        return false;
      }
      found = many.lists();
    }
    lists.addAll(found);
    found.forEach(list -> size += list.size());
    return true;
  }

  private boolean addSmallest(List<Condition> parts, ConditionFilters segment) {
    Cover smallest = null;
    for (Condition part : parts) {
      Cover cover = of(part, segment);
      if (cover != null && (smallest == null || cover.size < smallest.size)) {
        smallest = cover;
      }
    }
    if (smallest == null) {
      return false;
    }
    lists.addAll(smallest.lists);
    for (int i = 0; i < smallest.pool.length(); i++) {
      pool.append(smallest.pool.intAt(i));
    }
    size += smallest.size;
    isExact &= smallest.size == 0;
    return true;
  }
}
