package tessera.bench.traffic;

import java.util.List;
import tessera.bench.workload.Workload;
import tessera.verify.oracle.Json;
import tools.jackson.databind.node.ArrayNode;

/** Replaces the synonyms with rules over words that the searches use, one change at a time. */
final class SynonymChanges {
  private static final int RULES = 20;

  private final Driver driver;
  private final Plan plan;
  private final Workload workload;

  SynonymChanges(Driver driver, Plan plan, Workload workload) {
    this.driver = driver;
    this.plan = plan;
    this.workload = workload;
  }

  void send(long number) throws InterruptedException {
    driver.setSynonyms(rules(number));
  }

  private ArrayNode rules(long number) {
    ArrayNode rules = Json.object().arrayNode();
    for (int i = 0; i < RULES; i++) {
      String listing = workload.listing((number * RULES + i) % plan.listings());
      List<String> words = List.of(Json.parse(listing).path("title").stringValue().split(" ", -1));
      String phrase = words.get(1) + " " + words.get(2);
      if (i % 2 == 0) {
        rules.addObject().putArray("words").add(words.getFirst()).add(phrase);
      } else {
        rules.addObject().put("from", words.getFirst()).put("to", phrase);
      }
    }
    return rules;
  }
}
