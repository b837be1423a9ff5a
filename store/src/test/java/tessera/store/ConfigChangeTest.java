package tessera.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.index.Refusal;
import tessera.index.schema.Schema;
import tessera.index.text.Analysis;
import tessera.store.config.Config;
import tessera.store.config.ConfigChange;
import tessera.store.config.Formats;
import tessera.store.config.Limits;
import tessera.store.write.WriteOutcome;

class ConfigChangeTest {
  @Test
  void noChangeOfTheSchemaBreaksAPresetAndOneThatIsBrokenStopsNone() {
    var preset = new TreeMap<>(Map.of("presets: box", "{\"in\":[\"title\",\"brand\"]}"));
    Config config =
        new ConfigChange.SetRanking(preset, null)
            .applyTo(new Config(Schema.listings().toJson(), Limits.DEFAULT), 1);
    String headline = "{\"model\":{\"type\":\"keyword\",\"headline\":true}}";

    assertThatThrownBy(() -> new ConfigChange.AddFields(headline).applyTo(config, 2))
        .isInstanceOf(Refusal.class)
        .hasMessageContaining("presets: box");

    Config broken =
        new Config(Schema.listings().with(headline).toJson(), Limits.DEFAULT)
            .withRanking(config.storedRanking());
    var plain = new ConfigChange.AddFields("{\"grams\":{\"type\":\"integer\"}}");
    assertThat(plain.applyTo(broken, 2).nextSchema()).contains("grams");
  }

  @Test
  void aFieldIsNotChangedUnderAnalysis1ByTwoRequests() {
    String first = Schema.listings().changedBy("{\"analysis\": 1}").toJson();
    Config config = new Config(first, Limits.DEFAULT);
    Config retyping =
        new ConfigChange.Reindex(
                "{\"fields\": {\"price\": {\"type\": \"decimal\", \"places\": 3}}}")
            .applyTo(config, 1);

    assertThatThrownBy(() -> new ConfigChange.Reindex("{\"analysis\": 1}").applyTo(retyping, 1))
        .hasMessageContaining("needs analysis 2");
  }

  @Test
  void aChangeThatMeetsABugIsRefusedAndHoldsItsPlace(@TempDir Path directory) {
    try (Rig rig = new Rig(directory).lead()) {
      List<WriteOutcome> outcomes = new ArrayList<>();
      // No node passes this on, so nothing that parses it expects it.
      var faulty = new ConfigChange.SetRanking(new TreeMap<>(Map.of("presets.a", "7")), null);
      var sound = new ConfigChange.SetRanking(new TreeMap<>(Map.of("presets.b", "{}")), null);
      rig.writer.reconfigure(faulty, outcomes::add);
      rig.writer.reconfigure(sound, outcomes::add);
      assertThat(rig.store.log().last()).isEqualTo(rig.store.log().committed());
      long laterSeq = rig.save(Rig.put("a", 1)).seq();

      assertThat(((WriteOutcome.Refused) outcomes.getFirst()).detail()).contains("met a bug");
      assertThat(((WriteOutcome.Saved) outcomes.getLast()).token().seq()).isEqualTo(laterSeq - 1);
      assertThat(rig.store.config().orElseThrow().storedRanking().entries())
          .containsOnlyKeys("presets.b");
    }
  }

  @Test
  void aRestoredLogTakesTheNewClustersShareOfTheDisk(@TempDir Path directory) {
    try (Rig rig = new Rig(directory)) {
      rig.lead(Limits.DEFAULT.withNodesPerDisk(3), false).save(Rig.put("a", 1));
      rig.restart();
      rig.store.identity().promise(rig.store.identity().promised().next());
      rig.store.openRestored(
          rig.store.config().orElseThrow().withLimits(Limits.DEFAULT), OptionalLong.empty());
      rig.store.log().syncNow();
      rig.restart();
      rig.lead().save(Rig.put("b", 1));

      assertThat(rig.store.config().orElseThrow().limits()).isEqualTo(Limits.DEFAULT);
      assertThat(rig.stock()).containsOnlyKeys("a", "b");
    }
  }

  @Test
  void whatAnEarlierReleaseCannotReadOfLanguagesWaitsForTheFormats() {
    Config mixed =
        new Config(Schema.listings().changedBy("{\"analysis\": 5}").toJson(), Limits.DEFAULT)
            .withFormats(Formats.OF_FIFTH_RELEASE);
    var rule =
        new ConfigChange.SetSynonyms("[{\"words\":[\"a\",\"b\"],\"language\":\"de\"}]", null);
    var word = new ConfigChange.SetSynonyms("[{\"words\":[\"a\",\"language\"]}]", null);
    var polish = new ConfigChange.AddFields("{\"pl\":{\"type\":\"text\",\"language\":\"pl\"}}");

    assertThatThrownBy(() -> rule.applyTo(mixed, 1)).hasMessageContaining("needs every node");
    assertThat(word.applyTo(mixed, 1).synonyms().json()).isEqualTo(word.json());
    assertThatThrownBy(() -> polish.applyTo(mixed, 1)).hasMessageContaining("needs analysis 6");
  }

  @Test
  void aReindexReachesAnAnalysisOnlyOnceEveryNodeReadsIt() {
    String second = Schema.listings().changedBy("{\"analysis\": 2}").toJson();
    Config risen = new Config(second, Limits.DEFAULT);
    Config mixed = risen.withFormats(new Formats(2, 2, 5, 2));
    var toNewest = new ConfigChange.Reindex("{}");

    assertThatThrownBy(() -> toNewest.applyTo(mixed, 1))
        .isInstanceOf(Refusal.class)
        .hasMessageContaining(
            "analysis " + Analysis.VERSION + " needs every node to run this release");
    assertThat(new ConfigChange.Reindex("{\"analysis\": 2}").applyTo(mixed, 1)).isEqualTo(mixed);
    assertThat(toNewest.applyTo(risen, 1).nextSchema()).isEqualTo(Schema.listings().toJson());
  }
}
