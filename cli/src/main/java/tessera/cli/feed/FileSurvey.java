package tessera.cli.feed;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.apache.lucene.internal.hppc.LongArrayList;
import tessera.index.Json;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * What the first reading of a file finds, before anything is written. Each chunk of rows has its
 * own, on one thread, and they are added up in the file's order.
 */
final class FileSurvey {
  private static final String LIST_SEPARATORS = "|;,\n";

  private final Schema schema;
  private final Dialect dialect;
  private final ImportMode mode;
  private final FieldMapping names;
  private final Map<Field, FormatEvidence> evidence = new LinkedHashMap<>();
  private final WrapperDetector wrappers;
  private final MixedUnitsCheck mixedUnits;
  private final LongArrayList idHashes = new LongArrayList();
  private final Set<String> dropped = new LinkedHashSet<>();
  private final Set<String> members = new LinkedHashSet<>();

  /** The names of {@code --split} that some row has. */
  private final Set<String> split = new LinkedHashSet<>();

  private final Set<String> misfits = new LinkedHashSet<>();

  /** For each keyword field, a note of the first value that may be a list. */
  private final Map<String, String> listNotes = new LinkedHashMap<>();

  /** For each field, a note of the first code that looks damaged and is stored all the same. */
  private final Map<String, String> codeNotes = new LinkedHashMap<>();

  private long rows;
  private long lastLine;
  private long firstLineWithNull;
  private boolean hasFilters;

  FileSurvey(Schema schema, Dialect dialect, ImportMode mode, FieldMapping names) {
    this.schema = schema;
    this.dialect = dialect;
    this.mode = mode;
    this.names = names;
    this.wrappers = new WrapperDetector(schema, names);
    this.mixedUnits = new MixedUnitsCheck(names);
    schema.fields().stream()
        .filter(field -> field.type().isNumeric())
        .forEach(field -> evidence.put(field, new FormatEvidence()));
  }

  /** The survey of one chunk. Any thread may ask. */
  FileSurvey of(List<Row> chunk) {
    var part = new FileSurvey(schema, dialect, mode, names);
    part.rows = chunk.size();
    for (Row row : chunk) {
      part.lastLine = row.line();
      try {
        part.see(row.line(), RowDraft.of(row, schema, names));
      } catch (BadRow reportedLater) {
        // The last reading lists it, in its place among the others.
      }
    }
    return part;
  }

  /** Those of one chunk's rows. */
  long[] idHashes() {
    return idHashes.toArray();
  }

  /** Hears of a part of the file that belongs to no listing. */
  void noteDropped(String name) {
    if (dropped.size() < Schema.MAX_FIELDS) {
      dropped.add(name);
    }
  }

  void add(FileSurvey later) {
    rows += later.rows;
    hasFilters |= later.hasFilters;
    lastLine = Math.max(lastLine, later.lastLine);
    later.evidence.forEach(
        (field, found) -> Objects.requireNonNull(evidence.get(field)).add(found));
    wrappers.add(later.wrappers);
    mixedUnits.add(later.mixedUnits);
    later.codeNotes.forEach(codeNotes::putIfAbsent);
    if (members.size() < Schema.MAX_FIELDS) {
      members.addAll(later.members);
    }
    split.addAll(later.split);
    misfits.addAll(later.misfits);
    later.listNotes.forEach(listNotes::putIfAbsent);
    firstLineWithNull = firstLineWithNull > 0 ? firstLineWithNull : later.firstLineWithNull;
  }

  /** Where the last row starts. */
  long lastLine() {
    return lastLine;
  }

  boolean hasFilters() {
    return hasFilters;
  }

  long rows() {
    return rows;
  }

  /** Throws if the file as a whole would store something other than its owner means. */
  void requireSound() throws IOException {
    Optional<String> complaint = wrappers.complaint(mode.patch);
    if (dialect.wrapper == null && complaint.isPresent()) {
      throw new IOException(complaint.get());
    }
    Optional<String> mixed = mixedUnits.complaint(dialect.currency != null);
    if (mixed.isPresent()) {
      throw new IOException(mixed.get());
    }
  }

  boolean holdsCurrencies(String column) {
    return mixedUnits.holdsCurrencies(column);
  }

