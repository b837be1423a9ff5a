package tessera.cli.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.client.Operation;
import tessera.client.Written;
import tessera.index.schema.Schema;

/** Reads a file to learn how it is written, to see what it would erase, and to write its rows. */
public final class Importer implements AutoCloseable {
  private static final int HOPELESS_ROWS_LISTED = 5;

  /**
   * A row with its values, if they could be read, and its operation or else its fault.
   *
   * @param given the values before they got their types. {@link LossCheck} passes over the rows
   *     that seem to continue others, so both readings must judge that from the same values.
   */
  private record Verdict(
      long line,
      @Nullable RowDraft given,
      @Nullable RowDraft draft,
      @Nullable Operation operation,
      ImportReport.Kind kind,
      String fault) {}

  private final FileFormat format;
  private final Dialect dialect;
  private final ImportMode mode;
  private final Schema schema;
  private final Progress progress;
  private final FieldMapping names;
  private final InputFile source;
  private final RowWidths widths = new RowWidths();
  private final RepeatedIds repeats;
  private boolean startsEmpty;

  public Importer(
      Path file,
      FileFormat format,
      Dialect dialect,
      ImportMode mode,
      Schema schema,
      Progress progress)
      throws IOException {
    if (mode.patch && mode.replace) {
      throw new IOException("give --patch or --replace, not both");
    }
    if (!dialect.path().isEmpty() && format != FileFormat.JSON && format != FileFormat.NDJSON) {
      throw new IOException("--unwrap is for JSON");
    }
    this.format = format;
    this.dialect = dialect;
    this.mode = mode;
    this.schema = schema;
    this.progress = progress;
    this.names = new FieldMapping(schema, dialect);
    this.source = new InputFile(file);
    this.repeats = new RepeatedIds(source.sizeBytes());
  }

  /**
   * Passes on each good row that starts on or after a line, and reports each bad one.
   *
   * @param asked if no line was given, a start without any good row ends it
   * @return the version floor that is to be set once the rows are in, or 0
   * @throws IOException before any is passed on, if the file cannot be read to its end or as a
   *     whole would store wrong data
   */
  public long run(
      ResumePoint asked,
      ExistingListings existing,
      Function<Operation, CompletableFuture<Written>> writer,
      ImportReport report)
      throws IOException {
    ResumePoint start = startFor(asked);
    long fromLine = start.line();
    report.startAt(start);
    FileSurvey survey = survey();
    if (fromLine > Math.max(1, survey.lastLine())) {
      throw new IOException(
          "--from-line %d is past the last row, which starts on line %d"
              .formatted(fromLine, survey.lastLine()));
    }
    startsEmpty = !mode.patch && existing.isEmpty();
    if (mode.isGuarded() && !startsEmpty) {
      var check = new LossCheck(schema, names, mode, existing, repeats, fromLine);
      while (!check.isDone()) {
        try (TextInput text = open()) {
          Rows rows = rows(text, _ -> {});
          check.run(
              rows,
              continuations(rows),
              converter(survey, rows),
              () -> showRead("Comparing with the listings", text));
        }
      }
    }
    if (survey.hasFilters() && !mode.noVersions) {
      writeFilters(survey, writer);
    }
    long floor;
    try (TextInput text = open()) {
      Rows rows = rows(text, _ -> {});
      explain(survey, rows);
      RowConverter converter = converter(survey, rows);
      Continuations continuations = continuations(rows);
      var attributes = new AttributePatches(schema, names, existing, repeats);
      floor =
          ImportPass.over(
              rows,
              chunk -> chunk.stream().map(row -> judge(row, converter, fromLine)).toList(),
              verdicts -> {
                if (fromLine < 1 && report.isBlank() && verdicts.size() < survey.rows()) {
                  requireHope(verdicts, report);
                }
                attributes.startChunk(
                    verdicts.stream()
                        .filter(row -> row.operation != null)
                        .map(Verdict::draft)
                        .toList());
                for (Verdict row : verdicts) {
                  String fault = deliver(row, continuations, attributes, writer, report);
                  if (!fault.isEmpty() && row.line >= fromLine) {
                    report.reject(row.line, fault);
                  } else if (!fault.isEmpty()) {
                    report.noteRejected(row.line);
                  }
                }
                report.lookUpStale(existing, schema);
                progress.update(report.imported(), ", " + percentRead(text) + "% read");
              });
    }
    report.awaitOutcomes();
    report.lookUpStale(existing, schema);
    source.requireUnchanged();
    return mode.noVersions ? 0 : floor;
  }

