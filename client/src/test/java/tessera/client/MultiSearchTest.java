package tessera.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import org.junit.jupiter.api.Test;

class MultiSearchTest {
  @Test
  void theTermsOfAnyQueryHoldForAll() {
    Query joined = MultiSearch.joined(List.of(Query.of("a"), Query.of("b").fresh()));
    assertThat(joined).hasToString("{\"fresh\":true,\"searches\":[{\"q\":\"a\"},{\"q\":\"b\"}]}");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> MultiSearch.joined(List.of(Query.all().at(1), Query.all().at(2))));
  }

  @Test
  void oneQuerysCursorDoesNotCancelAnothersFreshness() {
    Query next = Query.of("a").fresh().after("c");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> MultiSearch.joined(List.of(next, Query.of("b").fresh())));
    assertThat(MultiSearch.joined(List.of(next, Query.of("b"))).hasOwnTerms()).isTrue();
    assertThat(MultiSearch.joined(List.of(next.newest(), Query.of("b").fresh())).hasOwnTerms())
        .isFalse();
  }

  @Test
  void aCursorAmongThemTakesThePlaceOfTheSessionsToken() {
    Query next = Query.all().after("c");
    assertThat(MultiSearch.joined(List.of(Query.all(), next)).hasOwnTerms()).isTrue();
    assertThat(MultiSearch.joined(List.of(Query.all(), next.newest())).hasOwnTerms()).isFalse();
  }
}
