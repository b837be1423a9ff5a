package tessera.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRefBuilder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.index.Json;
import tessera.index.listing.FieldVersions;
import tessera.index.listing.Operation;
import tessera.index.listing.Projection;
import tessera.index.schema.Schema;
import tessera.index.search.Searcher;
import tessera.store.config.Formats;
import tessera.store.read.Snapshot;
import tessera.store.write.Batch;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Refused;
import tessera.store.write.WriteOutcome.Saved;
import tools.jackson.databind.JsonNode;

/** In a write, as in a filter, {@code specs.colour} is the attribute. */
class AttributeWritesTest {
  private static final Schema SCHEMA =
      Schema.listings().with("{\"specs\": {\"type\": \"attributes\"}}");
  private static final String SHIRT = "{'put':{'id':'a','specs':{'colour':'blue','size':'L'}}}";

  @TempDir Path directory;
  private Rig rig;

  @BeforeEach
  void lead() {
    rig = new Rig(directory.resolve("primary"));
    rig.schema = SCHEMA;
    rig.lead();
  }

  @AfterEach
  void close() {
    rig.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'patch':{'id':'a','specs.colour':'red'}}                       | {'colour':'red','size':'L'}
          {'patch':{'id':'a','specs.a.b':['x','y'],'specs.size':null}}    | {'colour':'blue','a.b':['x','y']}
          {'patch':{'id':'a','specs.27\\"':'é','specs.size':null}}        | {'colour':'blue','27\\"':'é'}
          {'patch':{'id':'a','specs.colour':null,'specs.size':null}}      |
          {'patch':{'id':'a','specs':{'fit':'slim'},'specs.size':'S'}}    | {'fit':'slim','size':'S'}
          {'patch':{'id':'a','specs':null,'specs.size':'S'}}              | {'size':'S'}
          {'patch_where':{'specs.size':'L'},'set':{'specs.size':'S'}}     | {'colour':'blue','size':'S'}
          {'put':{'id':'a','specs.size':'S','specs.fit':null}}            | {'size':'S'}
          {'put':{'id':'a','specs.size':'S','specs':{'fit':'slim'}}}      | {'fit':'slim','size':'S'}
          {'patch':{'id':'a','specs.size':'S'},'if':{'$stored':{'specs.size':'L','specs.fit':null}}} | {'colour':'blue','size':'S'}
          """)
  void aWriteChangesJustTheAttributesThatItNames(String line, String specs) {
    save(SHIRT);
    save(line);

    assertThat(get("a"))
        .isEqualTo(tree("{'id':'a','specs':" + specs + "}").asObject().removeNulls());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'patch':{'id':'a','specs.size':5}}                             | "specs.size"
          {'put':{'id':'a','specs.size':{'eu':'40'}}}                     | "specs.size"
          {'put':{'id':'a','specs':{'size':'L'},'specs.size':'S'}}        | "specs.size"
          {'patch':{'id':'a','specs':{'size':'L'},'specs.size':'S'}}      | "specs.size"
          {'patch':{'id':'a'},'add':{'specs.size':1}}                     | "specs.size"
          {'delete':{'id':'a'},'if':{'$stored':{'specs.size':null}}}      | does not hold
          """)
  void oneThatCannotIsRefused(String line, String detail) {
    save(SHIRT);

    assertThat(((Refused) write(line)).detail()).contains(detail);
  }

  @Test
  void aFilterLaterInTheBatchSeesTheAttribute() {
    save(SHIRT);

    Saved saved =
        save("{'patch':{'id':'a','specs.colour':'red'}}\n{'delete_where':{'specs.colour':'red'}}");

    assertThat(saved.matched()).containsExactly(1);
  }

  @Test
  void theLimitOfValuesHoldsForTheWholeField() {
    String all = IntStream.range(0, 1000).mapToObj(n -> "'" + n + "'").collect(joining(","));
    save("{'put':{'id':'a','specs.codes':[" + all + "]}}");

    assertThat(((Refused) write("{'patch':{'id':'a','specs.size':'S'}}")).detail())
        .contains("line 1", "up to 1000");
  }

  @Test
  void aValueThatDoesNotFitIsNotErased() {
    save("{'put':{'id':'a','specs':'cotton'},'misfits':['specs']}");

    assertThat(((Refused) write("{'patch':{'id':'a','specs.size':'S'}}")).detail())
        .contains("set it first");
  }

  @Test
  void everyOrderOfVersionsEndsTheSame() {
    List<String> updates =
        new ArrayList<>(
            List.of(
                "{'put':{'id':'a','specs':{'colour':'1','old':'1'}},'version':1}",
                "{'patch':{'id':'a','specs.gone':'2','specs.colour':'2'},'version':2}",
                "{'put':{'id':'a','stock':3,'specs':{'fit':'3','old':'3'}},'version':3}",
                "{'patch':{'id':'a','specs.older':'4','specs.size':'4'},'version':4}",
                "{'patch':{'id':'a','specs':{'size':'5','fit':'5','cut':'5'}},'version':5}",
                "{'patch':{'id':'a','specs.colour':'6','specs.fit':'6'},'version':6}",
                "{'patch':{'id':'a','specs.fit':'7','specs.cut':null},'version':7}"));
    Random random = new Random(1);
    for (int round = 0; round < 100; round++) {
      String id = "'id':'r" + round + "'";
      Collections.shuffle(updates, random);
      updates.forEach(update -> save(update.replace("'id':'a'", id)));
      String repeats = String.join("\n", updates).replace("'id':'a'", id);

      assertThat(save(repeats).stale()).hasSameSizeAs(updates);
      assertThat(get("r" + round))
          .as("after %s", updates)
          .isEqualTo(tree("{" + id + ",'stock':3,'specs':{'size':'5','colour':'6','fit':'7'}}"));
    }
  }

  /** The sink's versions are its records' times, which may tie or fall. Its offsets order them. */
  @Test
  void aFeedsRecordsApplyInTheirOrderHoweverOftenTheyCome() {
    List<String> forms =
        List.of(
            "'put':{'id':'ID','specs':{'size':'N','fit':'N'}}",
            "'patch':{'id':'ID','specs':{'size':'N'}}",
            "'patch':{'id':'ID','specs.size':'N'}",
            "'patch':{'id':'ID','specs.fit':'N'}",
            "'patch':{'id':'ID','specs.size':null}");
    Random random = new Random(1);
    for (int round = 0; round < 20; round++) {
      List<String> records = new ArrayList<>();
      for (int offset = 0; offset < 10; offset++) {
        String line = "{" + forms.get(offset == 0 ? 0 : random.nextInt(forms.size()));
        line = line.replace("N", "n" + offset);
        records.add(
            line.replace("ID", "r" + round)
                + ",'version':%d,'origin':{'log':1,'offset':%d,'time':%1$d,'read':9,'overrides':true}}"
                    .formatted(random.nextInt(4), offset));
        List<String> again = records.subList(random.nextInt(offset + 1), offset + 1);
        Saved saved =
            save(
                String.join("\n", records.getLast(), line.replace("ID", "plain") + "}")
                    + "\n"
                    + String.join("\n", again));

        assertThat(saved.stale()).as("after %s", records).hasSameSizeAs(again);
        assertThat(get("r" + round).path("specs"))
            .as("after %s", records)
            .isEqualTo(get("plain").path("specs"));
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'patch':{'id':'a','stock':null}}                                    | 'specs':{'size':'L'},'specs.size':9
          {'patch':{'id':'a','specs.size':8},'misfits':['specs.size']}         | 'specs':{'size':'L'},'specs.size':8
          {'put':{'id':'a','specs':{'size':'S'}},'version':2}                  | 'specs':{'size':'S'},'specs.size':9
          {'put':{'id':'a','specs.size':'S'},'misfits':['specs.size']}         | 'specs.size':'S'
          {'patch':{'id':'a','specs.size':null},'misfits':['specs.size']}      | 'specs':{'size':'L'}
          {'patch':{'id':'a','specs':{'size':'M'},'specs.size':null}}          | 'specs':{'size':'M'}
          {'patch':{'id':'a','specs.size':'S'}}                                | 'specs':{'size':'S'}
          {'patch':{'id':'a','specs.size':null,'stock':1}}                     | 'stock':1
          """)
  void aStoredMemberOfSuchANameIsRestoredAndCanBeRemoved(String line, String members) {
    save(
        "{'restore':{'id':'a','specs':{'size':'L'},'specs.size':9},"
            + "'versions':{'whole':1,'fields':{'specs.size':3}}}");
    save(line);

    assertThat(get("a")).isEqualTo(tree("{'id':'a'," + members + "}"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"'XL'", "null", "9"})
  void aHeldValueOfSuchAMemberIsStillThatAfterAnExport(String value) {
    String put = "{'put':{'id':'%s','specs':{'size':'L'}},'version':1}";
    String line =
        "{'patch':{'id':'own','specs.size':%s},'misfits':['specs.size'],'version':3}"
            .formatted(value)
            .replace('\'', '"');
    var sent = Batch.parse(line.getBytes(UTF_8), null, SCHEMA).lines.getFirst().operation();
    String exported = FieldVersions.NONE.holdingAlso((Operation.Patch) sent, SCHEMA).toJson(true);

    save(line + "\n{'restore':{'id':'copy'},'versions':" + exported + "}");
    save(put.formatted("own") + "\n" + put.formatted("copy"));

    assertThat(get("own").path("specs")).isEqualTo(tree("{'size':'L'}"));
    assertThat(get("copy")).isEqualTo(get("own").asObject().put("id", "copy"));
  }

  @Test
  void aRecordOfTheWholeFieldIsNoRepeatAfterOneOfAnAttribute() {
    String record =
        "{'patch':{'id':'a',%s},'version':5,'origin':{'log':1,'offset':%d,'checksum':%d}}";
    save("{'put':{'id':'a'},'version':1}");
    save(record.formatted("'specs':{'colour':'red'}", 0, 77));
    save(record.formatted("'specs.colour':'blue'", 1, 88));
    save(record.formatted("'specs':{'colour':'red'}", 2, 77));

    assertThat(get("a").path("specs")).isEqualTo(tree("{'colour':'red'}"));
  }

  @Test
  void aPatchThatWaitsNeverGetsItsPutRefused() {
    String values = IntStream.range(0, 600).mapToObj("\"v%d\""::formatted).toList().toString();
    String patch = "{\"patch\":{\"id\":\"w\",\"specs.%s\":" + values + "},\"version\":5}";
    rig.save(patch.formatted("fits"));

    assertThat(((Refused) rig.write(patch.formatted("replaces"), null)).detail())
        .contains("the patches that wait");
    rig.save("{\"patch\":{\"id\":\"w\",\"stock\":4},\"version\":6}");
    rig.save("{\"put\":{\"id\":\"w\",\"specs\":{\"own\":" + values + "}},\"version\":1}");

    assertThat(rig.stock().get("w")).hasToString("4");
  }

  @Test
  void anAttributeGetsNoVersionWhileThePreviousReleaseMayLead() {
    try (Rig mixed = new Rig(directory.resolve("mixed"))) {
      mixed.schema = SCHEMA;
      mixed.formats = Formats.OF_FIFTH_RELEASE;
      String patch = "{\"patch\":{\"id\":\"a\",\"specs.size\":\"S\"},\"version\":1}";

      assertThat(((Refused) mixed.lead().write(patch, null)).detail()).contains("this release");
    }
  }

  private WriteOutcome write(String lines) {
    WriteOutcome outcome = rig.write(lines.replace('\'', '"'), null);
    rig.logMerges();
    return outcome;
  }

  private Saved save(String lines) {
    return (Saved) write(lines);
  }

  private static JsonNode tree(String json) {
    return Json.MAPPER.readTree(json.replace('\'', '"'));
  }

  private JsonNode get(String id) {
    BytesRefBuilder json = new BytesRefBuilder();
    try (Snapshot newest = rig.store.snapshots().newest()) {
      new Searcher().get(newest.index(), id.getBytes(UTF_8), Projection.all(SCHEMA), json);
    }
    return Json.MAPPER.readTree(json.get().utf8ToString());
  }
}