  @Override
  public void close() throws IOException {
    source.close();
  }

  /**
   * A line number holds only for the bytes in which it was counted. Two exports of one snapshot
   * differ in their order, and nobody can look into a pipe to see that.
   */
  private ResumePoint startFor(ResumePoint asked) throws IOException {
    String checksum = source.checksum();
    boolean isBare = asked.checksum().isEmpty();
    if (asked.line() <= 1 || (isBare ? !source.isPipe() : asked.checksum().equals(checksum))) {
      return new ResumePoint(asked.line(), checksum, asked.firstRejectedLine());
    }
    progress.say(
        "note: no row is skipped, since "
            + (isBare
                ? "a line number alone does not show that a pipe holds what it did before"
                : "the input is not the same as when that --from-line was printed"));
    return new ResumePoint(1, checksum, 0);
  }

  private FileSurvey survey() throws IOException {
    var survey = new FileSurvey(schema, dialect, mode, names);
    try (TextInput text = open()) {
      ImportPass.over(
          rows(text, survey::noteDropped),
          survey::of,
          part -> {
            survey.add(part);
            LongStream.of(part.idHashes()).forEach(repeats::see);
            showRead("Checking the file", text);
          });
    }
    widths.settle();
    survey.requireSound();
    if (mode.isGuarded() && !repeats.isComplete()) {
      throw new IOException(
          "over %,d ids may occur twice, which is too many to check: split the file, or give --replace"
              .formatted(RepeatedIds.MAX_IDS));
    }
    return survey;
  }

  /**
   * A put that a filter keeps out would come back if it met an older patch before its filter. The
   * last reading writes these rows again, which changes nothing, and reports them.
   */
  private void writeFilters(
      FileSurvey survey, Function<Operation, CompletableFuture<Written>> writer)
      throws IOException {
    var pending = new ArrayList<CompletableFuture<Written>>();
    try (TextInput text = open()) {
      Rows rows = rows(text, _ -> {});
      RowConverter converter = converter(survey, rows);
      ImportPass.over(
          rows,
          chunk ->
              chunk.stream()
                  .filter(Importer::isFilter)
                  .flatMap(row -> Stream.ofNullable(judge(row, converter, 0).operation))
                  .toList(),
          filters -> {
            pending.removeIf(CompletableFuture::isDone);
            filters.forEach(filter -> pending.add(writer.apply(filter)));
            showRead("Writing the remembered filters", text);
          });
    }
    pending.forEach(outcome -> outcome.handle((_, _) -> true).join());
  }

  private static boolean isFilter(Row row) {
    try {
      return MetadataMembers.isFilter(row.members().get());
    } catch (BadRow reportedLater) {
      return false;
    }
  }

  private TextInput open() throws IOException {
    Charset encoding = dialect.encoding;
    if (encoding == null) {
      encoding =
          format == FileFormat.XML ? XmlRows.declaredEncoding(source.open()).orElse(UTF_8) : UTF_8;
    }
    return new TextInput(source.open(), encoding);
  }

  private Rows rows(TextInput text, Consumer<String> onDropped) throws IOException {
    var json = new JsonRows(text, names, dialect.path(), onDropped);
    return switch (format) {
      case CSV -> new TableRows(text, ',', dialect, schema, names, widths);
      case TSV -> new TableRows(text, '\t', dialect, schema, names, widths);
      case JSON -> json.byValue();
      // A wrapper's line may hold any number of listings, so it cannot be one row.
      case NDJSON -> dialect.path().isEmpty() ? json.byLine() : json.byValue();
      case XML -> new XmlRows(text, schema, names, onDropped);
    };
  }

  private Continuations continuations(Rows rows) {
    boolean isForeignTable = rows instanceof TableRows table && !table.isExport();
    return new Continuations(schema, repeats, mode.isGuarded(), mode.isGuarded() && isForeignTable);
  }

