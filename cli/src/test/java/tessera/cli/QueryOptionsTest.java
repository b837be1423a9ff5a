package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;
import tessera.index.schema.Schema;

class QueryOptionsTest {
  @ParameterizedTest
  @CsvSource({
    "--filter=specs.colour!=blue, --exclude",
    "--filter=brand==Acme, brand=Acme",
    "--filter=brand<>Acme, --exclude",
    "--fields=specs.colour, --fields specs"
  })
  void whatWouldSilentlyMeanSomethingElseIsRefused(String option, String advice) {
    QueryOptions selection = CommandLine.populateCommand(new QueryOptions(), option);
    Schema schema = Schema.listings().with("{\"specs\": {\"type\": \"attributes\"}}");
    assertThatThrownBy(() -> selection.query("", schema)).hasMessageContaining(advice);
  }

  @Test
  void anAttributesNameMayHaveSpaces() {
    var selection = new QueryOptions();
    selection.filters.add(" specs.screen size = M");
    Schema schema = Schema.listings().with("{\"specs\": {\"type\": \"attributes\"}}");
    assertThat(selection.query("", schema).toString()).contains("\"specs.screen size\":[\"M\"]");
  }
}
