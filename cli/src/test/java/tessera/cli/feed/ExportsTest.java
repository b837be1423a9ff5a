package tessera.cli.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.FileOutputStream;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.index.Json;
import tessera.index.listing.OperationReader;
import tessera.index.schema.Schema;

/** Exports as an import finds them: whole, cut, or only seeming to be exports. */
class ExportsTest {
  private static final String ROW = "\"a\",\"Mug \"\"é\"\"\r\ntall\",,\"1.50\"\r\n";

  @TempDir Path directory;
  private ImportRun run;

  @BeforeEach
  void prepare() {
    run = new ImportRun(directory);
    run.schema = Schema.listings().with("{\"specs\": {\"type\": \"attributes\"}}");
  }

  @Test
  void noCutThatAnExportMayHaveImports() throws IOException {
    assertNoCutImports(
        "a.csv", CutPoints.IN_QUOTES, "\uFEFFid,\"title\",\"brand\",\"price\"\r\n" + ROW + ROW);
    assertNoCutImports(
        "a.ndjson",
        CutPoints.IN_A_LINE,
        "{\"id\":\"a\",\"title\":\"Mug\",\"b\":{}}\n{\"id\":\"é\"}\n");
  }

  private void assertNoCutImports(String name, CutPoints cutPoints, String text)
      throws IOException {
    byte[] whole = text.getBytes(UTF_8);
    run.of(name, whole);
    assertThat(run.report.rejected()).as(run.said()).isZero();
    assertThat(cutPoints.in(whole).stream())
        .hasSizeGreaterThan(20)
        .noneMatch(length -> imports(name, Arrays.copyOf(whole, length)));
  }

  private boolean imports(String name, byte[] bytes) {
    var fresh = new ImportRun(directory);
    try {
      fresh.of(name, bytes);
      return fresh.report.rejected() == 0;
    } catch (IOException refused) {
      return false;
    }
  }

  @Test
  void everyWriteToAPipeButTheLastIsAtomicAndEndsInAListing() throws IOException {
    Path file = directory.resolve("piped");
    List<String> writes = new ArrayList<>();
    var out =
        new FileOutputStream(file.toFile()) {
          @Override
          public void write(byte[] bytes, int offset, int length) throws IOException {
            writes.add(new String(bytes, offset, length, UTF_8));
            super.write(bytes, offset, length);
          }
        };
    var all = new StringBuilder();
    try (var pipe = new Pipe(out, Redirect.DISCARD)) {
      for (int width = 0; width < 40; width++) {
        String lines = ("{\"id\":\"" + "x".repeat(width) + "\"}\n").repeat(1 + 30 * width);
        pipe.write(lines.getBytes(UTF_8), CutPoints.IN_A_LINE.in(lines.getBytes(UTF_8)));
        all.append(lines);
      }
      pipe.end();
    }
    assertThat(Files.readString(file)).isEqualTo(all.toString());
    assertThat(writes.subList(0, writes.size() - 1))
        .allMatch(write -> write.length() <= 4096 && !write.matches("(?s).*[}\n]"));
  }

  @Test
  void aPipeIsSpoiltThoughTheSignalCameBeforeItWasOpened() throws IOException {
    Path file = directory.resolve("piped");
    byte[] spoiler = ExportOutput.SPOILER.getBytes(UTF_8);
    Thread.currentThread().interrupt();
    try (var pipe = new Pipe(new FileOutputStream(file.toFile()), Redirect.DISCARD)) {
      pipe.write(spoiler, CutPoints.IN_A_LINE.in(spoiler));
      pipe.end();
    } finally {
      assertThat(Thread.interrupted()).isTrue();
    }
    assertThat(file).hasBinaryContent(spoiler);
  }

  @Test
  void aFileThatIsReplacedKeepsItsAccessList() throws IOException {
    Path file = Files.writeString(directory.resolve("a.json"), "old");
    // As after chmod 600 and setfacl -m u:1234:r.
    byte[] list =
        HexFormat.of()
            .parseHex(
                "02000000"
                    + "01000600ffffffff"
                    + "02000400d2040000"
                    + "04000000ffffffff"
                    + "10000400ffffffff"
                    + "20000000ffffffff");
    assumeThat(FileAccess.setList(file, list)).as("the file system has access lists").isTrue();
    try (var output = new ExportOutput(file)) {
      output.finish();
    }
    assertThat(file).isEmptyFile();
    assertThat(FileAccess.listOf(file)).isEqualTo(list);
  }

