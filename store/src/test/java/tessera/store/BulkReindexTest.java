package tessera.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.lucene.util.BytesRefBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.index.listing.Projection;
import tessera.index.search.Searcher;
import tessera.store.config.ConfigChange;
import tessera.store.part.Blob;
import tessera.store.read.Snapshot;
import tessera.store.write.WriteOutcome;

/** A {@code patch_where} that is indexed ahead while a field is being added. */
class BulkReindexTest {
  private static final String RENAME = "{'patch_where':{'stock':1},'set':{'title':'mug'}}";

  @Test
  void itLeavesNothingToRewriteAndMissesNoPatchOfTheField(@TempDir Path home) {
    try (Rig rig = new Rig(home).lead()) {
      rig.save(Rig.puts(0, 2_000, 1));
      rig.save(json("{'patch':{'id':'k0','colour':'red'}}"));
      rig.writer.reconfigure(
          new ConfigChange.AddFields(json("{'colour':{'type':'keyword'}}")), _ -> {});
      rig.loop.pass(Duration.ofSeconds(1));
      List<Blob> rewrites = rig.writer.offers();
      CompletableFuture<WriteOutcome> outcome = rig.submit(json(RENAME), null);
      rig.loop.pass(Duration.ofMillis(100));
      Blob built = rig.writer.offers().getLast();
      assertThat(rewrites).isNotEmpty().doesNotContain(built);

      rig.write(json("{'patch':{'id':'k0','colour':'blue'}}"), null);
      rig.writer.logMerge(built);
      rig.loop.settle();
      assertThat(outcome.resultNow()).isInstanceOf(WriteOutcome.Saved.class);
      rewrites.forEach(rig.writer::logMerge);
      rig.loop.pass(Duration.ofSeconds(1));

      try (Snapshot newest = rig.store.snapshots().newest()) {
        assertThat(newest.config().schemaSince()).as("the field's first snapshot").isPositive();
        var listing = new BytesRefBuilder();
        var _ =
            new Searcher()
                .get(
                    newest.index(),
                    "k0".getBytes(UTF_8),
                    Projection.all(newest.index().schema()),
                    listing);
        assertThat(listing.get().utf8ToString())
            .isEqualTo(json("{'id':'k0','title':'mug','stock':1,'colour':'blue'}"));
      }
    }
  }

  private static String json(String quoted) {
    return quoted.replace('\'', '"');
  }
}