  /** For each numeric field. Another's decimal comma proves nothing, but may raise a doubt. */
  Map<String, Conventions> conventions(Conventions.Form seeming) {
    boolean isBelied =
        seeming == Conventions.Form.COMMA_SEPARATED
            && evidence.values().stream()
                .anyMatch(own -> own.marks.contains(Dialect.DecimalMark.COMMA));
    Conventions.Form form = isBelied ? Conventions.Form.OTHER : seeming;
    Map<String, Conventions> byField = new LinkedHashMap<>();
    evidence.forEach(
        (field, own) ->
            byField.put(field.name(), Conventions.of(field, own, names, dialect, form)));
    return byField;
  }

  /** What the user may not expect of the way the file is read. */
  List<String> notes(boolean isTable, boolean isExport) {
    List<String> notes = new ArrayList<>();
    if (rows == 0) {
      notes.add("the file has no rows");
    }
    String unindexed =
        members.stream()
            .filter(name -> !names.isIndexed(name) && !MetadataMembers.isCarried(name))
            .limit(Schema.MAX_FIELDS)
            .collect(joining(", "));
    if (!unindexed.isEmpty()) {
      notes.add("not in the schema, so stored and not indexed (see --map): " + unindexed);
    }
    if (!misfits.isEmpty()) {
      notes.add(
          "values that are marked as misfits are stored as they are, and indexed only if they fit: "
              + String.join(", ", misfits));
    }
    if (!dropped.isEmpty()) {
      notes.add("not imported: " + String.join(", ", dropped));
    }
    if (isTable && firstLineWithNull > 0 && dialect.nulls == null) {
      notes.add(
          "NULL and \\N, as on line %d, are read as no value (see --null)"
              .formatted(firstLineWithNull));
    }
    if (!isExport) {
      notes.addAll(listNotes.values());
    }
    notes.addAll(codeNotes.values());
    names.unmet().forEach(name -> notes.add("no row has " + name + ", which --map names"));
    names.separators().keySet().stream()
        .filter(name -> !split.contains(name))
        .forEach(name -> notes.add("no row has " + name + ", which --split names"));
    return notes;
  }

  private void see(long line, RowDraft draft) {
    ObjectNode row = draft.members();
    if (!draft.id().isEmpty()) {
      idHashes.add(RepeatedIds.hashOf(draft.id()));
    }
    members.addAll(row.propertyNames());
    hasFilters |= MetadataMembers.isFilter(row);
    draft.misfits().stream().filter(names::isIndexed).forEach(misfits::add);
    names
        .separators()
        .keySet()
        .forEach(name -> draft.locate(name, schema, (_, _) -> split.add(name)));
    evidence.forEach((field, found) -> found.see(field, draft.toRead(field)));
    if (!draft.was().isEmpty()) {
      // An export of misfits leaves out the values that fit, which are bare numbers.
      evidence.values().forEach(found -> found.seeCurrency(""));
    }
    if (!draft.isVerbatim()) {
      wrappers.see(line, row);
      if (!row.has(MetadataMembers.VERSIONS)) { // Only an export has them.
        mixedUnits.see(line, row);
      }
    }
    for (Field field : schema.fields()) {
      if (!draft.isVerbatim() && names.checksCodesIn(field)) {
        JsonValues.forEachText(draft.toRead(field), code -> noteCode(line, field.name(), code));
      }
      if (field.type() == FieldType.KEYWORD && draft.toRead(field).isString()) {
        noteList(line, field.name(), row.path(field.name()).asString());
      }
    }
    for (JsonNode value : row) {
      firstLineWithNull = firstLineWithNull == 0 && value.isNull() ? line : firstLineWithNull;
    }
  }

  private void noteCode(long line, String field, String code) {
    if (!codeNotes.containsKey(field) && Cells.isDamagedCode(code)) {
      codeNotes.put(field, "%s on line %d %s".formatted(Json.excerpt(code), line, Cells.DAMAGED));
    }
  }

  private void noteList(long line, String field, String value) {
    for (int i = 0; i < LIST_SEPARATORS.length(); i++) {
      char separator = LIST_SEPARATORS.charAt(i);
      if (value.indexOf(separator) >= 0 && !names.separators().containsKey(field)) {
        listNotes.computeIfAbsent(
            field,
            _ ->
                "%s on line %d is taken as one value: if it is a list, give --split '%s=%s'"
                    .formatted(
                        Json.excerpt(value), line, field, separator == '\n' ? "\\n" : separator));
      }
    }
  }
}
