package tessera.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRefBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.index.segment.LiveSegment;
import tessera.store.manifest.Manifest;
import tessera.store.part.PartId;
import tessera.store.part.StoredPart;
import tessera.store.read.Snapshot;

/**
 * The directories are what 0.6.0 left in {@code known-issues/part_names_used_again.py}, with 60 old
 * listings and some new ones in two segments of one name. Three writes to the smaller went to the
 * larger: a delete, a put and a patch.
 */
class NamesakesTest {
  private static final String IN_THE_LOG = "namesakes-in-the-log.zip";

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({IN_THE_LOG + ", 20, old20 old22", "namesakes-in-a-checkpoint.zip, 90, new3 new5"})
  void itOpensWithEachListingOnceAndLacksOnlyWhatWasDeletedInError(
      String fixture, int newListings, String deletedInError) throws IOException {
    List<String> wanted = new ArrayList<>();
    IntStream.range(0, 60).forEach(n -> wanted.add("old" + n));
    IntStream.range(0, newListings).forEach(n -> wanted.add("new" + n));
    wanted.removeAll(List.of(deletedInError.split(" ")));

    try (Rig rig = new Rig(unpack(fixture, "leader")).lead();
        Rig copy = new Rig(Files.createDirectory(directory.resolve("copy")))) {
      assertThat(names(rig)).doesNotHaveDuplicates().anyMatch(PartId::isRenamed);
      rig.loop.settle();
      copy.copy(rig);
      assertThat(ids(copy)).isEqualTo(ids(rig));
      assertThat(ids(rig)).containsExactlyInAnyOrderElementsOf(wanted);

      rig.restart();
      rig.lead();
      rig.save(Rig.delete("old1") + Rig.delete("new1"));
      wanted.removeAll(List.of("old1", "new1"));
      rig.rest();
      assertThat(names(rig)).noneMatch(PartId::isRenamed);

      rig.restart();
      rig.lead();
      assertThat(ids(rig)).containsExactlyInAnyOrderElementsOf(wanted);
      assertThat(rig.damage).isEmpty();
    }
  }

  @Test
  void twoPromotedClustersGiveOtherNamesInTheSameEpoch() throws IOException {
    try (Rig one = new Rig(unpack(IN_THE_LOG, "one")).lead();
        Rig other = new Rig(unpack(IN_THE_LOG, "other")).lead()) {
      assertThat(namesOfAWrite(one)).isNotEmpty().doesNotContainAnyElementsOf(namesOfAWrite(other));
    }
  }

  private static List<PartId> namesOfAWrite(Rig rig) {
    List<PartId> before = names(rig);
    rig.save(Rig.put("next", 1));
    return names(rig).stream().filter(name -> !before.contains(name)).toList();
  }

  private static List<PartId> names(Rig rig) {
    try (Snapshot newest = rig.store.snapshots().newest()) {
      Manifest manifest = newest.manifest().orElseThrow();
      return manifest.parts().stream().map(StoredPart::id).toList();
    }
  }

  /** The last write of 0.6.0 had no answer, so its listing is left out. */
  private static List<String> ids(Rig rig) {
    List<String> ids = new ArrayList<>();
    BytesRefBuilder id = new BytesRefBuilder();
    try (Snapshot newest = rig.store.snapshots().newest()) {
      for (LiveSegment live : newest.index().segments()) {
        for (int doc : IntStream.range(0, live.segment().size()).filter(live::isLive).toArray()) {
          live.segment().id(doc, id);
          ids.add(id.get().utf8ToString());
        }
      }
    }
    ids.remove("later0");
    return ids;
  }

  private Path unpack(String fixture, String name) throws IOException {
    Path data = Files.createDirectory(directory.resolve(name));
    try (FileSystem zip =
            FileSystems.newFileSystem(Path.of("src/test/resources/released", fixture));
        Stream<Path> files = Files.list(zip.getPath("/"))) {
      for (Path file : files.toList()) {
        Files.copy(file, data.resolve(file.getFileName().toString()));
      }
    }
    return data;
  }
}
