package tessera.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.store.config.ConfigChange;
import tessera.store.config.ConfigChange.SetLimits;
import tessera.store.config.VersionFloor;

/**
 * A repeat is known by a digest of its change's text. A component that is added must stay out of
 * that while it is absent, or a change that the previous release took gets {@code key_reused}.
 */
class ConfigChangeDigestTest {
  @Test
  void eachChangeHasTheTextThatThePreviousReleaseGaveIt() {
    var limits =
        new SetLimits(
            Duration.ofSeconds(7), null, null, 5L, null, null, VersionFloor.Unit.NONE, null);
    Stream<ConfigChange> changes =
        Stream.of(
            new ConfigChange.AddFields("{}"),
            new ConfigChange.Reindex("{}"),
            new ConfigChange.SetCodebook("look", "AA"),
            new ConfigChange.CancelFields(),
            new ConfigChange.SetSynonyms("[]", 3L),
            new ConfigChange.SetRanking(new TreeMap<>(Map.of("rules.a", "{}")), null),
            limits);

    assertThat(changes.map(ConfigChange::toString))
        .containsExactly(
            "AddFields[definitions={}]",
            "Reindex[changes={}]",
            "SetCodebook[field=look, codebook=AA]",
            "CancelFields[]",
            "SetSynonyms[json=[], ifSince=3]",
            "SetRanking[changes={rules.a={}}, ifSince=null]",
            "SetLimits[maxLag=PT7S, pinLease=null, maxPinAge=null, maxPinnedBytes=5, keepDeletes=null, versionFloor=null, versionUnit=NONE, keepChangesBytes=null]");
  }
}
