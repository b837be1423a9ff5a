package tessera.cluster.group;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ElectionQuorumTest {
  private static final Member P = listed("p");
  private static final Member S1 = listed("s1");
  private static final Member S2 = listed("s2");
  private static final Roster ROSTER =
      Roster.INITIAL.claimedBy(P).with(new Group(P, List.of(S1, S2)));

  @Test
  void anUnbrokenPrimaryOrBothUnbrokenStandbysSuffice() {
    for (ElectionQuorum quorum : List.of(quorum(P), quorum(S1, S2))) {
      assertThat(quorum.suffices()).isTrue();
      assertThat(quorum.restsOnRestarted()).isFalse();
    }
  }

  @Test
  void oneStandbySpeaksOnlyForItsOwnPair() {
    assertThat(quorum(S1).waitingFor()).containsExactly("p", "s2");
  }

  @Test
  void aRestartedNodeAloneIsNoEvidence() {
    assertThat(quorum(restarted(P)).waitingFor()).containsExactly("s1", "s2");
    assertThat(quorum(S1, restarted(S2)).waitingFor()).containsExactly("p");
  }

  @Test
  void aRestartedPairSufficesWithOneListedDisk() {
    ElectionQuorum quorum = quorum(wiped(P), restarted(S1), restarted(S2));
    assertThat(quorum.suffices()).isTrue();
    assertThat(quorum.restsOnRestarted()).isTrue();
  }

  @Test
  void aPairThatLostBothDisksNeverSuffices() {
    assertThat(quorum(wiped(P), wiped(S1), S2).waitingFor()).containsExactly("p", "s1");
  }

  @Test
  void nodesOutsideTheGroupAreNoEvidence() {
    assertThat(quorum(listed("r1"), listed("r2")).waitingFor()).containsExactly("p", "s1", "s2");
  }

  @Test
  void aNewClusterNeedsNone() {
    assertThat(new ElectionQuorum(Roster.INITIAL, List.of()).suffices()).isTrue();
  }

  private static ElectionQuorum quorum(Member... answered) {
    return new ElectionQuorum(ROSTER, List.of(answered));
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
