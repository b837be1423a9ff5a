package tessera.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import tessera.index.Refusal;
import tessera.index.schema.Schema;

class ConfigChangeTest {
  @Test
  void aReindexReachesAnAnalysisOnlyOnceEveryNodeReadsIt() {
    String second = Schema.listings().changedBy("{\"analysis\": 2}").toJson();
    Config risen = new Config(second, Limits.DEFAULT);
    Config mixed = risen.withFormats(new Formats(2, 2, 5, 2));
    var toNewest = new ConfigChange.Reindex("{}");

    assertThatThrownBy(() -> toNewest.applyTo(mixed, 1))
        .isInstanceOf(Refusal.class)
        .hasMessageContaining("analysis 3 needs every node to run this release");
    assertThat(new ConfigChange.Reindex("{\"analysis\": 2}").applyTo(mixed, 1)).isEqualTo(mixed);
    assertThat(toNewest.applyTo(risen, 1).nextSchema()).isEqualTo(Schema.listings().toJson());
  }
}
