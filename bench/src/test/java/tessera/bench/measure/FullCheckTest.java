package tessera.bench.measure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.bench.engine.Engine.Answer;
import tessera.bench.engine.Query;
import tessera.bench.engine.Update;
import tessera.bench.measure.FullCheck.Verdict;
import tessera.index.schema.Schema;
import tessera.verify.oracle.Json;

class FullCheckTest {
  private static final Schema OF_THIS_RELEASE = Schema.listings();
  private static final Schema OF_0_3_0 = Schema.listings().changedBy("{\"analysis\":3}");
  private static final Verdict RIGHT = new Verdict(Optional.empty(), false);

  private static final String SEARCH =
      "{'q':'toybox','match':'most','typos':true,'sort':'relevance','facets':['brand'],'fields':[]}";

  /** The shorter title comes first, though it is the less popular. */
  private static final String AT_2 =
      "{'snapshot':2,'hits':[{'id':'b'},{'id':'a'}],'total':{'value':2,'exact':true},"
          + "'fallback':false,'facets':{'brand':[{'value':'Acme','count':2}]}}";

  private static final String AT_3 =
      "{'snapshot':3,'hits':[{'id':'a'}],'total':{'value':1,'exact':true},"
          + "'fallback':false,'facets':{'brand':[{'value':'Acme','count':1}]}}";

  @Test
  void eachAnswerIsJudgedAtItsOwnSnapshot() {
    assertThat(verdicts(OF_THIS_RELEASE, SEARCH, AT_3, AT_2)).containsExactly(RIGHT, RIGHT);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'id':'b'},{'id':'a'} | {'id':'a'},{'id':'b'} | hits
          {'id':'a'}            | {'id':'b'}            | hits
          'snapshot':2          | 'snapshot':3          | hits
          'value':2             | 'value':3             | total
          'exact':true          | 'exact':false         | total
          'count':2             | 'count':1             | facets
          'Acme'                | 'Bolt'                | facets
          'fallback':false      | 'fallback':true       | fallback
          """)
  void aPlantedFaultIsFoundInEitherRelease(String right, String wrong, String member) {
    for (Schema schema : List.of(OF_THIS_RELEASE, OF_0_3_0)) {
      Verdict verdict = verdicts(schema, SEARCH, AT_2.replace(right, wrong)).getFirst();
      assertThat(verdict.fault()).get().asString().contains(member + " should be");
      assertThat(verdict.differsByFixes()).isFalse();
    }
  }

  @Test
  void aSecondPageMustGoOnFromTheFirst() {
    String search = SEARCH.replace("'fields'", "'limit':1,'after':'cursor','fields'");
    String full = AT_2.replace("'fallback'", "'next':'cursor','fallback'");
    String goesOn = full.replace("{'id':'b'},", "");
    String repeats = full.replace(",{'id':'a'}", "");
    assertThat(verdicts(OF_THIS_RELEASE, search, goesOn, repeats))
        .map(verdict -> verdict.fault().isPresent())
        .containsExactly(false, true);
  }

  @Test
  void onlyAnEarlierReleaseMayMissASplitWord() {
    String lacksToyBox = AT_3.replace("'snapshot':3", "'snapshot':4");
    assertThat(verdicts(OF_0_3_0, SEARCH, lacksToyBox))
        .containsExactly(new Verdict(Optional.empty(), true));
    assertThat(verdicts(OF_THIS_RELEASE, SEARCH, lacksToyBox).getFirst().fault()).isPresent();
  }

  /** The batches are acknowledged out of order, and the oracle forgets after each. */
  private static List<Verdict> verdicts(Schema schema, String search, String... answers) {
    var check = new FullCheck(schema, 3, 1);
    check.saved(batch("{'delete':{'id':'b'}}"), 3);
    check.saved(batch("{'put':{'id':'b','title':'toybox','brand':'Acme','popularity':1}}"), 2);
    check.saved(batch("{'put':{'id':'c','title':'toy box'}}"), 4);
    check.saved(
        batch("{'put':{'id':'a','title':'large red oak toybox','brand':'Acme','popularity':9}}"),
        1);
    Stream.of(answers)
        .map(answer -> new Answer(true, () -> Json.parse(json(answer).getBytes(UTF_8))))
        .forEach(answer -> check.keep(new Query("page", json(search)), answer));
    return check.verdicts(_ -> {});
  }

  private static Batch batch(String line) {
    return Batch.of(List.of(new Update(json(line))), line);
  }

  private static String json(String singlyQuoted) {
    return singlyQuoted.replace('\'', '"');
  }
}
