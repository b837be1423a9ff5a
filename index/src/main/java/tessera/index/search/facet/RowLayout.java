package tessera.index.search.facet;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tessera.index.columns.KeywordColumn;
import tessera.index.schema.Field;
import tessera.index.segment.Segment;

/** Which fields one segment's {@link FacetRows} hold, and in which cells. */
final class RowLayout {
  static final int CELL_BYTES = 3;

  /** So rows cost at most 24 bytes a listing. */
  private static final int MAX_CELLS = 8;

  /** A field with more values would fill the {@link ValueTable} with ones that nobody asks for. */
  private static final int MAX_VALUES = 1 << 18;

  private static final int SAMPLED_DOCS = 128;

  /** A field gets cells enough for all but so many of those. */
  private static final int LEFT_OUT = 4;

  private final List<Field> fields = new ArrayList<>();

  // By a field's ordinal.
  private final int[] firstCells;
  private final int[] cellCounts;

  private int usedCells;

  /** Takes, in their order, those of the fields that fit. */
  RowLayout(Segment segment, List<Field> wanted) {
    firstCells = new int[wanted.stream().mapToInt(Field::ordinal).max().orElse(0) + 1];
    cellCounts = new int[firstCells.length];
    for (Field field : wanted) {
      int cells = cellsFor(segment.keywords(field), segment.size());
      if (usedCells + cells <= MAX_CELLS && segment.keywords(field).valueCount() <= MAX_VALUES) {
        fields.add(field);
        firstCells[field.ordinal()] = usedCells;
        cellCounts[field.ordinal()] = cells;
        usedCells += cells;
      }
    }
  }

  List<Field> fields() {
    return fields;
  }

  int rowBytes() {
    return CELL_BYTES * usedCells;
  }

  /** It is 0 for a field that the rows do not hold. */
  int cellCount(Field field) {
    return field.ordinal() < cellCounts.length ? cellCounts[field.ordinal()] : 0;
  }

  int offset(Field field, int cell) {
    return CELL_BYTES * (firstCells[field.ordinal()] + cell);
  }

  private static int cellsFor(KeywordColumn column, int size) {
    int[] sample = new int[SAMPLED_DOCS];
    Arrays.setAll(sample, i -> (int) ((long) i * size / SAMPLED_DOCS));
    long[] places = new long[SAMPLED_DOCS];
    column.locate(sample, 0, SAMPLED_DOCS, places);
    Arrays.setAll(sample, i -> column.valueCountAt(places[i]));
    Arrays.sort(sample);
    return Math.max(1, sample[SAMPLED_DOCS - 1 - LEFT_OUT]);
  }
}
