package tessera.cli.feed;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tessera.client.Operation;
import tessera.client.Written;
import tessera.index.schema.Schema;
import tools.jackson.databind.node.ObjectNode;

/** Reads a file through to learn how it is written, and again to write its rows in order. */
public final class Importer implements AutoCloseable {
  private static final int HOPELESS_ROWS_LISTED = 5;

  /** A row with its values, if they could be read, and its operation or else its fault. */
  private record Verdict(
      long line, @Nullable ObjectNode members, @Nullable Operation operation, String fault) {}

  private final Format format;
  private final Dialect dialect;
  private final Mode mode;
  private final Schema schema;
  private final Progress progress;
  private final Names names;
  private final Source source;

  public Importer(
      Path file, Format format, Dialect dialect, Mode mode, Schema schema, Progress progress)
      throws IOException {
    if (mode.patch && mode.replace) {
      throw new IOException("give --patch or --replace, not both");
    }
    if (!dialect.path().isEmpty() && format != Format.JSON && format != Format.NDJSON) {
      throw new IOException("--unwrap is for JSON");
    }
    this.format = format;
    this.dialect = dialect;
    this.mode = mode;
    this.schema = schema;
    this.progress = progress;
    this.names = new Names(schema, dialect);
    this.source = new Source(file);
  }

  /**
   * Passes on each good row that starts on or after a line, and reports each bad one.
   *
   * @throws IOException before any is passed on, if the file cannot be read to its end or as a
   *     whole would store wrong data
   */
  public void run(
      long fromLine,
      Catalogue catalogue,
      Function<Operation, CompletableFuture<Written>> writer,
      Ledger ledger)
      throws IOException {
    Survey survey = survey(catalogue, fromLine);
    try (Text text = new Text(source.open(), dialect.encoding)) {
      Rows rows = rows(text);
      Listings listings = explain(survey, rows);
      boolean isForeignTable = rows instanceof TableRows table && !table.isExport();
      var continuations =
          new Continuations(schema, mode.isGuarded(), mode.isGuarded() && isForeignTable);
      Pass.over(
          rows,
          chunk -> chunk.stream().map(row -> judge(row, listings, fromLine)).toList(),
          verdicts -> {
            if (fromLine <= 1 && ledger.isBlank() && verdicts.size() < survey.rows()) {
              requireHope(verdicts, ledger);
            }
            verdicts.forEach(each -> deliver(each, continuations, fromLine, writer, ledger));
            progress.update(ledger.imported(), ", " + percentRead(text) + "% read");
          });
    }
    source.requireUnchanged();
  }

  @Override
  public void close() throws IOException {
    source.close();
  }

  private Survey survey(Catalogue catalogue, long fromLine) throws IOException {
    var survey = new Survey(schema, dialect, mode, names);
    try (Text text = new Text(source.open(), dialect.encoding)) {
      Pass.over(
          rows(text),
          chunk -> survey.of(chunk, catalogue, fromLine),
          part -> {
            survey.add(part);
            progress.show(() -> "Checking the file: " + percentRead(text) + "%");
          });
    }
    survey.requireSound();
    return survey;
  }

  private Rows rows(Text text) throws IOException {
    var json = new JsonRows(text, names, dialect.path());
    return switch (format) {
      case CSV -> new TableRows(text, ',', dialect, schema, names);
      case TSV -> new TableRows(text, '\t', dialect, schema, names);
      case JSON -> json.byValue();
      // A wrapper's line may hold any number of listings, so it cannot be one row.
      case NDJSON -> dialect.path().isEmpty() ? json.byLine() : json.byValue();
      case XML -> new XmlRows(text, names);
    };
  }

  /** Says how the file will be read, and returns what reads it so. */
  private Listings explain(Survey survey, Rows rows) {
    Conventions.Form form = Conventions.Form.OTHER;
    if (rows instanceof TableRows table) {
      if (table.header().line() > 1) {
        progress.say(
            "note: the lines above the header, line " + table.header().line() + ", are skipped");
      }
      if (table.isExport()) {
        form = Conventions.Form.EXPORT;
      } else if (table.header().separator() == ',') {
        form = Conventions.Form.COMMA_SEPARATED;
      }
    }
    survey
        .notes(format.isTable(), form == Conventions.Form.EXPORT)
        .forEach(note -> progress.say("note: " + note));
    Map<String, Conventions> conventions = survey.conventions(form);
    conventions.forEach(
        (field, written) -> {
          if (dialect.currency == null && !written.currency().isEmpty()) {
            progress.say(
                "note: " + field + " is in " + written.currency() + ", which is not stored");
          }
        });
    return new Listings(schema, conventions, dialect.zone, names.separators(), mode);
  }

  private long percentRead(Text text) {
    return 100 * text.bytesRead() / Math.max(1, source.sizeBytes());
  }

  /** A long file that lacks an option should not fill the screen with one message. */
  private static void requireHope(List<Verdict> first, Ledger ledger) throws IOException {
    if (first.size() > 2 * HOPELESS_ROWS_LISTED
        && first.stream().allMatch(verdict -> !verdict.fault.isEmpty())) {
      first.stream().limit(HOPELESS_ROWS_LISTED).forEach(bad -> ledger.reject(bad.line, bad.fault));
      throw new IOException(
          "none of the first %d rows is valid; to go on regardless, give --from-line 2"
              .formatted(first.size()));
    }
  }

  /** A row that is skipped still has its values read, since the next may continue it. */
  private Verdict judge(Row row, Listings listings, long fromLine) {
    ObjectNode members = null;
    try {
      members = mode.patch ? row.members().get() : row.members().get().removeNulls();
      boolean isSkipped =
          row.line() < fromLine || (mode.noVersions && members.has(Carried.DELETED));
      return new Verdict(row.line(), members, isSkipped ? null : listings.operation(members), "");
    } catch (BadRow fault) {
      return new Verdict(row.line(), members, null, String.valueOf(fault.getMessage()));
    }
  }

  private void deliver(
      Verdict row,
      Continuations continuations,
      long fromLine,
      Function<Operation, CompletableFuture<Written>> writer,
      Ledger ledger) {
    String fault = row.fault;
    try {
      long earlierLine = row.members == null ? 0 : continuations.see(row.line, row.members);
      if (row.operation != null) {
        if (earlierLine > 0 && !mode.patch) {
          ledger.repeat(row.line, earlierLine, row.operation.id());
        }
        ledger.sent(row.line, row.operation.id(), mode.patch, writer.apply(row.operation));
      }
    } catch (BadRow continuation) {
      fault = String.valueOf(continuation.getMessage());
    }
    if (!fault.isEmpty() && row.line >= fromLine) {
      ledger.reject(row.line, fault);
    }
  }
}
