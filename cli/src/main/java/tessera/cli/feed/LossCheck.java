package tessera.cli.feed;

import static java.util.stream.Collectors.groupingBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tessera.index.schema.Schema;

/**
 * A reading that compares each id's first row with its listing, and writes nothing. The later rows
 * are held to the first by {@link Continuations}.
 */
record LossCheck(Schema schema, Names names, Mode mode, Catalogue catalogue, long fromLine) {
  private static final class Compared {
    final long line;
    final Draft draft;
    @Nullable String loss;

    Compared(long line, Draft draft) {
      this.line = line;
      this.draft = draft;
    }
  }

  /** Throws at the first row that would take something from its listing. */
  void run(Rows rows, Continuations continuations, Runnable onChunk) throws IOException {
    Pass.over(
        rows,
        this::compare,
        chunk -> {
          for (Compared row : chunk) {
            if (isFirst(row, continuations) && row.loss != null) {
              throw new IOException("line " + row.line + " " + row.loss);
            }
          }
          onChunk.run();
        });
  }

  private List<Compared> compare(List<Row> chunk) {
    List<Compared> rows = new ArrayList<>();
    for (Row row : chunk) {
      try {
        rows.add(new Compared(row.line(), Draft.of(row, schema, names).withoutNulls()));
      } catch (BadRow reportedLater) {
        // The last reading lists it, in its place among the others.
      }
    }
    Map<String, List<Compared>> byId =
        rows.stream()
            .filter(row -> row.line >= fromLine)
            .collect(groupingBy(row -> row.draft.id()));
    catalogue.forEachOf(
        byId.values().stream().map(same -> same.getFirst().draft),
        !mode.noVersions
            && rows.stream().anyMatch(row -> row.draft.members().has(Carried.VERSIONS)),
        listing -> {
          for (Compared row : byId.getOrDefault(listing.path(Names.ID).asString(), List.of())) {
            row.loss = Losses.of(row.draft.members(), listing, schema).orElse(null);
          }
        });
    return rows;
  }

  private static boolean isFirst(Compared row, Continuations continuations) {
    try {
      return continuations.see(row.line, row.draft) == 0;
    } catch (BadRow reportedLater) {
      return false;
    }
  }
}
