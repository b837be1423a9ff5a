package tessera.cli.feed;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class ImporterTest {
  private static final String CLEAN =
      """
      id,title,price,stock,created
      007,Café table,1234.50,1200,2026-01-31T09:30:00Z
      a2,"Mug, ""large""\",9.99,,2026-02-01T00:00:00Z
      """;
  private static final String CLEAN_JSON =
      """
      {"id":"007","title":"Café table","price":1234.50,"stock":1200,"created":"2026-01-31T09:30:00Z"}
      {"id":"a2","title":"Mug, \\"large\\"","price":9.99,"created":"2026-02-01T00:00:00Z"}
      """;

  @TempDir Path directory;
  private ImportRun run;

  @BeforeEach
  void prepare() {
    run = new ImportRun(directory);
  }

  record Saved(String name, byte[] bytes) {
    Saved(String name, String text) {
      this(name, text.getBytes(UTF_8));
    }

    @Override
    public String toString() {
      return name;
    }
  }

  static Stream<Saved> savedFiles() throws IOException {
    return Stream.of(
        new Saved("clean.csv", CLEAN),
        new Saved("marked-crlf.CSV", "\uFEFF" + CLEAN.replace("\n", "\r\n")),
        new Saved("utf-16.csv", CLEAN.getBytes(UTF_16)),
        new Saved("packed.csv.gz", gzip(CLEAN)),
        new Saved("titled.csv", "Stock list\n\n" + CLEAN.replace("\na2", "\n,,,,\n\na2")),
        new Saved("joined.csv", CLEAN.replace("\na2", "\nid,title,price,stock,created\na2")),
        new Saved(
            "german.csv",
            """
            sep=;
            ID; Title ;PRICE;Stock;Created;
            007;Café table;1.234,50 €;1 200;31.01.2026 09:30 UTC;
            a2;"Mug, ""large""\";9,99\u00A0€;;01.02.2026 00:00 UTC;
            """),
        new Saved(
            "american.tsv",
            """
            id\ttitle\tprice\tstock\tcreated
            007\tCafé table\t$1,234.50 \t1200\t1/31/2026 9:30 AM GMT
            a2\tMug, "large"\t$9.99\t\tFeb 1, 2026 12:00:00 am +0000
            """),
        new Saved("lines.jsonl", CLEAN_JSON.replace("\n", "\r\n\r\n")),
        new Saved("quoted.ndjson", CLEAN_JSON.replace("\"price\":9.99", "\"Price\":\"9.99\"")),
        new Saved("padded.csv", CLEAN.replace(", ", "@").replace(",", ", ").replace("@", ", ")),
        new Saved(
            "merchant.xml",
            """
            <?xml version="1.0"?>
            <rss xmlns:g="http://base.google.com/ns/1.0"><channel><title>Shop</title>
            <item><g:id>007</g:id><title>Caf&#233; table</title><g:price>1234.50 USD</g:price>
              <stock>1200</stock><created>2026-01-31T09:30:00Z</created><g:brand/></item>
            <item><g:id>a2</g:id><title><![CDATA[Mug, "large"]]></title><g:price>9.99 USD</g:price>
              <created>2026-02-01T00:00:00Z</created></item>
            </channel></rss>
            """),
        new Saved("lines.json", CLEAN_JSON),
        new Saved("array.json", "\uFEFF[\n" + CLEAN_JSON.replace("}\n{", "},\n{") + "]"));
  }

  @ParameterizedTest
  @MethodSource("savedFiles")
  void aFileAsPeopleSaveItGivesTheCleanResult(Saved file) throws IOException {
    run(file);
    assertThat(run.listings().stream().map(listing -> listing + "\n").collect(joining()))
        .isEqualTo(CLEAN_JSON);
    assertThat(run.report.rejected()).isZero();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          price   | 1.200            |                   | could mean any of [1.200, 1200]
          price   | 1.200            | --decimal=comma   | "price":1200}
          price   | 1 234,5          |                   | "price":1234.5}
          price   | 1,23,456.5       |                   | "price":123456.5}
          price   | −.5              |                   | "price":-0.5}
          price   | 1,5              | --decimal=point   | does not fit the rest of the file
          price   | 1.2.3            |                   | is not a number
          price   | 12 kg            |                   | is not a number
          price   | #N/A             |                   | is a spreadsheet's error
          price   | 19,-             |                   | "price":19.00}
          price   | 0.30000000000000004 |                | "price":0.3}
          price   | 0.30000000001    |                   | more than 2 decimal places
          price   | NULL             |                   | {"id":"a"}
          price   | N/A              |                   | may stand for no value
          price   | '12.50           |                   | "price":12.50}
          brand   | \\N              |                   | {"id":"a"}
          brand   | NULL             |                   | read as no value
          brand   | NULL             | --null=           | "brand":"NULL"}
          brand   | "NULL"           |                   | may stand for no value
          brand   | #WERT!           |                   | is a spreadsheet's error
          brand   | None             |                   | may stand for no value
          brand   | None             | --null=None       | {"id":"a"}
          brand   | '47              |                   | "brand":"'47"}
          brand   | '007             |                   | --apostrophes strip or keep
          brand   | '007             | --apostrophes=keep | "brand":"'007"}
          tags    | a, b             |                   | give --split 'tags=,'
          tags    | a, b,            | --split=Tags=,    | "tags":["a","b"]}
          tags    | {a,b}            | --split=tags=,    | "tags":["a","b"]}
          tags    | ['a', "b's"]     |                   | "tags":["a","b's"]}
          tags    | [3, 4]           |                   | "tags":["3","4"]}
          price   | 0.999            |                   | more than 2 decimal places
          price   | 5 gbp            | --currency=$      | is in a currency
          stock   | 1.5              |                   | must be an integer
          stock   | ０４２            |                   | "stock":42}
          created | 01/02/2026 9:00Z |                   | any of [2026-02-01, 2026-01-02]
          created | 01/02/2026 9:00Z | --dates=mdy       | "2026-01-02T09:00:00Z"
          created | 31/01/26         | --time-zone=UTC   | four-digit year
          created | 2026-02-30       | --time-zone=UTC   | is not a date
          created | 2026-07-01       |                   | has no time zone
          created | 1 July 2026      | --time-zone=CET   | "2026-07-01T00:00:00+02:00"
          created | 2026-10-25 02:30 | --time-zone=CET   | a change of the clocks
          created | 31/01/2026 09:30-10:30 | --time-zone=UTC | is not a date
          created | 31 Jan 2026 22:00-02:00 | --time-zone=UTC | is not a date
          created | 2026-01-31 9:30-11 | --time-zone=UTC | is not a date
          created | 2026-01-31 09:30-05:00 |             | "2026-01-31T09:30:00-05:00"
          created | 2026-01-31 03:30:00-05 |             | "2026-01-31T03:30:00-05:00"
          created | 2026-01-31T03:30-05:00 |             | "2026-01-31T03:30:00-05:00"
          created | 1/31/2026 3:30 AM -05:00 |           | "2026-01-31T03:30:00-05:00"
          created | 31 Jan 2026 03:30 GMT-05:00 |        | "2026-01-31T03:30:00-05:00"
          created | 46023            |                   | is not a date
          created | 1767225600       | --dates=seconds   | "2026-01-01T00:00:00Z"
          tags    | ["a", "b"]       |                   | "tags":["a","b"]}
          title   | '=1+1            |                   | --apostrophes strip or keep
          title   | '=1+1            | --apostrophes=strip | "title":"=1+1"}
          title   | '80s hits        |                   | "title":"'80s hits"}
          Maker   | Acme             | --map=maker=Brand | "brand":"Acme"}
          Maker   | Acme             | --map=maker=      | {"id":"a"}
          Maker   | Acme             |                   | not indexed (see --map): Maker
          """)
  void aValueHasOneMeaningOrIsReported(String column, String cell, String option, String outcome)
      throws IOException {
    String table = "id;" + column + "\na;" + cell + "\n";
    run(new Saved("a.csv", table), Stream.ofNullable(option).toArray(String[]::new));
    assertThat(run.listings() + run.said()).contains(outcome);
    assertThat(run.report.imported() + run.report.rejected()).isEqualTo(1);
  }

  @Test
  void badRowsAreListedWithTheirLinesAndTheRestImported() throws IOException {
    String table =
        """
        id,title,price
        a,"two
        lines",1
        b,pounds,69.71 gbp
        1.23457E+12,rounded,1
        c,short
        d,one, too many,1
        ,no id,1
        e,Café,1
        a,again,2
        Total,,74.71
        """;
    run(new Saved("a.csv", table.getBytes(ISO_8859_1)));
    assertThat(run.listings())
        .extracting(row -> row.get("title").asString())
        .containsExactly("two\nlines", "again");
    assertThat(run.said())
        .containsSubsequence(
            "line 4: field \"price\": \"69.71 gbp\" is in a currency",
            "line 5: field \"id\": \"1.23457E+12\" looks like a code that a spreadsheet has",
            "line 6: has 2 cells",
            "line 7: has 4 cells",
            "line 8: has no id",
            "line 9: is not UTF-8",
            "line 10 replaces line 2",
            "line 11: \"Total\" does not look like an id");
  }

  @Test
  void aBrokenLineOfJsonSpoilsOnlyItself() throws IOException {
    run(new Saved("a.ndjson", "{\"id\":1,\"x\":[1e3]}\n{\"id\":\n{\"id\":1.5e12}\n[]\n{\"id\":2}"));
    assertThat(run.listings())
        .extracting(row -> row.get("id").asString())
        .containsExactly("1", "2");
    assertThat(run.said())
        .containsSubsequence("line 2: not valid JSON", "line 3: field \"id\"", "line 4: is not a");
  }

  record Unreadable(Saved file, String message) {}

  static Stream<Unreadable> unreadableFiles() throws IOException {
    byte[] packed = gzip(numbered(50_000));
    return Stream.of(
        new Unreadable(new Saved("a.csv", "\n"), "the file is empty"),
        new Unreadable(new Saved("a.csv", "sku,title\n1,a"), "--map COLUMN=id"),
        new Unreadable(new Saved("a.csv", "id,price,Price\n"), "both for the field price"),
        new Unreadable(
            new Saved("a.csv", "id,title\na,\"open\nb,c\n"), "row on line 2 opens a cell"),
        new Unreadable(
            new Saved("a.csv", "id,price\n" + "a,x\n".repeat(2000)), "none of the first"),
        new Unreadable(new Saved("a.json", "[{\"id\":1},\n{\"id\":2}"), "line 2 is not valid JSON"),
        new Unreadable(new Saved("a.ndjson", "x".repeat(5 << 20)), "over 4 MiB"),
        new Unreadable(new Saved("a.csv.gz", Arrays.copyOf(packed, 90_000)), "ends early"),
        new Unreadable(
            new Saved("a.csv.gz", damagedBetween(packed, gzip("x\n"))), "after a valid .gz stream"),
        new Unreadable(
            new Saved("a.xml", "<a>\n<item><id>1</item></a>"), "line 2 is not valid XML"),
        new Unreadable(
            new Saved("a.csv", "id,title\na,\"open\n" + "b,c\n".repeat(2 << 20)), "row on line 2"),
        new Unreadable(
            new Saved("a.json", "{\"data\":{\"all\":[" + "{\"id\":[1]},".repeat(1 << 19)),
            "--unwrap data.all"));
  }

  @ParameterizedTest
  @MethodSource("unreadableFiles")
  void aFileThatCannotBeReadToItsEndFails(Unreadable example) {
    assertThatThrownBy(() -> run(example.file))
        .isInstanceOf(IOException.class)
        .hasStackTraceContaining(example.message);
    assertThat(run.operations).isEmpty();
  }

  @Test
  void theLineToResumeFromIsTheFirstThatWasNotWritten() throws IOException {
    run.writer =
        put ->
            put.id().equals("4000")
                ? failedFuture(new IOException())
                : completedFuture(ImportRun.APPLIED);
    run(new Saved("a.csv", numbered(20_000)));
    assertThat(run.report.resumeLine()).isEqualTo(4002);
    assertThat(run.report.imported()).isEqualTo(19_999);
  }

  private void run(Saved saved, String... options) throws IOException {
    run.of(saved.name, saved.bytes, options);
  }

  private static byte[] damagedBetween(byte[] first, byte[] second) {
    byte[] joined = Arrays.copyOf(first, first.length + second.length);
    System.arraycopy(second, 1, joined, first.length + 1, second.length - 1);
    return joined;
  }

  private static String numbered(int rows) {
    return IntStream.range(0, rows).mapToObj(String::valueOf).collect(joining("\n", "id\n", "\n"));
  }

  private static byte[] gzip(String text) throws IOException {
    var packed = new ByteArrayOutputStream();
    try (var out = new GZIPOutputStream(packed)) {
      out.write(text.getBytes(UTF_8));
    }
    return packed.toByteArray();
  }
}
