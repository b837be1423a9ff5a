package tessera.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.client.FakeCluster.Answer;

class OddValuesTest {
  private static final String LISTING = "{\"id\":\"a\",\"price\":1.50,\"ref\":[12e56789012345]}";

  @AutoClose FakeCluster cluster;
  @AutoClose Tessera tessera;

  @BeforeEach
  void start() throws IOException {
    cluster = new FakeCluster();
    cluster.script =
        request ->
            new Answer(200, "{\"snapshot\":1,\"token\":\"t\",\"listings\":[" + LISTING + "]}");
    tessera = cluster.client().connect();
  }

  @Test
  void aNumberThatJavaCannotHoldKeepsItsDigits() {
    assertThat(tessera.getAll(List.of("a"))).singleElement().hasToString(LISTING);
    assertThat(new Listing(LISTING, null).id()).isEqualTo("a");
  }

  @Test
  void anObjectThatShowsNothingIsNoRangeWithoutBounds() {
    final class Money {}

    assertThatIllegalArgumentException()
        .isThrownBy(() -> Filter.where("price", new Money()))
        .withMessageContaining("price");
  }

  @Test
  void aFieldsNameMayHoldAComma() {
    assertThat(tessera.get("a", Query.all().fields("w,h"))).isPresent();
    assertThat(cluster.last().json().at("/fields/0").asString()).isEqualTo("w,h");
  }

  @Test
  void halfACharacterNamesNoOtherListing() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> tessera.get("a\uD83D"))
        .withMessageContaining("surrogate");
  }

  @Test
  void halfACharacterInABodyIsSentAsItIs() {
    Request request = Request.search(Query.all().where("id", "😀a\uD83D").toString());
    assertThat(Reply.JSON.readTree(request.body()).toString()).contains("😀a\uD83D");
  }

  @Test
  void changesThatJacksonCannotSeeAreRefused() {
    assertThatIllegalArgumentException().isThrownBy(() -> Operation.patch("a", new Hidden()));
  }

  @Test
  void aRestoreIsOneLine() {
    var versions =
        Versions.parse("{\"deleted\":true,\"whole\":5,\"fields\":{\"n\":7},\"held\":{\"n\":0}}");
    assertThat(Operation.restore(Map.of("id", "a"), versions).toString().replace('"', '\''))
        .isEqualTo(
            "{'restore':{'n':0,'id':'a'},'versions':{'deleted':true,'whole':5,'fields':{'n':7}}}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1e3", "0.0000001", "-0", "-0.0", "17.50", "12e56789012345"})
  void whatAnExportGaveIsWrittenWithItsDigits(String number) {
    String values = "\"n\":%s,\"in\":[{\"n\":%s}]".formatted(number, number);
    String text = "{\"deleted\":true,\"fields\":{\"n\":1,\"in\":1},\"held\":{" + values + "}}";
    assertThat(Versions.parse(text)).hasToString(text);
    assertThat(Operation.restore(Map.of("id", "a"), Versions.parse(text)).toString())
        .contains(values);
    assertThat(Operation.put(new Listing("{\"id\":\"a\"," + values + "}", null)).toString())
        .contains(values);
  }

  private static final class Hidden {
    final int price = 5;

    @Override
    public String toString() {
      return "costs " + price;
    }
  }
}