  @Test
  void theLineThatAFullDiskEndsOnIsTakenBack() throws IOException {
    Path file = directory.resolve("redirected");
    byte[] line = "{\"id\":\"a\"}\n".getBytes(UTF_8);
    var out =
        new FileOutputStream(file.toFile()) {
          @Override
          public void write(byte[] bytes, int offset, int length) throws IOException {
            int room = line.length - (int) Files.size(file);
            super.write(bytes, offset, Math.min(length, room));
            if (length > room) {
              throw new IOException("No space left on device");
            }
          }
        };
    try (var pipe = new Pipe(out, Redirect.DISCARD)) {
      pipe.write(line, CutPoints.IN_A_LINE.in(line));
      assertThatThrownBy(() -> pipe.write(line, CutPoints.IN_A_LINE.in(line)))
          .hasMessageContaining("space");
    }
    assertThat(file).hasContent("{\"id\":\"a\"");
  }

  @ParameterizedTest
  @ValueSource(strings = {"2016-12-31 23:59:60Z", "2026-01-31 09:30:00.0123456789+01:00"})
  void aTimeThatANodeTakesIsKeptAsItIs(String time) throws IOException {
    run.of("a.ndjson", "{\"id\":\"a\",\"created\":\"" + time + "\"}");
    assertThat(run.listings())
        .map(listing -> listing.path("created").asString())
        .containsExactly(time);
  }

  @Test
  void versionsGoWithAFieldThatIsRenamedOrDropped() throws IOException {
    String rows =
        """
        {"id":"a","qty":2,"x":1,"tessera:versions":{"whole":1,"fields":{"qty":5,"x":6},"origins":{"qty":"AAICAAAAAA","x":"AAIEAAAAAA"}}}
        {"tessera:deleted":"b","tessera:versions":{"deleted":true,"whole":1,"fields":{"qty":5},"held":{"qty":1.0}}}
        {"id":"c","hue":"red","tessera:versions":{"fields":{"hue":5}}}
        """;
    run.of("a.ndjson", rows, "--map=qty=stock", "--map=x=", "--map=hue=specs.colour");
    assertThat(run.operations)
        .map(Object::toString)
        .hasSize(2)
        .allMatch(steps -> steps.contains("\"stock\":") && !steps.matches("(?s).*\"(qty|x)\".*"));
    assertThat(run.said()).contains("line 3", "--no-versions");
  }

  @Test
  void theVersionOfAnAttributeFollowsItsField() throws IOException {
    run.of(
        "a.ndjson",
        """
        {"id":"a","props":{"fit":"slim"},"tessera:versions":{"fields":{"props.fit":3,"x.y":4}}}
        """,
        "--map=props=specs",
        "--map=x=");
    assertThat(run.operations.getFirst().toString())
        .endsWith("\"versions\":{\"fields\":{\"specs.fit\":3}}}");
  }

  @Test
  void aRememberedFilterIsRestoredAndFollowsAMap() throws IOException {
    String row =
        """
        {"tessera:deleted":"{\\"%s\\":\\"s7\\"}","tessera:versions":{"deleted":true,"filter":true,"whole":3}}
        """;
    run.of("a.ndjson", row.formatted("shop") + row.formatted("unknown"), "--map=shop=seller");
    String restore = "{\"restore_filter\":{\"seller\":\"s7\"},\"version\":3}";
    assertThat(run.operations)
        .as("before all rows, and in its place")
        .map(Object::toString)
        .containsExactly(restore, restore);
    assertThat(run.said()).contains("line 2", "restore_filter");
  }

