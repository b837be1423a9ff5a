package tessera.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.index.Json;
import tessera.index.schema.Schema;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.StringNode;

class CellsTest {
  @Property(tries = 20_000)
  void anyTextIsReadBackAsItWas(
      @ForAll
          @Chars({
            '\'', '=', '1', 'a', ' ', '\n', '[', ']', '"', '.', '\u2003', 'N', 'A', '\\', ','
          })
          @StringLength(max = 6)
          String text)
      throws IOException {
    assertThat(readBack(text, TableHeader.Look.EXPORT)).isEqualTo(text);
    try {
      assertThat(readBack(text, TableHeader.Look.QUOTED)).isEqualTo(text);
    } catch (BadRow doubt) {
      assertThat(doubt).hasMessageContaining("--apostrophes");
      assertThat(Cells.write(StringNode.valueOf(text))).startsWith("'");
    }
  }

  private static String readBack(String text, TableHeader.Look look) throws IOException {
    String cell = Cells.write(StringNode.valueOf(text));
    assertThat(cell).isNotBlank();
    var header = new TableHeader(1, ',', List.of("id", "title"), false, look);
    ObjectNode row = Json.MAPPER.createObjectNode();
    var dialect = new Dialect();
    dialect.backslashes = look == TableHeader.Look.EXPORT ? null : Dialect.Backslashes.KEEP;
    new CellReader(
            header,
            look == TableHeader.Look.EXPORT,
            dialect,
            Schema.listings(),
            new FieldMapping(Schema.listings(), dialect))
        .read(cell, /* quoted= */ true, "title", "title", row);
    return row.path("title").stringValue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "=A1",
        "+1",
        "-x",
        "@x",
        "\t=A1",
        "007",
        "4006381333931",
        "1e5",
        "3/4",
        "TRUE",
        "Jan 5",
        "Sept-2",
        "MARCH1",
        "1 January 2026",
        "10:30 AM",
        "#N/A"
      })
  void whatASpreadsheetWouldConvertIsGuarded(String text) {
    assertThat(Cells.write(StringNode.valueOf(text))).isEqualTo("'" + text);
  }

  @ParameterizedTest
  @ValueSource(strings = {"May", "Marble 5", "iPhone 12", "5 amp fuse", "it's"})
  void otherTextIsLeftAlone(String text) {
    assertThat(Cells.write(StringNode.valueOf(text))).isEqualTo(text);
  }
}
