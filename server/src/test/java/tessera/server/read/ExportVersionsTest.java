package tessera.server.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tessera.index.listing.FieldVersions;
import tessera.index.listing.Stamp;
import tessera.index.schema.Schema;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;
import tessera.index.updates.Deletes;
import tessera.index.write.RowSegments;
import tessera.server.read.ExportVersions.Tombstone;
import tessera.store.manifest.VersionRetention;

class ExportVersionsTest {
  @Test
  void aForgottenDeleteIsNotGivenThoughItsRowIsStillThere() {
    byte[] bytes =
        RowSegments.build(
            LongStream.of(10, 20, 30, 40)
                .mapToObj(
                    time ->
                        new RowSegments.Row(
                            ("at" + time).getBytes(UTF_8), time, deletedWith(100 - time)))
                .toList(),
            Segment.FORMAT);
    Arena arena = Arena.ofAuto();
    MemorySegment memory = arena.allocate(bytes.length).copyFrom(MemorySegment.ofArray(bytes));
    var rows =
        new LiveSegment(
            Segment.open("rows", memory, RowSegments.SCHEMA), Deletes.allocate(3, arena), 0);
    var versions =
        new ExportVersions(
            new ExportVersions.Rows(List.of(rows), new VersionRetention(70, 20)),
            List.of(),
            Schema.listings());

    List<String> ids = new ArrayList<>();
    for (Tombstone at = versions.next(Tombstone.BEFORE_ALL); at != null; at = versions.next(at)) {
      if (versions.of(at) != null) {
        ids.add(at.id().utf8ToString());
      }
    }
    versions.confirm();

    assertThat(ids).containsExactly("at30", "at20");
  }

  private static byte[] deletedWith(long version) {
    return FieldVersions.NONE.afterDelete(new Stamp(version, null)).encode(Schema.listings());
  }
}
