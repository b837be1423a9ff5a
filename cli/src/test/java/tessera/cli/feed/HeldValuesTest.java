package tessera.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.index.schema.Schema;

/** The values of patches that wait for their put are imported as a listing's own are. */
class HeldValuesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          cats  | "gift,sale"        | --map=cats=tags --split=tags=, | "tags":["gift","sale"]
          tags  | ["gift,sale"]      | --split=tags=,                 | "tags":["gift","sale"]
          specs | {"hue":"red,blue"} | --split=specs.hue=,            | "hue":["red","blue"]
          cost  | "19.99"            | --map=cost=price               | "price":19.99
          brand | "N/A"              | --null=N/A                     | "brand":null
          cost  | ""                 | --map=cost=price               | "price":null
          price | 19.99              | --split=tags=,                 | "price":19.99
          """)
  void theyAreSplitAndTyped(
      String name, String value, String options, String expected, @TempDir Path directory)
      throws IOException {
    ImportRun run = new ImportRun(directory);
    run.schema = Schema.listings().with("{\"specs\": {\"type\": \"attributes\"}}");

    run.of(
        "a.ndjson",
        """
        {"tessera:deleted":"a","tessera:versions":{"deleted":true,"early":true,"fields":{"%1$s":4},"held":{"%1$s":%2$s}}}
        """
            .formatted(name, value),
        options.split(" "));

    assertThat(run.operations).singleElement().asString().contains(expected);
  }
}
