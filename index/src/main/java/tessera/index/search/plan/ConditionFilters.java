package tessera.index.search.plan;

import java.util.ArrayList;
import java.util.List;
import tessera.index.SearchContext;
import tessera.index.columns.KeywordColumn;
import tessera.index.columns.NumericColumn;
import tessera.index.postings.Postings;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.search.request.Condition;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;

/**
 * Makes the test of any condition, however nested, for the docs of one segment.
 *
 * <p>A batch goes through the parts of an "all" in turn, and shrinks as it goes. "Any" is the
 * complement of "all fail", so there each part sees only the docs that no earlier one has admitted.
 */
record ConditionFilters(
    IndexView view,
    LiveSegment live,
    KeywordLists keywordLists,
    DocBatch batch,
    SearchContext context) {
  private static final DocFilter NONE = (_, _) -> 0;

  /** Keeps the docs for which the condition holds, or those for which it does not. */
  DocFilter of(Condition condition, boolean holds) {
    return of(condition, holds, 0);
  }

  /** The live docs that have the ids. */
  Clause.Chosen find(Condition.Ids condition) {
    FoundIds found = batch.foundIds;
    if (found == null || !found.knows(condition, live)) {
      found = new FoundIds(List.of(live), condition);
    }
    return new Clause.Chosen(found.docsIn(live));
  }

  /** False if no value of the column is in the ranges. */
  static boolean overlap(Condition.Ranges ranges, NumericColumn column) {
    return ranges.valueCount() > 0
        && !column.isEmpty()
        && ranges.min() <= column.max()
        && ranges.max() >= column.min();
  }

  private DocFilter of(Condition condition, boolean holds, int depth) {
    return switch (condition) {
      case Condition.Not not -> of(not.part(), !holds, depth);
      case Condition.All all -> holds ? every(all, true, depth) : notEvery(all, true, depth);
      case Condition.Any any -> holds ? notEvery(any, false, depth) : every(any, false, depth);
      case Condition.Ids ids -> ofIds(ids, holds);
      case Condition.Near near -> ofNear(near, holds, depth);
      case Condition.Text text -> ofText(text, holds, depth);
      case Condition.Keywords keywords -> ofKeywords(keywords, holds);
      case Condition.LeastKeywords least ->
          new LeastKeywordFilter(least.among(), live.segment(), holds, batch);
      case Condition.Ranges ranges -> ofRanges(ranges, holds);
      case Condition.Exists exists -> ofPresence(exists.field(), holds);
    };
  }

  /** Keeps the docs for which every part holds, or those for which every part fails. */
  private DocFilter every(Condition whole, boolean holds, int depth) {
    List<DocFilter> parts = new ArrayList<>(whole.parts().size());
    for (Condition part : whole.parts()) {
      DocFilter filter = of(part, holds, depth);
      if (filter.equals(NONE)) {
        return NONE;
      }
      if (!filter.equals(DocFilter.ALL)) {
        parts.add(filter);
      }
    }
    return switch (parts.size()) {
      case 0 -> DocFilter.ALL;
      case 1 -> parts.getFirst();
      default -> (docs, count) -> DocFilter.keepAll(parts, docs, count);
    };
  }

  private DocFilter notEvery(Condition whole, boolean holds, int depth) {
    DocFilter every = every(whole, holds, depth + 1);
    return every.equals(NONE) || every.equals(DocFilter.ALL)
        ? constant(every.equals(NONE))
        : new Complement(every, batch.nested(depth));
  }

  private DocFilter ofText(Condition.Text text, boolean holds, int depth) {
    TextFilter filter = new TextFilter(text, this);
    if (filter.passesNone()) {
      return constant(!holds);
    }
    return holds ? filter : new Complement(filter, batch.nested(depth));
  }

  private DocFilter ofNear(Condition.Near near, boolean holds, int depth) {
    NumericColumn column = live.numbers(near.field());
    if (!overlap(near.cover(), column)) {
      return constant(!holds);
    }
    DocFilter filter = new NearFilter(near, column, batch);
    return holds ? filter : new Complement(filter, batch.nested(depth));
  }

  private DocFilter ofIds(Condition.Ids ids, boolean holds) {
    Clause.Chosen chosen = find(ids);
    if (chosen.size() == 0) {
      return constant(!holds);
    }
    return holds ? chosen : DocFilter.where(chosen.negate());
  }

  private DocFilter ofKeywords(Condition.Keywords keywords, boolean holds) {
    if (keywords.valueCount() > KeywordLists.MAX_VALUES) {
      return new KeywordFilter(keywords, live.segment(), holds, batch);
    }
    List<Postings> lists = keywordLists.of(keywords, live);
    if (lists.isEmpty()) {
      return constant(!holds);
    }
    if (lists.size() == 1 && (holds || lists.getFirst().isDense())) {
      return holds ? new Clause.Listed(lists.getFirst()) : lists.getFirst()::remove;
    }
    AnyOf values = new AnyOf(lists, live.segment().size(), batch);
    return holds ? values : values.negated();
  }

  private DocFilter ofRanges(Condition.Ranges ranges, boolean holds) {
    NumericColumn column = live.numbers(ranges.field());
    if (!overlap(ranges, column)) {
      return constant(!holds);
    }
    if (ranges.valueCount() > 1) {
      return DocFilter.where(doc -> holds == (column.has(doc) && ranges.contains(column.get(doc))));
    }
    return holds
        ? new RangeFilter(ranges.field(), column, ranges.min(), ranges.max())
        : (docs, count) -> column.removeInRange(docs, count, ranges.min(), ranges.max());
  }

  private DocFilter ofPresence(Field field, boolean holds) {
    if (field.type() == FieldType.ID) {
      return constant(holds);
    }
    if (field.type() == FieldType.VECTOR) {
      return DocFilter.where(doc -> live.segment().vectors(field).has(doc) == holds);
    }
    if (field.type() == FieldType.TEXT) {
      return (docs, count) ->
          batch
              .text()
              .keep(
                  live,
                  stored -> batch.text().presence.isIn(field, stored) == holds,
                  docs,
                  count,
                  context);
    }
    KeywordColumn column = live.segment().keywords(field);
    if (column.valueCount() == 0) {
      return constant(!holds);
    }
    int invert = holds ? 0 : 1;
    return (docs, count) -> {
      column.locate(docs, 0, count, batch.places);
      int kept = 0;
      for (int i = 0; i < count; i++) {
        docs[kept] = docs[i];
        kept += Integer.signum(column.valueCountAt(batch.places[i])) ^ invert;
      }
      return kept;
    };
  }

  private static DocFilter constant(boolean passes) {
    return passes ? DocFilter.ALL : NONE;
  }
}
