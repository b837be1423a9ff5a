package tessera.verify.check;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.verify.check.Script.acked;
import static tessera.verify.check.Script.answer;
import static tessera.verify.check.Script.batch;
import static tessera.verify.check.Script.served;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.verify.history.Answer;
import tessera.verify.history.History;

/** Only this release finds c for "foxlamp". Both find all three for "red". */
class MixedReleasesTest {
  private static final Answer REFUSED =
      answer(400, "{'code':'invalid_request','detail':'after: is the cursor of another release'}");

  private final Script script = new Script();

  @BeforeEach
  void load() {
    String lines =
        """
        {'put':{'id':'a','title':'red foxlamp','popularity':3}}
        {'put':{'id':'b','title':'red foxlamp','popularity':2}}
        {'put':{'id':'c','title':'red fox lamp','popularity':1}}\
        """;
    script.write(batch("1", lines), acked(1, "[]"));
    script.history.add(new History.ReleaseChange("old", 0, true));
    script.history.add(new History.ReleaseChange("new", 0, true));
    script.history.add(new History.ReleaseChange("new", 1, false));
  }

  @ParameterizedTest
  @CsvSource({"old,true", "new,false"})
  void onlyThePreviousReleaseMayMatchWordsOtherwise(String node, boolean allowed) {
    browse("foxlamp", node, node, pageOf(2));
    assertThat(script.broken()).isSubsetOf(Promise.ONE_PREFIX).hasSize(allowed ? 0 : 1);
  }

  @Test
  void itsSearchesWithoutWordsAreCompared() {
    browse("", "old", "old", pageOf(2));
    assertThat(script.broken()).containsExactly(Promise.ONE_PREFIX);
  }

  @ParameterizedTest
  @CsvSource({"old,new,true", "new,old,true", "new,new,false"})
  void aCursorIsRefusedOnlyWhereAnotherReleaseMayRun(String first, String second, boolean allowed) {
    browse("red", first, second, REFUSED);
    assertThat(script.broken()).isSubsetOf(Promise.WELL_FORMED).hasSize(allowed ? 0 : 1);
  }

  private static Answer pageOf(int total) {
    return served(
        1, "'hits':[{'id':'b'}],'total':{'value':%d,'exact':true},'next':'c2'".formatted(total));
  }

  private void browse(String q, String first, String second, Answer secondPage) {
    String request = "{'q':'%s','limit':1,'fields':['id']".formatted(q);
    script.node = first;
    script.search(request + "}", served(1, "'next':'c1'").withoutContent());
    script.node = second;
    script.search(request + ",'after':'c1'}", secondPage);
  }
}
