package tessera.cluster.group;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class FencedNodesTest {
  private static final Member P = member("p");
  private static final Member S1 = member("s1");
  private static final Member S2 = member("s2");
  private static final Roster WITHOUT_LEASE =
      Roster.INITIAL.claimedBy(P).with(new Group(P, List.of(S1, S2)));

  @Test
  void oneStandbyStopsOnlyAPrimaryThatHoldsALease() {
    assertThat(new FencedNodes(WITHOUT_LEASE, List.of(S1)).stopsPrimary())
        .as("a primary with no lease")
        .isFalse();
    assertThat(new FencedNodes(WITHOUT_LEASE.underLease(), List.of(S1)).stopsPrimary()).isTrue();
  }

  @Test
  void allItsStandbysStopAnyPrimary() {
    assertThat(new FencedNodes(WITHOUT_LEASE, List.of(S1, S2)).stopsPrimary()).isTrue();
  }

  private static Member member(String name) {
    return new Member(name, 1, 1, name + ":1", name + ":2", "");
  }
}
