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
import tessera.index.schema.Schema;
import tessera.verify.oracle.Json;

class FullCheckTest {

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
    assertThat(faults(SEARCH, AT_3, AT_2)).containsExactly(Optional.empty(), Optional.empty());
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
  void aPlantedFaultIsFound(String right, String wrong, String member) {
    assertThat(faults(SEARCH, AT_2.replace(right, wrong)).getFirst())
        .get()
        .asString()
        .contains(member + " should be");
  }

  @Test
  void aSecondPageMustGoOnFromTheFirst() {
    String search = SEARCH.replace("'fields'", "'limit':1,'after':'cursor','fields'");
    String full = AT_2.replace("'fallback'", "'next':'cursor','fallback'");
    String goesOn = full.replace("{'id':'b'},", "");
    String repeats = full.replace(",{'id':'a'}", "");
    assertThat(faults(search, goesOn, repeats))
        .map(Optional::isPresent)
        .containsExactly(false, true);
  }

  @Test
  void aMissedSplitWordIsFound() {
    String lacksToyBox = AT_3.replace("'snapshot':3", "'snapshot':4");
    assertThat(faults(SEARCH, lacksToyBox).getFirst()).isPresent();
  }

  /** The batches are acknowledged out of order, and the oracle forgets after each. */
  private static List<Optional<String>> faults(String search, String... answers) {
    var check = new FullCheck(Schema.listings(), Json.parse("[]"), 3, 1);
    check.saved(batch("{'delete':{'id':'b'}}"), 3);
    check.saved(batch("{'put':{'id':'b','title':'toybox','brand':'Acme','popularity':1}}"), 2);
    check.saved(batch("{'put':{'id':'c','title':'toy box'}}"), 4);
    check.saved(
        batch("{'put':{'id':'a','title':'large red oak toybox','brand':'Acme','popularity':9}}"),
        1);
    Stream.of(answers)
        .map(answer -> new Answer(true, () -> Json.parse(json(answer).getBytes(UTF_8))))
        .forEach(answer -> check.keep(new Query("page", json(search)), answer));
    return check.faults(Optional.empty(), _ -> {});
  }

  private static Batch batch(String line) {
    return Batch.of(List.of(new Update(json(line))), line);
  }

  private static String json(String singlyQuoted) {
    return singlyQuoted.replace('\'', '"');
  }
}
