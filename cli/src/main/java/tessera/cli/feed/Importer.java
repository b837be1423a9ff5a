package tessera.cli.feed;

import static java.util.concurrent.CompletableFuture.supplyAsync;
import static java.util.stream.Collectors.joining;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.cli.feed.Dialect.DecimalMark;
import tessera.client.Operation;
import tessera.index.schema.Schema;
import tools.jackson.databind.node.ObjectNode;

/** Streams one file's rows to a writer, in order. Used once. */
public final class Importer implements AutoCloseable {
  private static final int CHUNK_ROWS = 1000;
  private static final int CHUNK_CHARS = 1 << 20;
  private static final int CHUNKS_AHEAD = 8;
  private static final int HOPELESS_ROWS_LISTED = 5;

  private sealed interface Verdict {}

  private record Good(long line, Operation put) implements Verdict {}

  private record Bad(long line, String cause) implements Verdict {}

  private final Schema schema;
  private final Dialect dialect;
  private final Progress progress;
  private final long sizeBytes;
  private final Names names;
  private final Text text;
  private final Rows rows;
  private long lastLine;
  private boolean ended;
  private @Nullable IOException unreadable;

  /** Opens the file, and reads its header if it has one. */
  public Importer(Path file, Format format, Dialect dialect, Schema schema, Progress progress)
      throws IOException {
    this.schema = schema;
    this.dialect = dialect;
    this.progress = progress;
    this.names = new Names(schema, dialect.renames);
    boolean piped = Format.isStandardStream(file);
    this.sizeBytes = piped ? 0 : Files.size(file);
    InputStream in = piped ? System.in : new FileInputStream(file.toFile());
    try {
      this.text = new Text(in, dialect.encoding);
      this.rows =
          switch (format) {
            case CSV -> new TableRows(text, ',', !dialect.unquoted, names);
            case TSV -> new TableRows(text, '\t', !dialect.unquoted, names);
            case JSON -> new JsonRows(text, names).byValue();
            case NDJSON -> new JsonRows(text, names).byLine();
          };
    } catch (IOException e) {
      in.close();
      throw e;
    }
  }

  /**
   * Passes on each good row that starts on or after a line, and reports each bad one.
   *
   * @throws IOException if the file cannot be read to its end, after passing on all before that
   */
  public void run(long fromLine, Function<Operation, CompletableFuture<?>> writer, Ledger ledger)
      throws IOException {
    List<Row> chunk = nextChunk();
    Listings listings = learnFrom(chunk);
    if (fromLine <= 1 && !ended) {
      requireHope(judge(chunk, listings, fromLine), ledger);
    }
    Queue<CompletableFuture<List<Verdict>>> ahead = new ArrayDeque<>();
    while (!chunk.isEmpty() || !ahead.isEmpty()) {
      if (!chunk.isEmpty()) {
        List<Row> taken = chunk;
        ahead.add(supplyAsync(() -> judge(taken, listings, fromLine)));
        chunk = nextChunk();
      }
      if (chunk.isEmpty() || ahead.size() > CHUNKS_AHEAD) {
        deliver(ahead.remove().join(), writer, ledger);
      }
    }
    if (unreadable != null) {
      String where = lastLine == 0 ? "its first row" : "on from the row on line " + lastLine;
      throw new IOException("cannot read " + where, unreadable);
    }
    if (lastLine == 0) {
      progress.say("note: the file has no rows");
    }
    names.unmet().forEach(name -> progress.say("note: no row has " + name + ", which --map names"));
  }

  @Override
  public void close() throws IOException {
    text.close();
  }

  private List<Row> nextChunk() throws InterruptedIOException {
    if (Thread.currentThread().isInterrupted()) {
      throw new InterruptedIOException("interrupted");
    }
    List<Row> chunk = new ArrayList<>();
    try {
      for (long chars = 0; !ended && chunk.size() < CHUNK_ROWS && chars < CHUNK_CHARS; ) {
        Row row = rows.next();
        ended = row == null;
        if (row != null) {
          chunk.add(row);
          chars += row.sizeChars();
          lastLine = row.line();
        }
      }
    } catch (IOException e) {
      ended = true;
      unreadable = e;
    }
    return chunk;
  }

  private Listings learnFrom(List<Row> first) {
    List<ObjectNode> sample = first.stream().flatMap(Importer::membersIfAny).toList();
    Optional<DecimalMark> usualMark =
        rows instanceof TableRows table && table.isCommaSeparated()
            ? Optional.of(DecimalMark.POINT)
            : Optional.empty();
    Map<String, Conventions> conventions = Conventions.of(schema, sample, dialect, usualMark);
    explain(sample, conventions);
    return new Listings(schema, conventions, dialect.zone);
  }

  /** Says what the user may not expect of the way the file is read. */
  private void explain(List<ObjectNode> sample, Map<String, Conventions> conventions) {
    if (rows instanceof TableRows table && table.headerLine() > 1) {
      progress.say(
          "note: the lines above the header, line " + table.headerLine() + ", are skipped");
    }
    String unindexed =
        sample.stream()
            .flatMap(row -> row.propertyNames().stream())
            .distinct()
            .filter(field -> !names.isIndexed(field))
            .limit(Schema.MAX_FIELDS)
            .collect(joining(", "));
    if (!unindexed.isEmpty()) {
      progress.say("note: not in the schema, so stored and not indexed (see --map): " + unindexed);
    }
    conventions.forEach(
        (field, written) -> {
          if (dialect.currency == null && !written.currency().isEmpty()) {
            progress.say(
                "note: " + field + " is in " + written.currency() + ", which is not stored");
          }
        });
  }

  private static Stream<ObjectNode> membersIfAny(Row row) {
    try {
      return Stream.of(row.members().get());
    } catch (BadRow reportedLater) {
      return Stream.empty();
    }
  }

  /** A long file that lacks an option should not fill the screen with one message. */
  private static void requireHope(List<Verdict> first, Ledger ledger) throws IOException {
    if (first.size() > 2 * HOPELESS_ROWS_LISTED && first.stream().allMatch(Bad.class::isInstance)) {
      first.stream()
          .limit(HOPELESS_ROWS_LISTED)
          .map(Bad.class::cast)
          .forEach(bad -> ledger.reject(bad.line, bad.cause));
      throw new IOException(
          "none of the first %d rows is valid; to go on regardless, give --from-line 2"
              .formatted(first.size()));
    }
  }

  private static List<Verdict> judge(List<Row> chunk, Listings listings, long fromLine) {
    List<Verdict> verdicts = new ArrayList<>(chunk.size());
    for (Row row : chunk) {
      try {
        if (row.line() >= fromLine) {
          verdicts.add(new Good(row.line(), listings.put(row)));
        }
      } catch (BadRow fault) {
        verdicts.add(new Bad(row.line(), String.valueOf(fault.getMessage())));
      }
    }
    return verdicts;
  }

  private void deliver(
      List<Verdict> verdicts, Function<Operation, CompletableFuture<?>> writer, Ledger ledger) {
    for (Verdict verdict : verdicts) {
      switch (verdict) {
        case Good(long line, Operation put) -> ledger.sent(line, put.id(), writer.apply(put));
        case Bad(long line, String cause) -> ledger.reject(line, cause);
      }
    }
    String share = sizeBytes == 0 ? "" : ", " + 100 * text.bytesRead() / sizeBytes + "% read";
    progress.update(ledger.imported(), share);
  }
}
