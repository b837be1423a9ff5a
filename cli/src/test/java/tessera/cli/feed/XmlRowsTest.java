package tessera.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.index.schema.Schema;

/** Nothing of an XML feed is dropped or made up. */
class XmlRowsTest {
  private ImportRun run;

  @BeforeEach
  void prepare(@TempDir Path directory) {
    run = new ImportRun(directory);
    run.schema =
        Schema.parse(
            """
        {"rank": "sold", "fields": {"title": {"type": "text"}, "sold": {"type": "integer"}, "specs": {"type": "attributes"}}}
        """);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<!DOCTYPE rss\nSYSTEM 'rss.dtd'>",
        "<?xml version='1.0' standalone='no'?><!-- a --><!DOCTYPE rss PUBLIC \"-//a\"\n\"rss.dtd\">",
        "<!DOCTYPE rss SYSTEM 'rss.dtd' [\n<!ENTITY eacute 'e'>]>",
        "<!DOCTYPE rss [<!ENTITY % more SYSTEM 'more.ent'>\n%more;]>"
      })
  void anEntityInAnAttributeIsNotDropped(String prolog) throws IOException {
    String feed = prolog + "\n<rss><item id='caf&eacute;' title='Cup'/></rss>";
    assertThatThrownBy(() -> run.of("a.xml", feed)).hasMessageContainingAll("line 3", "eacute");
    run.of("a.xml", feed.replace("&eacute;", "&#233;&amp;"));
    assertThat(run.operations.getFirst().id()).isEqualTo("café&");
  }

  @Test
  void aDtdIsNotMissedBehindALongProlog() {
    String feed = "<!-- a -->".repeat(9000) + "<!DOCTYPE a SYSTEM 'a.dtd'><item id='caf&eacute;'/>";
    assertThatThrownBy(() -> run.of("a.xml", feed)).hasMessageContaining("DOCTYPE");
  }

  @Test
  void nilIsNoValue() throws IOException {
    run.of(
        "a.xml",
        """
        <item xmlns:i="http://www.w3.org/2001/XMLSchema-instance" i:type="Product">
          <id>a</id><specs i:nil="true"/><sold unit="box" i:nil="1"/><title i:nil="false"/>
        </item>
        """,
        "--patch");
    assertThat(run.operations)
        .singleElement()
        .hasToString("{\"patch\":{\"id\":\"a\",\"specs\":null,\"sold\":null}}");
  }

  @Test
  void anItemIsARowInAnyCase() throws IOException {
    run.of("a.xml", "<rss><item id='a'/><Item id='b'/></rss>");
    assertThat(run.operations).hasSize(2);
  }
}