  @Test
  void aDeleteWithoutAVersionRemovesNothingThoughItsFieldsAreDropped() throws IOException {
    run.of(
        "a.ndjson",
        """
        {"tessera:deleted":"a","tessera:versions":{"deleted":true,"fields":{"x":3},"held":{"x":2}}}
        """,
        "--map=x=");
    assertThat(run.operations)
        .singleElement()
        .hasToString("{\"restore\":{\"id\":\"a\"},\"versions\":{\"deleted\":true,\"fields\":{}}}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"{\"code\":\"%s\"}", "[\"%s\"]"})
  void severalCurrenciesImportWhateverTheirShape(String shape) throws IOException {
    var lines = new JsonLines(run.schema, null);
    String row = "{\"id\":\"%1$s\",\"title\":\"Mug\",\"price\":3,\"currency\":%2$s}";
    run.of(
        "a.ndjson",
        lines.marked(row.formatted("a", shape.formatted("EUR")))
            + "\n"
            + lines.marked(row.formatted("b", shape.formatted("USD"))));
    assertThat(run.listings()).hasSize(2);
  }

  @Test
  void aHeldValueMayNestAsDeepAsItsPatchAndNoDeeper() throws IOException {
    String deepest = "[".repeat(Json.MAX_DEPTH - 2) + "]".repeat(Json.MAX_DEPTH - 2);
    String row =
        """
        {"tessera:deleted":"a","tessera:versions":{"deleted":true,"fields":{"x":3},"held":{"x":%s}}}
        """;
    run.of("a.json", "[" + row.formatted(deepest) + "]");
    run.of("a.ndjson", row.formatted(deepest) + row.formatted("[" + deepest + "]"));
    assertThat(run.operations).hasSize(2).allMatch(it -> it.toString().contains(":" + deepest));
    assertThat(run.said()).contains("line 2", "nesting depth");
  }

  @Test
  void theVersionFloorIsNoListingWhereverItStands() throws IOException {
    String floor = "{\"tessera:versions\":{\"floor\":9223372036854775807}}\n";
    run.of("a.ndjson", floor + "{\"id\":\"a\"}", "--no-versions");
    assertThat(run.floor).isZero();
    run.of("a.ndjson", floor);
    assertThat(run.floor).isEqualTo(Long.MAX_VALUE);
    run.of("a.csv", "\uFEFFid,\"tessera:versions\"\r\n,\"{\"\"floor\"\":10}\"\r\n");
    assertThat(run.floor).isEqualTo(10);
    assertThat(run.operations).hasSize(1);
    assertThat(run.report.rejected()).isZero();
  }

  @Test
  void theAdviceForAHopelessStartSkipsNoRow() throws IOException {
    String oneLine = "[" + "{\"id\":1,\"price\":\"ask\"},".repeat(1500) + "{\"id\":2}]";
    assertThatThrownBy(() -> run.of("a.json", oneLine)).hasMessageEndingWith("--from-line 1");
    run.fromLine = "2";
    assertThatThrownBy(() -> run.of("a.json", oneLine)).hasMessageContaining("past the last row");
    run.fromLine = "1";
    run.of("a.json", oneLine);
    assertThat(run.listings()).hasSize(1);
  }

  @Test
  void trailingZerosAreNoErrorOfAFloat() throws IOException {
    run.of("a.ndjson", "{\"id\":\"a\",\"price\":19.990000000000000000}");
    assertThat(run.operations).singleElement().asString().contains("19.990000000000000000");
  }

  @Test
  void aTableThatOnlyHasAnExportsHeaderIsReadAsAnyOther() throws IOException {
    run.of("a.csv", "\uFEFFid,\"Title\",\"Price\",\"Specs.Colour\"\r\na,\"Mug\",\"3\",\"red\"\r\n");
    assertThat(run.listings())
        .singleElement()
        .hasToString("{\"id\":\"a\",\"title\":\"Mug\",\"price\":3,\"specs\":{\"Colour\":\"red\"}}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Price", "specs.colour", "Specs.colour"})
  void aNameThatMayBeAFieldsOrAStoredMembersIsRefusedUnlessTheExportVouches(String name)
      throws IOException {
    String table = "\uFEFFid,\"" + name + "\"\r\n\"a\",\"3\"\r\n";
    assertThatThrownBy(() -> run.of("a.csv", table)).hasMessageContaining("--map '" + name + "=");

    var lines = new JsonLines(run.schema, null);
    String start = ExportLayout.of(FileFormat.CSV, lines, List.of("id", name)).start();
    run.of("a.csv", start + "\"a\",\"3\",\r\n");
    assertThat(run.listings()).singleElement().hasToString("{\"id\":\"a\",\"" + name + "\":3}");
    assertThat(
            OperationReader.parse(run.operations.getFirst().toString().getBytes(UTF_8), run.schema))
        .singleElement()
        .extracting(put -> ((tessera.index.listing.Operation.Put) put).listing().toString())
        .isEqualTo(run.listings().getFirst().toString());
  }

  @ParameterizedTest
  @ValueSource(strings = {"['a' 'b']", "[1 2 3]", "['a'; 'b']"})
  void aListWithoutCommasIsNotOneKeyword(String list) throws IOException {
    run.of("a.csv", "id,title,tags\na,%s,x\nb,Mug,%<s\n".formatted(list));
    assertThat(run.listings())
        .map(listing -> listing.path("title").asString())
        .containsExactly(list);
    assertThat(run.said()).contains("line 3", "may be a list");
  }
}
