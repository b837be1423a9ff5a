package tessera.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.sim.cluster.Machine;
import tessera.store.id.Token;

/** Whenever a follower is stopped, all its groups have one whole state of the source. */
@ParameterizedClass(name = "partitions: {0}")
@ValueSource(ints = {1, 2})
class FollowerCopyTest extends FollowerScenario {
  @Test
  void aFollowerThatCommitsSlowlyStillCatchesUp() {
    startBoth();
    follower.machines().forEach(node -> node.delaySyncs(ofMillis(60)));

    for (int write = 0; write < 300; write++) {
      timeToSave(p, "id" + write);
    }
    cluster.runFor(ofSeconds(4));

    assertThat(seqOf(follower.primary())).as("the follower's seq").isEqualTo(seqOf(p));
  }

  @Test
  void aNewClusterOnAFollowersNodesTakesWritesAndHonoursTheOldTokens() {
    startBoth();
    Token token = saveBatch();
    assertLevel();
    cluster.machines().forEach(Machine::kill);
    follower.leaveFaultModel();
    follower.machines().forEach(Machine::kill);
    follower.coordinator().loseAll();
    List<Machine> left =
        follower.groups().stream().flatMap(group -> group.machines().stream().skip(1)).toList();
    boot(left.toArray(Machine[]::new));
    cluster = follower;
    cluster.runFor(A_WHILE);

    Set<String> names = left.stream().map(Machine::name).collect(Collectors.toSet());
    cluster.await(left.getFirst().call(node -> node.foundCluster(names, Set.of())));

    timeToSave(left.getFirst(), W);
    assertThat(saveBatch().clusterId()).isNotEqualTo(token.clusterId());
    assertThat(refusalOf(cluster.primary(), after(token))).isEmpty();
  }
}