  private void showRead(String activity, TextInput text) {
    progress.show(() -> activity + ": " + percentRead(text) + "%");
  }

  private RowConverter converter(FileSurvey survey, Rows rows) {
    return new RowConverter(
        schema, survey.conventions(formOf(rows)), survey::holdsCurrencies, dialect, names, mode);
  }

  private static Conventions.Form formOf(Rows rows) {
    if (rows instanceof TableRows table) {
      if (table.isExport()) {
        return Conventions.Form.EXPORT;
      } else if (table.header().separator() == ',') {
        return Conventions.Form.COMMA_SEPARATED;
      }
    }
    return Conventions.Form.OTHER;
  }

  /** Says how the file will be read. */
  private void explain(FileSurvey survey, Rows rows) {
    if (rows instanceof TableRows table && table.header().line() > 1) {
      progress.say(
          "note: the lines above the header, line " + table.header().line() + ", are skipped");
    }
    Conventions.Form form = formOf(rows);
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
  }

  private long percentRead(TextInput text) {
    return 100 * text.bytesRead() / Math.max(1, source.sizeBytes());
  }

  /** A long file that lacks an option should not fill the screen with one message. */
  private static void requireHope(List<Verdict> first, ImportReport report) throws IOException {
    if (first.size() > 2 * HOPELESS_ROWS_LISTED
        && first.stream().allMatch(verdict -> !verdict.fault.isEmpty())) {
      first.stream().limit(HOPELESS_ROWS_LISTED).forEach(bad -> report.reject(bad.line, bad.fault));
      throw new IOException(
          "none of the first %d rows is valid; to go on regardless, give --from-line 1"
              .formatted(first.size()));
    }
  }

  /** A row before the line is judged too: the next may continue it, and a floor would bar it. */
  private Verdict judge(Row row, RowConverter converter, long fromLine) {
    RowDraft given = null;
    try {
      RowDraft read = RowDraft.of(row, schema, names);
      RowDraft draft = mode.patch ? read : read.withoutNulls();
      given = mode.isGuarded() ? draft.copy() : draft;
      ImportReport.Kind kind = kindOf(draft);
      Operation operation =
          mode.noVersions && kind == ImportReport.Kind.DELETE ? null : converter.operation(draft);
      return new Verdict(
          row.line(), given, draft, row.line() < fromLine ? null : operation, kind, "");
    } catch (BadRow fault) {
      return new Verdict(
          row.line(), given, null, null, ImportReport.Kind.PUT, String.valueOf(fault.getMessage()));
    }
  }

  private ImportReport.Kind kindOf(RowDraft row) {
    if (row.members().has(MetadataMembers.DELETED)) {
      return ImportReport.Kind.DELETE;
    } else if (mode.patch) {
      return ImportReport.Kind.PATCH;
    }
    boolean mayMeetVersions =
        !mode.noVersions
            && row.members().has(MetadataMembers.VERSIONS)
            && (!startsEmpty || !repeats.isComplete() || repeats.numberOf(row.id()) >= 0);
    return mayMeetVersions ? ImportReport.Kind.MERGE : ImportReport.Kind.PUT;
  }

  /** Writes the row, or returns its fault. */
  private String deliver(
      Verdict row,
      Continuations continuations,
      AttributePatches attributes,
      Function<Operation, CompletableFuture<Written>> writer,
      ImportReport report) {
    RowDraft draft = row.draft;
    try {
      long earlierLine = row.given == null ? 0 : continuations.see(row.line, row.given);
      if (draft != null && row.operation != null) {
        if (earlierLine > 0 && !mode.patch) {
          if (!dialect.trustsCodes && Cells.isDamagedCode(draft.id())) {
            throw Cells.damagedCode(
                FieldMapping.ID, draft.id()); // Rounding gives many listings one id.
          }
          report.repeat(row.line, earlierLine, draft.id());
        }
        CompletableFuture<Written> outcome =
            draft.partial().isEmpty()
                ? writer.apply(row.operation)
                : writer.apply(attributes.complete(draft));
        attributes.sent(draft, outcome);
        report.sent(row.line, row.operation, row.kind, outcome);
      }
      return row.fault;
    } catch (BadRow fault) {
      return String.valueOf(fault.getMessage());
    }
  }
}
