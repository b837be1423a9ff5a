package tessera.cli.feed;

import static java.util.stream.Collectors.groupingBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tessera.index.schema.Schema;

/**
 * A reading that compares each id's first row with its listing, and writes nothing. The later rows
 * are held to the first by {@link Continuations}, and a valid one may give what the first lacks.
 */
final class LossCheck {
  private static final class Compared {
    final long line;
    final RowDraft draft;
    @Nullable String loss;

    Compared(long line, RowDraft draft) {
      this.line = line;
      this.draft = draft;
    }
  }

  private final Schema schema;
  private final FieldMapping names;
  private final ImportMode mode;
  private final ExistingListings existing;
  private final RepeatedIds repeats;
  private final long fromLine;

  /** The ids, by their numbers in {@link RepeatedIds}, whose loss no later row has made up for. */
  private final BitSet owed = new BitSet();

  private int readings;

  LossCheck(
      Schema schema,
      FieldMapping names,
      ImportMode mode,
      ExistingListings existing,
      RepeatedIds repeats,
      long fromLine) {
    this.schema = schema;
    this.names = names;
    this.mode = mode;
    this.existing = existing;
    this.repeats = repeats;
    this.fromLine = fromLine;
  }

  /** A second reading finds the line and the words for what is owed, which are too many to keep. */
  boolean isDone() {
    return readings == (owed.isEmpty() ? 1 : 2);
  }

  /** Throws at a row that would take something from its listing for good. */
  void run(Rows rows, Continuations continuations, RowConverter converter, Runnable onChunk)
      throws IOException {
    ImportPass.over(
        rows,
        this::compare,
        chunk -> {
          for (Compared row : chunk) {
            try {
              see(row, continuations.see(row.line, row.draft) == 0, converter);
            } catch (BadRow reportedLater) {
              // It is not written, so it neither takes nor gives.
            }
          }
          onChunk.run();
        });
    readings++;
  }

  private void see(Compared row, boolean isFirst, RowConverter converter) throws IOException {
    if (isFirst && row.loss != null) {
      int number = repeats.numberOf(row.draft.id());
      if (number < 0 || (readings > 0 && owed.get(number))) {
        throw new IOException("line " + row.line + " " + row.loss);
      }
      owed.set(number, readings == 0);
    } else if (!isFirst && row.loss == null && readings == 0) {
      int number = repeats.numberOf(row.draft.id());
      // A row with versions may be too old to apply.
      if (owed.get(number) && !row.draft.members().has(MetadataMembers.VERSIONS)) {
        converter.operation(row.draft.copy());
        owed.clear(number);
      }
    }
  }

  private List<Compared> compare(List<Row> chunk) {
    List<Compared> rows = new ArrayList<>();
    for (Row row : chunk) {
      try {
        rows.add(new Compared(row.line(), RowDraft.of(row, schema, names).withoutNulls()));
      } catch (BadRow reportedLater) {
        // The last reading lists it, in its place among the others.
      }
    }
    Map<String, List<Compared>> byId =
        rows.stream()
            .filter(row -> row.line >= fromLine)
            .collect(groupingBy(row -> row.draft.id()));
    existing.forEachOf(
        byId.values().stream().map(same -> same.getFirst().draft),
        !mode.noVersions
            && rows.stream().anyMatch(row -> row.draft.members().has(MetadataMembers.VERSIONS)),
        listing -> {
          for (Compared row :
              byId.getOrDefault(listing.path(FieldMapping.ID).asString(), List.of())) {
            row.loss = FieldLosses.of(row.draft.members(), listing, schema).orElse(null);
          }
        });
    return rows;
  }
}
