package tessera.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.bench.traffic.Driver.anyOf;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import tessera.bench.traffic.Driver;
import tessera.verify.history.Answer;
import tessera.verify.history.SentBatch;
import tessera.verify.oracle.Json;
import tessera.verify.random.RandomBatches;
import tessera.verify.random.RandomLeniency;
import tessera.verify.random.RandomRankings;
import tessera.verify.random.RandomRequests;
import tools.jackson.databind.node.ObjectNode;

/** Every feature and edge of the contract, through HTTP, forwarding and replication. */
class RandomRequestsIT extends InBothLayouts {
  private static final int IDS = 300;
  private static final int ROUNDS = 150;
  private static final int ROUNDS_PER_THESAURUS = 20;
  private static final int ROUNDS_WITH_RANKINGS = 50;
  private static final int ROUNDS_PER_RANKING = 10;

  private final RandomBatches batches = new RandomBatches(1, IDS);
  private final RandomBatches dependent =
      new RandomBatches(4, IDS).withDependentLines(0.7, true, _ -> true);
  private final RandomRequests requests = new RandomRequests(2, IDS);
  private final RandomLeniency leniency = new RandomLeniency(new SplittableRandom(3));
  private final RandomRankings rankings = new RandomRankings(new SplittableRandom(5), IDS);

  @Override
  int replicas() {
    return partitions == 1 ? 2 : 1;
  }

  @Test
  void everyNodeGivesTheOraclesAnswers() throws Exception {

    Driver driver = bed.driver;
    List<String> nodes = driver.nodes();
    for (int round = 0; round < ROUNDS; round++) {
      if (round % ROUNDS_PER_THESAURUS == ROUNDS_PER_THESAURUS - 1) {
        driver.setSynonyms(leniency.synonyms());
      }
      boolean hasOwnRanking = round >= ROUNDS - ROUNDS_WITH_RANKINGS;
      if (hasOwnRanking && round % ROUNDS_PER_RANKING == 0) {
        driver.setRanking(rankings.stored());
      }
      // It may be refused for what the listings hold, and the checker judges that too.
      driver.write(anyOf(nodes), SentBatch.of("dependent-" + round, dependent.batch(3)));
      String token = write(driver, "key-" + round).token();
      ObjectNode terms = Json.object().put("token", token).put("wait_ms", 5000);
      assertThat(driver.get(anyOf(nodes), requests.id(), terms).isServed()).isTrue();
      assertThat(driver.gets(anyOf(nodes), requests.gets().setAll(terms)).isOk()).isTrue();
      ObjectNode export = requests.export().setAll(terms);
      assertThat(driver.export(anyOf(nodes), export, Driver.Pace.FLAT_OUT).isDone()).isTrue();
      for (int i = 0; i < 5; i++) {
        turnPages(driver, requests.pageOfSomeFields().setAll(terms), i == 0);
      }
      for (int i = 0; hasOwnRanking && i < 3; i++) {
        turnPages(driver, rankings.vary(requests.page()).setAll(terms), i == 0);
      }
    }
    bed.assertPromisesKept();
  }

  /** Commits one batch, among tries that must change nothing. */
  private Answer write(Driver driver, String key) throws InterruptedException {
    SentBatch batch = SentBatch.of(key, batches.batch(20));
    byte[] invalid = batches.invalidBatch();
    driver.write(anyOf(driver.nodes()), SentBatch.invalid("invalid-" + key, invalid));
    driver.commit(batch);
    driver.write(anyOf(driver.nodes()), SentBatch.invalid(key, invalid));
    driver.write(anyOf(driver.nodes()), SentBatch.of(key, batches.batch(20)));
    return driver.commit(batch);
  }

  private void turnPages(Driver driver, ObjectNode request, boolean inTheNewest)
      throws InterruptedException {
    for (int page = 0; page < 3; page++) {
      Answer answer = driver.search(anyOf(driver.nodes()), request);
      assertThat(answer.isOk()).as("%s got %s", request, answer).isTrue();
      if (answer.next() == null) {
        return;
      }
      request.put("after", answer.next()).put("newest", inTheNewest);
      if (page == 0) {
        driver.commit(SentBatch.of("between-" + driver.nowNanos(), batches.batch(5)));
      }
    }
  }
}
