package tessera.client;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NodeSelectorTest {
  private static final List<String> ADDRESSES = List.of("a:1", "b:1", "c:1", "d:1");
  private static final int TEXTS = 400;

  private final NodeSelector selector = new NodeSelector(ADDRESSES);

  @Test
  void everyClientSendsATextToTheSameNodeAndEachNodeHasItsShare() {
    List<String> chosen = choicesOf(selector);

    assertThat(choicesOf(new NodeSelector(ADDRESSES))).isEqualTo(chosen);
    assertThat(ADDRESSES)
        .allSatisfy(node -> assertThat(Collections.frequency(chosen, node)).isBetween(70, 130));
  }

  @Test
  void onlyTheTextsOfALostNodeOrOfThePrimaryMove() {
    List<String> before = choicesOf(selector);
    node("a:1").suspect = true;
    node("b:1").primary = true;
    List<String> after = choicesOf(selector);

    assertThat(Set.copyOf(after)).containsOnly("c:1", "d:1");
    assertThat(IntStream.range(0, TEXTS).filter(i -> !after.get(i).equals(before.get(i))))
        .allMatch(i -> Set.of("a:1", "b:1").contains(before.get(i)));
  }

  @Test
  void aHotTextSpreads() {
    for (int i = 0; i < TEXTS; i++) {
      selector.forText("sofa", Set.of()).orElseThrow().requests.incrementAndGet();
    }

    assertThat(selector.all().stream().map(node -> node.requests.get()).collect(toSet()))
        .allMatch(open -> open > 25 && open < 250);
  }

  private NodeState node(String address) {
    return selector.all().stream().filter(node -> node.address.equals(address)).findAny().get();
  }

  private static List<String> choicesOf(NodeSelector nodes) {
    return IntStream.range(0, TEXTS)
        .mapToObj(i -> nodes.forText("text " + i, Set.of()).orElseThrow().address)
        .toList();
  }
}
