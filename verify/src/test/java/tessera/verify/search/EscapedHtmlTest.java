package tessera.verify.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.index.schema.Schema;
import tessera.verify.oracle.Json;

/** Text without tags that is HTML once its entities are read. */
class EscapedHtmlTest extends ShopFixture {
  private static final String SHIRT =
      "&lt;table style=&quot;color: red&quot;&gt;&lt;td&gt;Caf&amp;eacute; shirt&lt;/td&gt;";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          &lt;table&gt;&lt;td&gt;Shirt&lt;/td&gt;&lt;/table&gt; | shirt | table
          &#60;p class=&#34;red&#34;&#62;Blue&#x3C;/p&#x3E;     | blue  | red
          &amp;lt;div&amp;gt;Mug&amp;lt;/div&amp;gt;            | mug   | div
          &lt;p&gt;Caf&amp;eacute;&amp;nbsp;stool&lt;/p&gt;     | café  | nbsp
          H&amp;amp;M                                           | h&m   | amp
          Shirt &lt;XL&gt;                                      | xl    | lt
          <p>The &lt;div&gt; element</p>                        | div   | p
          Shirt &lt;XL&gt; Tom &amp;amp; Jerry                  | xl    | amp
          Waist &lt;M, cotton&amp;nbsp;blend                    | blend | nbsp
          Pen &amp;lt;Blue&amp;gt;&amp;amp;reg;                 | blue  | reg
          """)
  void isFoundByWhatItShows(String text, String shown, String hidden) {
    put("a", "'description':'%s'".formatted(text));
    assertThat(ids("'q':'%s'".formatted(shown))).containsExactly("a");
    assertThat(ids("'q':'%s'".formatted(hidden))).isEmpty();
  }

  @Test
  void onlyWhatItShowsIsHighlighted() {
    put("a", "'description':'&lt;table&gt;&lt;td&gt;Caf&amp;eacute; table&lt;/td&gt;'");
    assertThat(answer("'q':'cafe table','highlight':['description']").path("highlights").toString())
        .contains(
            "&amp;lt;table&amp;gt;&amp;lt;td&amp;gt;<mark>Caf&amp;amp;eacute;</mark>"
                + " <mark>table</mark>&amp;lt;/td");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void aWriteGoesByWhatItShowsUnderEveryAnalysis(int version, @TempDir Path directory) {
    Schema schema = Schema.listings().changedBy("{\"analysis\":" + version + "}");
    catalogue.close();
    catalogue = new Catalogue(directory, schema, schema, Long.MAX_VALUE);
    for (String operator : List.of("words", "phrase")) {
      String has = "'description':{'" + operator + "':'%s'}";
      assertDeleting(has.formatted("table"), "escaped", "tagged");
      assertDeleting(has.formatted("red"), "escaped", "plain", "tagged");
      assertDeleting(has.formatted("&lt;/td&gt;"), "escaped", "plain", "tagged");
      assertDeleting(has.formatted("shirt"), "plain");
      assertDeleting("'$not':{" + has.formatted("café") + "}", "escaped", "tagged");
      assertDeleting("'$not':{" + has.formatted("oak") + "}", "plain");
    }
    putAll();
    assertThat(ids("'q':'-table','preset':'shopper'")).containsExactly("escaped", "tagged");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void aWriteSparesWhatMayBeReadEitherWay(int version, @TempDir Path directory) {
    Schema schema = Schema.listings().changedBy("{\"analysis\":" + version + "}");
    catalogue.close();
    catalogue = new Catalogue(directory, schema, schema, Long.MAX_VALUE);
    for (String operator : List.of("words", "phrase")) {
      for (List<String> doubt :
          List.of(
              List.of("table", "Shirt &lt;table&gt;"),
              List.of("table", "Shirt &amp;lt;TABLE width=5&amp;gt;"),
              List.of("xl", "Shirt <XL> Tom &amp; Jerry"),
              List.of("xl", "&lt;p&gt;Shirt &lt;XL&gt;&lt;/p&gt;"),
              List.of("2.50", "SPH-2.50"),
              List.of("-2.50", "Lens -02.50"))) {
        String has = "'description':{'%s':'%s'}".formatted(operator, doubt.getFirst());
        for (String filter : List.of(has, "'$not':{" + has + "}")) {
          put("a", "'description':'%s'".formatted(doubt.getLast()));
          catalogue.apply(Stream.of(Json.object().set("delete_where", json(filter))));
          assertThat(ids("")).as("%s of %s", filter, doubt).containsExactly("a");
        }
      }
    }
  }

  private void assertDeleting(String filter, String... left) {
    putAll();
    catalogue.apply(Stream.of(Json.object().set("delete_where", json(filter))));
    assertThat(ids("")).as(filter).containsExactlyInAnyOrder(left);
  }

  private void putAll() {
    put("escaped", "'description':'%s'".formatted(SHIRT));
    put("tagged", "'description':'<table><td>Caf&eacute; shirt</td></table>'");
    put("plain", "'description':'Oak table'");
  }
}
