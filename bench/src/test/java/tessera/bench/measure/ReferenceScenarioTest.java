package tessera.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tessera.bench.engine.Update;
import tessera.verify.oracle.Json;

class ReferenceScenarioTest {
  private static final int LISTINGS = 2_000;

  /** The sampled check is exact only while this holds. */
  @ParameterizedTest
  @EnumSource(names = "MARKET", mode = EnumSource.Mode.EXCLUDE)
  void aCategorysOwnWordsAreInNoOtherCategory(Mix mix) {
    int ownWords = 0;
    for (Update update : updates(mix, 5_000)) {
      assertThat(Json.parse(update.line()).path(update.verb()))
          .isEqualTo(Json.parse(update.object()));
      String text =
          update.text("title") + " " + update.text("brand") + " " + update.text("description");
      for (String word : text.split(" ", -1)) {
        if (!Aisles.categoryOf(word).isEmpty()) {
          assertThat(Aisles.categoryOf(word)).as(word).isEqualTo(update.text("category"));
          ownWords++;
        }
      }
    }
    assertThat(ownWords).isGreaterThan(500);
  }

  @Test
  void churnDeletesListingsThatAreThereAndKeepsTheSize() {
    var scenario = new ReferenceScenario(Mix.CHURN, 1, LISTINGS);
    Set<String> live = new HashSet<>();
    LongStream.range(0, LISTINGS).forEach(n -> live.add(scenario.load(n).id()));
    int deleted = 0;
    for (Update update : updates(Mix.CHURN, 10_000)) {
      if (update.verb().equals("put")) {
        live.add(update.id());
      } else if (update.verb().equals("delete") && live.remove(update.id())) {
        deleted++;
      }
    }
    assertThat(deleted).isBetween(4_400, 4_600);
    assertThat(live).hasSizeBetween(LISTINGS, LISTINGS + 300);
  }

  @Test
  void longDescriptionsAreAKilobyteWithATail() {
    var scenario = new ReferenceScenario(Mix.LONG, 1, LISTINGS);
    int[] bytes =
        LongStream.range(0, 20_000)
            .mapToInt(n -> scenario.load(n).text("description").length())
            .sorted()
            .toArray();
    assertThat(bytes[bytes.length / 2]).isBetween(900, 1_100);
    assertThat(bytes[bytes.length - 1]).isBetween(15_000, 20_000);
  }

  private static List<Update> updates(Mix mix, int count) {
    return LongStream.range(0, count)
        .mapToObj(new ReferenceScenario(mix, 1, LISTINGS)::update)
        .toList();
  }
}
