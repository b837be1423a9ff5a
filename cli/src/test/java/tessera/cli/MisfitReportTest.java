package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tessera.index.schema.Schema;

class MisfitReportTest {
  private final Schema schema = Schema.listings().with("{\"weight\":{\"type\":\"number\"}}");

  @Test
  void aValueThatIsIndexedFitsThoughNoWriteCouldGiveIt() {
    assertThat(MisfitReport.faultOf("{\"id\":\"a\",\"weight\":1e-99999999999}", "weight", schema))
        .isEmpty();
    assertThat(MisfitReport.faultOf("{\"id\":\"a\"}", "weight", schema)).isEmpty();
  }

  @Test
  void anyOtherIsToldWithItsReason() {
    assertThat(MisfitReport.faultOf("{\"id\":\"a\",\"weight\":1e99999999999}", "weight", schema))
        .hasValueSatisfying(why -> assertThat(why).contains("weight", "out of range"));
    assertThat(MisfitReport.faultOf("{\"weight\":\"heavy\",\"id\":\"a\"}", "weight", schema))
        .hasValueSatisfying(why -> assertThat(why).contains("weight"));
  }
}
