package tessera.store;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.store.Rig.patch;
import static tessera.store.Rig.puts;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.index.Refusal;
import tessera.index.listing.OperationReader;
import tessera.index.listing.Projection;
import tessera.index.schema.Field;
import tessera.index.search.Searcher;
import tessera.index.segment.LiveSegment;
import tessera.index.terms.Term;
import tessera.store.config.ConfigChange;
import tessera.store.log.LogRecord;
import tessera.store.part.Part;
import tessera.store.read.Snapshot;
import tessera.store.write.WriteOutcome;

/** Changes that are made without indexing the listing again. */
class InPlaceTest {
  private Rig rig;

  @BeforeEach
  void lead(@TempDir Path directory) {
    rig = new Rig(directory).lead();
  }

  @AfterEach
  void close() {
    rig.close();
  }

  @Test
  void aChangeOfStockIsAFewBytesOfLog() {
    long before = rig.save(puts(0, 500, 1)).seq();
    rig.save(patches(500, 7));

    LogRecord record = rig.store.log().read(rig.store.log().last().position());
    Part ids = record.edit().parts().getFirst();
    assertThat(ids.lengthBytes()).as("the feed of changes").isLessThan(5 * 500);
    assertThat(record.bytes().length - ids.lengthBytes()).isLessThan(11 * 500);
    assertThat(rig.stock().values()).hasSize(500).containsOnly(7L);
    assertThat(rig.stockAt(before).values()).containsOnly(1L);
  }

  @Test
  void whateverLeavesTermsAndRankAloneStaysInPlace() {
    String kettle = "'id':'k','title':'Kettle','tags':['a']";
    save("{'put':{" + kettle + ",'price':10,'old':1}}");
    save("{'patch':{'id':'k','price':9e3,'stock':4,'updated_at':'noon'}}");
    save("{'patch':{'id':'k','title':'Kettle','popularity':null,'price':null}}");
    assertThat(listing()).isEqualTo("{%s,'stock':4,'old':1,'updated_at':'noon'}", kettle);
    save("{'put':{" + kettle + ",'created':'2027-01-01T00:00:00Z','new':2}}");
    assertThat(listing()).isEqualTo("{%s,'created':'2027-01-01T00:00:00Z','new':2}", kettle);
    assertThat(segments())
        .singleElement()
        .matches(live -> live.patches().depth(0, live.patched()) == 3);
  }

  @Test
  void aMemberThatIsBeingIndexedIsNeverLaidOverAnEdition() {
    String colour = "{\"colour\":{\"type\":\"keyword\"}}";
    save("{'put':{'id':'k','colour':'red'}}");
    rig.commits = false;
    rig.writer.reconfigure(new ConfigChange.AddFields(colour), _ -> {});
    rig.write("{\"patch\":{\"id\":\"k\",\"colour\":\"blue\"}}", null);
    rig.commits = true;
    rig.store.log().commit(rig.store.log().last().position());
    rig.rest();

    try (Snapshot newest = rig.store.snapshots().newest()) {
      Field field = newest.index().schema().field("colour").orElseThrow();
      Term blue = Term.keyword(field, new BytesRef("blue"));
      assertThat(segments()).singleElement().matches(live -> live.segment().postings(blue) != null);
    }
  }

  @Test
  void aTextPatchIndexesTheNumbersPatchedBeforeIt() {
    String retitle = "{\"patch\":{\"id\":\"k%d\",\"title\":\"mug\"}}\n";
    rig.save(puts(0, 2, 1));
    rig.save(patch("k0", 5));
    rig.save(patch("k1", 6) + retitle.formatted(0) + retitle.formatted(1));

    assertThat(rig.stock().values()).containsExactly(5L, 6L);
  }

  @Test
  void aLongerNumberCannotTakeAListingPastItsLimit() {
    String frame = "{\"id\":\"k0\",\"stock\":1,\"note\":\"%s\"}";
    String filling = "n".repeat(OperationReader.MAX_LISTING_BYTES - frame.length() + 2);
    rig.save("{\"put\":" + frame.formatted(filling) + "}\n");
    rig.save(patch("k0", 9));

    assertThat(rig.write(patch("k0", 10), null))
        .isInstanceOfSatisfying(
            WriteOutcome.Refused.class,
            refused -> assertThat(refused.code()).isEqualTo(Refusal.Code.TOO_LARGE));
  }

  @Test
  void patchesThatArriveWhileAMergeWaitsSurviveItAndARestart() {
    for (int i = 0; i < Rig.SMALL.mergeWidth(); i++) {
      rig.write(puts(100 * i, 100, 1), null);
    }
    rig.loop.pass(Rig.SMALL.flushInterval());
    assertThat(rig.writer.offers()).isNotEmpty();
    rig.save(patches(400, 7));

    assertThat(segments())
        .singleElement()
        .matches(
            merged ->
                IntStream.range(0, 400)
                    .allMatch(doc -> merged.patches().depth(doc, merged.patched()) == 1));
    rig.rest();
    rig.restart();
    assertThat(rig.stock().values()).hasSize(400).containsOnly(7L);
  }

  @Test
  void aPatchThatWasNeverCommittedDoesNotShowBehindLaterOnes() {
    rig.save(puts(0, 2, 1));
    rig.commits = false;
    rig.write(patch("k0", 5), null);
    rig.writer.close();
    rig.store.log().truncateAfter(rig.store.log().committed().position());
    rig.commits = true;
    rig.lead().save(patch("k1", 6));

    assertThat(rig.stock().values()).containsExactly(1L, 6L);
  }

  @Test
  void aJournalIsFoldedInWhenEveryListingIsPatchedOverAndOver() {
    rig.save(puts(0, 500, 0));
    for (int round = 1; round <= 40; round++) {
      rig.save(patches(500, round));
      assertThat(segments())
          .allMatch(live -> live.journalBytes() <= 128 * 500 && live.deleted() == 0);
    }
    assertThat(rig.stock().values()).containsOnly(40L);
  }

  @Test
  void aHotListingLeavesItsLargeSegment() {
    rig.save(puts(0, 500, 0));
    for (int round = 1; round <= 200; round++) {
      rig.save(patch("k0", round));
    }
    assertThat(segments().getFirst().liveCount()).isEqualTo(499);
    assertThat(segments()).allMatch(live -> live.patches().depth(0, live.patched()) <= 64);
    assertThat(rig.stock()).containsEntry("k0", 200L);
  }

  private List<LiveSegment> segments() {
    try (Snapshot newest = rig.store.snapshots().newest()) {
      return newest.index().segments();
    }
  }

  private void save(String line) {
    rig.save(line.replace('\'', '"'));
  }

  private String listing() {
    try (Snapshot newest = rig.store.snapshots().newest()) {
      var json = new BytesRefBuilder();
      var _ =
          new Searcher().get(newest.index(), new byte[] {'k'}, Projection.all(Rig.SCHEMA), json);
      return json.get().utf8ToString().replace('"', '\'');
    }
  }

  private static String patches(int count, int stock) {
    return IntStream.range(0, count)
        .mapToObj(n -> patch("k" + n, stock))
        .collect(Collectors.joining());
  }
}
