package tessera.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.index.schema.Schema;

/** A point is stored where its file means it, or its row names the cause. */
class PointsTest {
  private ImportRun run;

  @BeforeEach
  void prepare(@TempDir Path directory) {
    run = new ImportRun(directory);
    run.schema =
        Schema.parse(
            """
        {"rank": "sold", "fields": {"title": {"type": "text"}, "sold": {"type": "integer"}, "place": {"type": "point"}}}
        """);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          csv    | [51.4779,-5e-05] & 51.5, 5.0E-4 |                       | [51.4779,-5e-05] [51.5,5.0E-4] |
          ndjson | ["52.52"," 13.4"] & ["+52.520",13] |                    | [52.52,13.4] [52.520,13] |
          ndjson | [{"$numberDouble":"52.52"},{"$numberInt":"13"}] & [{"$numberDecimal":"5.250"},-1] | | [52.52,13] [5.250,-1] |
          ndjson | [{"$numberDouble":"-74.01"},{"$numberDouble":"140.7"}] | --decimal=comma | [-74.01,140.7] |
          ndjson | [{"$numberDouble":"-122.33"},{"$numberDouble":"47.61"}] | --points=lonlat | [47.61,-122.33] |
          ndjson | [{"$numberDouble":"NaN"},{"$numberDouble":"1"}] |       |                  | is not a latitude
          ndjson | ["52,52","-13,405"]             |                       | [52.52,-13.405]  |
          csv    | ['52.52', '13.4'] & [52, 13.4]  |                       | [52.52,13.4] [52,13.4] |
          ndjson | ["$5","13"] & [1,2,3] & [5,null] & [95,95] |            |                  | is not a latitude
          ndjson | [-74.01,40.71] & [-122.33,47.61] |                      |                  | --points place=lonlat
          ndjson | [-74.01,40.71] & [-122.33,47.61] | --points=place=lonlat | [40.71,-74.01] [47.61,-122.33] |
          csv    | -74.01,40.71 & 47.61,-122.33    | --points=lonlat       | [40.71,-74.01]   | is not a longitude
          csv    | 52.5,13.4 & 152.5,13.4 & 47.6,-122.3 |                  | [47.6,-122.3]    | "152.5,13.4"
          csv    | 52.5,13.4 & 152.5,13.4          | --points=latlon       | [52.5,13.4]      | is not a latitude
          csv    | 52.5,13.4 & 525,13.4            |                       | [52.5,13.4]      | is not a latitude
          csv    | 48,14 & -33,87 & 118,24         |                       |                  | may be one number
          csv    | 48,14                           | --points=latlon       |                  | may be one number
          csv    | 48,14 & 52.5,13.4               | --decimal=comma       | [52.5,13.4]      | may be one number
          csv    | 48,14 & 48,05 & 52.5,13.4       |                       | [48,14] [52.5,13.4] | is not a latitude
          csv    | 48,14                           | --decimal=place=point | [48,14]          |
          csv    | [48,14] & 48, 14 & 48,-14       | --decimal=comma       | [48,14] [48,14] [48,-14] |
          """)
  void aColumnOfPoints(String format, String values, String option, String stored, String said)
      throws IOException {
    var file = new StringBuilder(format.equals("csv") ? "id;place\n" : "");
    for (String value : values.split(" & ", -1)) {
      String row = format.equals("csv") ? "a%d;%s\n" : "{\"id\":%d,\"place\":%s}\n";
      file.append(row.formatted(file.length(), value));
    }
    run.of("a." + format, file.toString(), option == null ? new String[0] : new String[] {option});
    assertThat(run.operations)
        .as(run.said())
        .map(put -> put.toString().replaceAll(".*\"place\":|}", ""))
        .containsExactly(stored == null ? new String[0] : stored.split(" ", -1));
    assertThat(run.said()).contains(said == null ? "" : said);
  }
}
