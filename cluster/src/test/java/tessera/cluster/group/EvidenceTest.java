package tessera.cluster.group;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class EvidenceTest {
  private static final Member P = listed("p");
  private static final Member S1 = listed("s1");
  private static final Member S2 = listed("s2");
  private static final Roster ROSTER =
      Roster.INITIAL.claimedBy(P).with(new Group(P, List.of(S1, S2)));

  @Test
  void anUnbrokenPrimaryOrBothUnbrokenStandbysSuffice() {
    for (Evidence evidence : List.of(evidence(P), evidence(S1, S2))) {
      assertThat(evidence.suffices()).isTrue();
      assertThat(evidence.restsOnRestarted()).isFalse();
    }
  }

  @Test
  void oneStandbySpeaksOnlyForItsOwnPair() {
    assertThat(evidence(S1).waitingFor()).containsExactly("p", "s2");
  }

  @Test
  void aRestartedNodeAloneIsNoEvidence() {
    assertThat(evidence(restarted(P)).waitingFor()).containsExactly("s1", "s2");
    assertThat(evidence(S1, restarted(S2)).waitingFor()).containsExactly("p");
  }

  @Test
  void aRestartedPairSufficesWithOneListedDisk() {
    Evidence evidence = evidence(wiped(P), restarted(S1), restarted(S2));
    assertThat(evidence.suffices()).isTrue();
    assertThat(evidence.restsOnRestarted()).isTrue();
  }

  @Test
  void aPairThatLostBothDisksNeverSuffices() {
    assertThat(evidence(wiped(P), wiped(S1), S2).waitingFor()).containsExactly("p", "s1");
  }

  @Test
  void nodesOutsideTheGroupAreNoEvidence() {
    assertThat(evidence(listed("r1"), listed("r2")).waitingFor()).containsExactly("p", "s1", "s2");
  }

  @Test
  void aNewClusterNeedsNone() {
    assertThat(new Evidence(Roster.INITIAL, List.of()).suffices()).isTrue();
  }

  private static Evidence evidence(Member... answered) {
    return new Evidence(ROSTER, List.of(answered));
  }

  private static Member listed(String name) {
    return new Member(name, 1, 1, name + ":1", name + ":2", "");
  }

  private static Member restarted(Member node) {
    return new Member(node.name(), 2, node.diskId(), node.peer(), node.http(), node.zone());
  }

  private static Member wiped(Member node) {
    return new Member(node.name(), 2, 2, node.peer(), node.http(), node.zone());
  }
}
