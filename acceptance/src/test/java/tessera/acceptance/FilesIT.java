package tessera.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.bench.cluster.LocalCluster;
import tessera.client.ExportStream;
import tessera.client.Listing;
import tessera.client.NodeClient;
import tessera.client.Operation;
import tessera.client.Query;
import tessera.client.Tessera;
import tessera.client.Writer;
import tessera.verify.oracle.Json;

/** The commands {@code import}, {@code search} and {@code export}. */
@Timeout(300)
class FilesIT {
  private static final String TESSERA = Path.of("../bin/tessera").toAbsolutePath().toString();

  private static LocalCluster cluster;
  private static Tessera tessera;

  @TempDir Path directory;

  private record Outcome(int status, String output) {}

  @BeforeAll
  static void start(@TempDir Path data) throws Exception {
    cluster = LocalCluster.create(data, 2, Testbed.limits(15, 300, 0));
    tessera = Tessera.connect(address());
  }

  @AfterAll
  static void stop() {
    tessera.close();
    cluster.close();
  }

  @BeforeEach
  void deleteEverything() {
    try (Writer writer = tessera.writer()) {
      everything().forEach(listing -> writer.delete(listing.id()));
    }
  }

  @Test
  void goodRowsAreFoundAndBadOnesListed() throws Exception {
    Files.writeString(
        directory.resolve("shop.csv"),
        """
        SKU;Title;Maker;Price
        k1;Red kettle;Acme;19,99
        k2;Blue kettle\033[2J;Acme;1.049,00
        k3;Tin kettle;Bolt;7,50 gbp
        k4;Toy kettle;Bolt;2,00
        """);
    Outcome imported = run("import", "shop.csv", "--map", "sku=id", "--map", "maker=brand");
    assertThat(imported.status).isEqualTo(1);
    assertThat(imported.output).contains("line 4: field \"price\"", "3 listings", "1 row rejected");

    Outcome found =
        run("search", "kettles", "--filter=price>5", "--sort=price:desc", "--facets=brand");
    assertThat(found.output)
        .containsSubsequence("k2", "1049.00", "k1", "Red kettle", "Acme (2)", "2 of 2 matches")
        .doesNotContain("\033");
    assertThat(run("search", "ketles").output).contains("Red kettle");
    assertThat(run("search", "ketles", "--preset=none").output).contains("0 of 0 matches");
    assertThat(run("search", "ketles", "--json").output).contains("\"hits\":[]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"all.ndjson", "all.json.gz", "all.csv"})
  void anExportImportsAgain(String file) throws Exception {
    List<String> texts = List.of("=1+1", "007", " a,\"b\"\r\nc ", "'", "", "[\"x\"]", "é😀", "1,5");
    try (Writer writer = tessera.writer()) {
      for (int n = 0; n < 5000; n++) {
        String text = texts.get(n % texts.size());
        writer.put(
            Map.of(
                "id",
                n + ".0",
                "title",
                text,
                "tags",
                List.of(text, "t"),
                "popularity",
                n / -8.0,
                "created",
                "2026-01-31T09:30:00.5+01:00",
                "=note",
                text + "x".repeat(100)));
      }
    }
    List<Listing> before = everything();
    assertThat(run("export", file).output).contains("Exported 5,000 listings");
    deleteEverything();

    assertThat(run("import", file).output).contains("Imported 5,000 listings");
    assertThat(everything()).isEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(strings = {"odd.ndjson", "odd.json", "odd.csv", "odd.tsv"})
  void anExportOfOddMembersImportsAsTheSameListings(String file) throws Exception {
    String batch =
        """
        {"put":{"id":"a","title":"Mug","Price":"12","Stock":"plenty","popularity":1e-05}}
        {"put":{"id":"b","grams":3.0e2,"gift":true,"box":{"w":1.50},"sizes":[38,40],"\\"q\\"":"x"}}
        {"put":{"id":"c","grams":"300","gift":"true","box":"{\\"w\\":1}","sizes":"[38]","":1}}
        {"put":{"id":"d","tessera:deleted":"a","tessera:versions":{"deleted":true,"whole":9}}}
        {"put":{"id":"e","data":{"title":"Inner"},"two\\nlines":" x "}}
        {"put":{"id":"id","title":"title","brand":"brand"}}
        """;
    try (var node = new NodeClient(address())) {
      assertThat(node.write(batch).code()).isEmpty();
    }
    List<String> before = everything().stream().map(Listing::toString).toList();
    assertThat(run("export", file).status).isZero();
    deleteEverything();

    assertThat(run("import", file).output).contains("Imported 6 listings");
    assertThat(everything()).map(Listing::toString).isEqualTo(before);
  }

  @Test
  void heldValuesThatAreLargerThanTheCommandsHeapAreExported(@TempDir Path data) throws Exception {
    try (LocalCluster own = LocalCluster.create(data, 1, Testbed.limits(15, 300, 0));
        NodeClient node = new NodeClient(own.nodes().getFirst().address().http())) {
      for (int id = 0; id < 400; id++) {
        String held =
            "{\"patch\":{\"id\":\"k%d\",\"details\":\"%s\"},\"version\":2}"
                .formatted(id, "x".repeat(500_000));
        assertThat(node.write(held).code()).isEmpty();
      }
      Path file = directory.resolve("held.ndjson");

      Launcher.tessera(0, "export", file.toString(), "--to=" + node.address());

      assertThat(Files.size(file)).isGreaterThan(400 * 500_000L);
    }
  }

  @Test
  void heldNumbersAndNamesThatAreNoAttributesImportAsTheyWere(@TempDir Path data) throws Exception {
    String batch =
        """
        {"put":{"id":"a","title":"Mug","specs.":"x"}}
        {"put":{"id":"b","title":"Cup","specs":{"w":"1"},"specs.%s":2}}
        {"patch":{"id":"early","popularity":1e3,"n":[0.0000001,-0,12e567]},"version":4}
        """
            .formatted("w".repeat(300));
    List<List<String>> held = new ArrayList<>();
    for (String file : List.of("", "odd.ndjson", "odd.json", "odd.csv")) {
      try (LocalCluster own =
              LocalCluster.create(data.resolve("to-" + file), 1, Testbed.limits(15, 300, 0));
          NodeClient node = new NodeClient(own.nodes().getFirst().address().http())) {
        String to = "--to=" + node.address();
        Launcher.tessera(0, "schema", "add", "specs", "--type", "attributes", to);
        if (file.isEmpty()) {
          assertThat(node.write(batch).code()).isEmpty();
          for (String name : List.of("odd.ndjson", "odd.json", "odd.csv")) {
            Launcher.tessera(0, "export", directory.resolve(name).toString(), to);
          }
        } else {
          Launcher.tessera(0, "import", directory.resolve(file).toString(), to);
        }
        String all = "{\"fresh\":true,\"versions\":true,\"deleted\":true}";
        String text = node.send("POST", "/v1/export", all).text();
        held.add(text.replaceAll("\"cursor\":\"[^\"]+\"", "").lines().skip(1).toList());
      }
    }
    assertThat(String.join("\n", held.getFirst()))
        .contains("\"specs.\":\"x\"", "\"specs.%s\":2".formatted("w".repeat(300)))
        .contains("\"popularity\":1e3", "\"n\":[0.0000001,-0,12e567]");
    assertThat(held).containsOnly(held.getFirst());
  }

  /** The JVM opens its own files under the lowest free numbers. */
  @ParameterizedTest
  @ValueSource(strings = {"export >&-", "export --format json /dev/fd/3 3<kept", "import - <&-"})
  void aStreamThatIsNotOpenFailsTheCommandPlainly(String command) throws Exception {
    tessera.put(Map.of("id", "a"));
    Path kept = Files.writeString(directory.resolve("kept"), "kept");
    Process process =
        new ProcessBuilder("sh", "-c", "\"$0\" " + command + " --to $1", TESSERA, address())
            .directory(directory.toFile())
            .start();
    assertThat(new String(process.getErrorStream().readAllBytes(), UTF_8))
        .containsPattern("Bad file descriptor|not open for writing");
    assertThat(process.waitFor()).isEqualTo(1);
    assertThat(kept).hasContent("kept");
  }

  @Test
  void aPipeIsSpoiltByAFailureBeforeTheFirstListing() throws Exception {
    assertThat(run("export", "--filter=nothing=1").output).contains("INCOMPLETE");
    assertThat(run("export", "--no-such-option").output).contains("INCOMPLETE");
  }

  @Test
  void aPipeIsSpoiltByAKillBeforeTheFirstListing() throws Exception {
    try (var silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Process export =
          new ProcessBuilder(
                  "sh",
                  "-c",
                  "\"$0\" export --to 127.0.0.1:$1 | cat",
                  TESSERA,
                  "" + silent.getLocalPort())
              .start();
      try (Socket _ = silent.accept()) {
        export
            .children()
            .filter(child -> child.info().command().orElse("").endsWith("java"))
            .forEach(ProcessHandle::destroyForcibly);
        assertThat(export.getInputStream()).asString(UTF_8).contains("INCOMPLETE");
      }
    }
  }

  /** Lines of 128 bytes fill a pipe exactly, so that a plain cut would fall between two. */
  @Test
  void anExportThatIsKilledWithAllItsProcessesDoesNotImport() throws Exception {
    try (Writer writer = tessera.writer()) {
      IntStream.range(10_000, 15_000)
          .forEach(n -> writer.put(Map.of("id", "" + n, "title", "x".repeat(102))));
    }
    Process export = new ProcessBuilder(TESSERA, "export", "--to", address()).start();
    while (export.isAlive() && export.getInputStream().available() < 1 << 15) {
      Thread.sleep(10);
    }
    export.descendants().forEach(ProcessHandle::destroyForcibly);
    byte[] cut = export.getInputStream().readNBytes(export.getInputStream().available());
    export.destroyForcibly().waitFor();

    assertThat(cut.length).isBetween(1 << 15, 5000 * 127);
    assertThat(runOn(cut, "import", "-").status).isEqualTo(1);
    Outcome ofNothing = runOn(new byte[0], "import", "-");
    assertThat(ofNothing.status).isEqualTo(1);
    assertThat(ofNothing.output).contains("is empty");
  }

  @Test
  void aDescriptorIsWrittenToAndItsFileIsNotReplaced() throws Exception {
    tessera.put(Map.of("id", "a"));
    Path file = Files.writeString(directory.resolve("log"), "old\n");
    String export = "\"$0\" export --format ndjson --to $1";
    String script = "{ %s /dev/stdout; %<s /dev/fd/3 3>&1 >&2; } >>log".formatted(export);
    var shell = new ProcessBuilder("sh", "-c", script, TESSERA, address());
    assertThat(shell.directory(directory.toFile()).start().waitFor()).isZero();
    assertThat(file).hasContent("old\n{\"id\":\"a\"}\n{\"id\":\"a\"}\n");
  }

  @Test
  void aFileThatIsReplacedStaysAsPrivateAsItWas() throws Exception {
    Path file = Files.writeString(directory.resolve("own.json"), "old");
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
    assertThat(run("export", "own.json").status).isZero();
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
  }

  @Test
  void aRowOfAnAbsentListingWithNoVersionOfTheWholeIsNotTakenForApplied(@TempDir Path data)
      throws Exception {
    String row =
        """
        {"tessera:deleted":"%s","tessera:versions":{"deleted":true,"fields":{"stock":5},"held":{"stock":0}}}
        """;
    Path file =
        Files.writeString(
            directory.resolve("a.ndjson"), row.formatted("here") + row.formatted("not"));
    try (LocalCluster own = LocalCluster.create(data, 1, Testbed.limits(15, 300, 0));
        Tessera client = Tessera.connect(own.nodes().getFirst().address().http())) {
      client.put(Map.of("id", "here", "stock", 3));
      assertThat(
              Launcher.tessera(
                  1, "import", file, "--replace", "--to", own.nodes().getFirst().address().http()))
          .contains("line 1: ", "delete", "1 row rejected");
      client.write(List.of(Operation.put(Map.of("id", "not", "stock", 3)).version(1)));
      assertThat(client.getAll(List.of("here", "not"), Query.all().fresh()))
          .map(listing -> listing.json().path("stock").asInt())
          .containsExactly(3, 0);
    }
  }

  @Test
  void aTableOfLargeListingsIsExported() throws Exception {
    try (Writer writer = tessera.writer()) {
      IntStream.range(0, 200)
          .forEach(n -> writer.put(Map.of("id", "" + n, "notes", "x".repeat(400_000))));
    }
    assertThat(run("export", "large.csv.gz").output).contains("Exported 200 listings");
  }

  /** The rejections fill its standard error, which holds the import until the nodes are paused. */
  @Test
  void anImportThatIsStoppedInAnOutageSaysWhereToGoOn(@TempDir Path data) throws Exception {
    List<String> rows = new ArrayList<>();
    String padded = "{\"id\":%d,\"pad\":\"" + "x".repeat(1000) + "\"}";
    IntStream.range(0, 2000).forEach(n -> rows.add(padded.formatted(n)));
    // It is sent only once the first row is acknowledged.
    rows.add("{\"id\":0,\"pad\":\"again\"}");
    rows.addAll(Collections.nCopies(20_000, "bad"));
    int lineInOutage = rows.size() + 1;
    rows.addAll(List.of("{\"id\":\"late\"}", "bad"));
    Path file = Files.write(directory.resolve("in.ndjson"), rows);
    try (LocalCluster own = LocalCluster.create(data, 1, Testbed.limits(15, 300, 0));
        Tessera client = Tessera.connect(own.nodes().getFirst().address().http())) {
      String to = "--to=" + own.nodes().getFirst().address().http();
      Process importing = new ProcessBuilder(TESSERA, "import", file.toString(), to).start();
      Eventually.holds(() -> assertThat(client.get("0").toString()).contains("again"));
      for (var node : own.nodes()) {
        node.pause();
      }
      BufferedReader errors = importing.errorReader();
      String last = "line " + rows.size() + ":";
      assertThat(errors.lines().anyMatch(line -> line.startsWith(last))).isTrue();
      importing.toHandle().destroy();
      String said = errors.readAllAsString();
      for (var node : own.nodes()) {
        node.resume();
      }

      assertThat(said).contains("--from-line", "interrupted");
      int line = Integer.parseInt(said.replaceFirst("(?s).*--from-line (\\d+).*", "$1"));
      assertThat(line).isBetween(2, lineInOutage);
      try (ExportStream export = client.export(Query.all().fresh())) {
        assertThat(export.stream().map(Listing::id).collect(toSet()))
            .containsAll(
                IntStream.range(0, Math.min(2000, line - 1)).mapToObj(n -> "" + n).toList());
      }
    }
  }

  @Test
  void argumentsMeanTheSameWithNoLocale() throws Exception {
    tessera.put(Map.of("id", "k1", "brand", "Müller"));
    String search = "exec \"$0\" \"$@\" --filter \"brand=$(printf 'M\\%sller')\"";
    for (String locale : List.of("LC_ALL=C", "LC_ALL=xx_XX.UTF-8")) {
      List<String> shell = List.of("env", locale, "sh", "-c", search.formatted("303\\274"));
      assertThat(Launcher.tessera(shell, 0, "search", "--to", address())).contains("k1", "Müller");
    }
    List<String> latin = List.of("env", "LC_ALL=C", "sh", "-c", search.formatted("374"));
    assertThat(Launcher.tessera(latin, 2, "search", "--to", address())).contains("UTF-8");
  }

  @Test
  void thePrintedRecipeConvertsMisfitsAndWritesNothingElse(@TempDir Path data) throws Exception {
    try (LocalCluster own = LocalCluster.create(data, 1, Testbed.limits(15, 300, 0));
        Tessera client = Tessera.connect(own.nodes().getFirst().address().http())) {
      String node = own.nodes().getFirst().address().http();
      client.put(Map.of("id", "misfit", "title", "kettle", "grams", "300"));
      client.put(Map.of("id", "fits", "grams", 1));
      String printed =
          Launcher.tessera(0, "schema", "add", "grams", "--type", "integer", "--to", node);
      String recipe = printed.lines().filter(line -> line.contains(" | ")).findAny().orElseThrow();
      String[] steps = recipe.replace("NODE", node).replace("tessera ", "\"$0\" ").split("\\|", 2);
      Path piped = data.resolve("piped");

      var export = new ProcessBuilder("sh", "-c", steps[0], TESSERA).redirectOutput(piped.toFile());
      assertThat(export.start().waitFor()).isZero();
      client.patch("fits", Map.of("grams", 2));
      var load =
          new ProcessBuilder("sh", "-c", "cat \"$1\" |" + steps[1], TESSERA, piped.toString());
      assertThat(load.start().waitFor()).isZero();

      assertThat(client.getAll(List.of("misfit", "fits"), Query.all().fresh()))
          .map(listing -> listing.json().path("title").asString("") + listing.json().get("grams"))
          .containsExactly("kettle300", "2");
    }
  }

  @Test
  void convertingMisfitsAndPatchingAttributesUndoNoOtherWrite(@TempDir Path data) throws Exception {
    try (LocalCluster own = LocalCluster.create(data, 1, Testbed.limits(15, 300, 0));
        Tessera client = Tessera.connect(own.nodes().getFirst().address().http())) {
      String to = "--to=" + own.nodes().getFirst().address().http();
      for (String id : List.of("idle", "patched", "removed")) {
        client.put(Map.of("id", id, "grams", "300", "specs", Map.of("size", "L")));
      }
      Launcher.tessera(0, "schema", "add", "specs", "--type", "attributes", to);
      assertThat(Launcher.tessera(0, "schema", "add", "grams", "--type", "integer", to))
          .contains("tessera export --misfits grams");
      Path file = directory.resolve("misfits.csv");
      Launcher.tessera(0, "export", file, "--misfits", "grams", to);
      client.patch("patched", Map.of("grams", 999));
      client.write(List.of(Operation.remove("removed", "grams")));
      assertThat(Launcher.tessera(1, "import", file, "--patch", to)).contains("2 rows rejected");

      String again = "\"$0\" export --misfits grams $1 | \"$0\" import - --patch $1";
      assertThat(new ProcessBuilder("sh", "-c", again, TESSERA, to).start().waitFor()).isZero();

      Files.writeString(file, "id,specs.colour\nidle,red\n");
      Launcher.tessera(0, "import", file, "--patch", to);
      assertThat(client.getAll(List.of("idle", "patched", "removed"), Query.all().fresh()))
          .map(listing -> listing.toString().replace('"', '\''))
          .containsExactly(
              "{'id':'idle','specs':{'size':'L','colour':'red'},'grams':300}",
              "{'id':'patched','specs':{'size':'L'},'grams':999}",
              "{'id':'removed','specs':{'size':'L'}}");
    }
  }

  @Test
  void aFailedExportLeavesTheOldFileAndSpoilsAPipe() throws Exception {
    Files.writeString(
        directory.resolve("in.ndjson"),
        IntStream.range(0, 1000)
            .mapToObj(n -> "{\"id\":%d,\"popularity\":%d}\n".formatted(n, n))
            .collect(joining("", "", "{\"id\":\"last\",\"popularity\":-1,\"rare\":1}")));
    assertThat(run("import", "in.ndjson").status).isZero();
    Path old = Files.writeString(directory.resolve("out.csv"), "old");

    Outcome failed = run("export", "out.csv");
    assertThat(failed.status).isEqualTo(1);
    assertThat(failed.output).contains("\"rare\"", "--fields");
    assertThat(old).hasContent("old");
    try (Stream<Path> files = Files.list(directory)) {
      assertThat(files).hasSize(2);
    }
    assertThat(run("export", "--format=csv").output).contains("INCOMPLETE");
  }

  @Test
  void aFileOfOneFieldIsRefusedAndThenPatches() throws Exception {
    tessera.put(Map.of("id", "k1", "title", "Red kettle"));
    Files.writeString(directory.resolve("ranks.csv"), "id,popularity\nk1,7\nk2,8\n");

    assertThat(run("import", "ranks.csv").output).contains("line 2 has no title", "--patch");
    Outcome patched = run("import", "ranks.csv", "--patch");

    assertThat(patched.status).isEqualTo(1);
    assertThat(patched.output).contains("line 3: no listing has the id");
    assertThat(everything())
        .singleElement()
        .hasToString("{\"id\":\"k1\",\"title\":\"Red kettle\",\"popularity\":7}");
  }

  @Test
  void valuesThatDoNotFitANewFieldAreCounted(@TempDir Path data) throws Exception {
    try (LocalCluster own = LocalCluster.create(data, 1, Testbed.limits(15, 300, 0))) {
      String to = own.nodes().getFirst().address().http();
      try (Tessera client = Tessera.connect(to)) {
        client.put(Map.of("id", "a", "grams", 250));
        client.put(Map.of("id", "b", "grams", "300"));
        client.put(Map.of("id", "c"));
      }
      assertThat(Launcher.tessera(0, "schema", "add", "grams", "--type", "integer", "--to", to))
          .contains("a value for grams: 2.", "does not fit the type: 1.", "\"b\": field");
    }
  }

  @Test
  void theApiAndTheClientGiveTheValuesThatDoNotFitANewField(@TempDir Path data) throws Exception {
    try (LocalCluster own = LocalCluster.create(data, 1, Testbed.limits(15, 300, 0));
        NodeClient node = new NodeClient(own.nodes().getFirst().address().http());
        Tessera client = Tessera.connect(node.address())) {
      String sentence = "long enough to be stored in the compressed form";
      try (Writer writer = client.writer()) {
        IntStream.range(0, 2500).forEach(n -> writer.put(Map.of("id", n, "shade", sentence)));
      }
      client.put(Map.of("id", "none"));
      client.put(Map.of("id", "long", "shade", Map.of("name", sentence)));
      client.patch("7", Map.of("shade", 7));
      client.patch("8", Map.of("shade", 8));
      Query misfits = Query.all().fresh().misfitsOf("shade").fields("shade");
      assertThat(node.send("POST", "/v1/export", misfits.toString()).detail())
          .contains("misfits", "not in the schema");

      Launcher.tessera(0, "schema", "add", "shade", "--type", "keyword", "--to", node.address());
      client.patch("8", Map.of("shade", "mended"));

      try (ExportStream export = client.export(misfits)) {
        assertThat(export.stream().map(Listing::id)).containsExactly("7", "long");
      }
      List<String> lines =
          node.send("POST", "/v1/export", misfits.toString()).text().lines().toList();
      assertThat(lines).endsWith("{\"done\":true,\"count\":2}");
      List<String> cursors = lines.stream().filter(line -> line.startsWith("{\"cursor")).toList();
      assertThat(cursors).hasSize(2);
      Query rest = misfits.after(Json.parse(cursors.getLast()).path("cursor").asString());
      assertThat(node.send("POST", "/v1/export", rest.toString()).text().lines().skip(1))
          .containsExactlyElementsOf(
              lines.subList(lines.indexOf(cursors.getLast()) + 1, lines.size()));
    }
  }

  private static List<Listing> everything() {
    try (ExportStream export = tessera.export(Query.all().fresh())) {
      return export.stream().toList();
    }
  }

  private Outcome run(String... arguments) throws IOException, InterruptedException {
    return runOn(new byte[0], arguments);
  }

  private Outcome runOn(byte[] input, String... arguments)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(TESSERA));
    command.addAll(List.of(arguments));
    command.add("--to=" + address());
    Process process =
        new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true).start();
    try (OutputStream in = process.getOutputStream()) {
      in.write(input);
    }
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    return new Outcome(process.waitFor(), output);
  }

  private static String address() {
    return cluster.nodes().getFirst().address().http();
  }
}
