package tessera.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import tessera.bench.engine.Query;
import tessera.bench.workload.BazaarTest;
import tessera.bench.workload.Corpus;
import tessera.bench.workload.PublicText;
import tessera.bench.workload.Variant;

class QuerySourceTest {
  @ParameterizedTest
  @CsvSource({"SHOP, 4598", "BAZAAR, 12608"})
  void theShareOfRepeatsIsFrozen(Mix mix, int repeats) throws IOException {
    List<Query> queries = queries(scenario(mix), 0, 1, 20_000);
    assertThat(20_000 - queries.stream().map(QuerySource::subject).distinct().count())
        .isEqualTo(repeats);
  }

  @ParameterizedTest
  @EnumSource(names = {"SHOP", "BAZAAR"})
  void uniqueQueriesRepeatInNoSliceAndKeepTheirClasses(Mix mix) throws IOException {
    Scenario unique = scenario(mix, Variant.UNIQUE);
    List<Query> first = queries(unique, 0, 2, 2_000);
    List<Query> second = queries(unique, 1, 2, 2_000);
    assertThat(Stream.concat(first.stream(), second.stream()).map(QuerySource::subject))
        .doesNotHaveDuplicates();
    assertThat(first.stream().map(Query::kind).toList())
        .isEqualTo(queries(scenario(mix), 0, 2, 2_000).stream().map(Query::kind).toList());
  }

  private static List<Query> queries(Scenario scenario, int slice, int slices, int count) {
    var feed = new Feed(scenario, slice, slices);
    return IntStream.range(0, count).mapToObj(_ -> feed.nextQuery("")).toList();
  }

  private static Scenario scenario(Mix mix, Variant... variants) throws IOException {
    var text = Optional.of(PublicText.read(BazaarTest.DATA));
    return new Catalogue(mix, Set.of(variants), 4_000_000, Corpus.NONE, text).scenario(1);
  }
}
