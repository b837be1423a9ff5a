package tessera.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.index.Refusal;
import tessera.store.config.Limits;
import tools.jackson.databind.JsonNode;

class ConfigTest extends ServerFixture {
  @Test
  void aLowerLagLimitIsShownAsPending() throws IOException {
    assertThat(ok(client.config()).get("pending_limits").isNull()).isTrue();
    ok(call("PATCH /v1/config/limits", "{\"max_lag_ms\":2000}"));
    JsonNode config = ok(client.config());
    assertThat(config.at("/limits/max_lag_ms").asLong()).isEqualTo(5000);
    assertThat(config.get("pending_limits")).isEqualTo(json("{\"max_lag_ms\":2000}"));
  }

  @Test
  void theLimitsThatAreNamedChangeAndTheOthersStay() throws IOException {
    ok(call("PATCH /v1/config/limits", "{\"max_lag_ms\":7000,\"max_pinned_bytes\":1073741824}"));
    assertThat(ok(client.config()).get("limits"))
        .isEqualTo(
            json(
                """
        {"max_lag_ms":7000,"pin_lease_ms":15000,"max_pin_age_ms":300000,
         "max_pinned_bytes":1073741824,"keep_deletes_ms":86400000,"keep_changes_bytes":536870912,
         "version_floor":0,"version_unit":"none"}
        """));

    ok(call("PATCH /v1/config/limits", "{\"max_pinned_bytes\":0}"));
    assertThat(service.config.limits().maxPinnedBytes()).isZero();
  }

  /** The field and its vectors may be in the writes that it lacks. */
  @Test
  void aNodeThatIsBehindTrainsNoCodebookAndRefusesNoneForGood() throws IOException {
    var ofNewest = service.onRead;
    service.onRead =
        terms ->
            terms.fresh()
                ? CompletableFuture.failedFuture(Refusal.Code.TOO_STALE.because("it is behind"))
                : ofNewest.apply(terms);
    assertProblem(
        call("POST /v1/config/codebooks", "{\"field\":\"look\"}"), 503, "too_stale", "behind");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      {}                                 | max_lag_ms
      {"version_floor":-1}               | version_floor
      {"version_unit":"days"}            | none, s, ms, us or ns
      {"max_lag_ms":5}                   | at least 500
      {"pin_lease_ms":"15s"}             | pin_lease_ms
      {"max_pinned_bytes":20}            | 1 MiB
      {"max_lag_ms":900,"max_lagg":1000} | max_lagg
      """)
  void aBadLimitChangesNothing(String body, String cause) throws IOException {
    assertInvalid(call("PATCH /v1/config/limits", body), cause);
    assertThat(service.config.limits()).isEqualTo(Limits.DEFAULT);
  }
}
