package tessera.cluster.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.cluster.group.Group;
import tessera.cluster.group.Member;
import tessera.cluster.group.Roster;

class RelayTreeTest {
  @ParameterizedTest
  @CsvSource({"3, 1", "5, 1", "13, 2", "100, 4", "1000, 5"})
  void firstChoicesFormAShallowTreeWithTheStandbysOnTop(int size, int depth) {
    List<Member> nodes =
        IntStream.range(0, size)
            .mapToObj(n -> new Member("n" + (1000 + n), n, n, "", "", ""))
            .toList();
    Member primary = nodes.get(size / 2);
    List<Member> standbys = List.of(nodes.getFirst(), nodes.getLast());
    Roster roster = Roster.INITIAL.claimedBy(primary).with(new Group(primary, standbys));

    Map<Member, Member> parents = new HashMap<>();
    nodes.stream()
        .filter(node -> !node.equals(primary))
        .forEach(
            node ->
                parents.put(
                    node,
                    new RelayTree(node.name(), roster, nodes, List.of())
                        .parents(Duration.ZERO)
                        .getFirst()));

    assertThat(standbys).allMatch(standby -> parents.get(standby).equals(primary));
    assertThat(
            parents.values().stream()
                .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()))
                .values())
        .allMatch(children -> children <= RelayTree.DEGREE);
    assertThat(
            parents.keySet().stream()
                .mapToLong(
                    node ->
                        Stream.iterate(node, parents::containsKey, parents::get)
                            .limit(size)
                            .count())
                .max())
        .hasValue(depth);
  }
}
