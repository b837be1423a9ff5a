package tessera.store.write.epoch;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRefBuilder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.SegmentAccess;
import tessera.store.log.Edit;
import tessera.store.manifest.Manifest;
import tessera.store.part.Namesakes;
import tessera.store.part.PartId;
import tessera.store.segment.StoredSegment;
import tools.jackson.databind.json.JsonMapper;

/**
 * What two {@link Namesakes} have left wrong. A delete or a patch at a position of the one that
 * kept its name may have been meant for the same position of the renamed one.
 *
 * @param replaced the listings of renamed segments that a later put should have removed
 * @param doubted the ids at each such position of both, which only their source can put right
 */
record NamesakeRepair(List<Edit.Removal> replaced, Set<String> doubted) {
  private static final Logger LOG = LoggerFactory.getLogger(NamesakeRepair.class);
  private static final int IDS_IN_A_LINE = 1000;

  static NamesakeRepair of(Manifest state) {
    var repair = new NamesakeRepair(new ArrayList<>(), new TreeSet<>());
    for (List<StoredSegment> family : List.of(state.segments(), state.versions())) {
      List<PartId> names = family.stream().map(StoredSegment::id).toList();
      for (PartId name : names) {
        if (name.mayHaveNamesake() && names.contains(name.renamed())) {
          int[] positions =
              SegmentAccess.of(
                  family.stream().map(StoredSegment::live).toList(),
                  all ->
                      repair.compare(
                          all.get(names.indexOf(name)),
                          all.get(names.indexOf(name.renamed())),
                          all));
          if (positions.length > 0) {
            repair.replaced.add(new Edit.Removal(name.renamed(), positions));
          }
        }
      }
    }
    return repair;
  }

  void report() {
    List<String> ids = List.copyOf(doubted);
    for (int from = 0; from < ids.size(); from += IDS_IN_A_LINE) {
      LOG.error(
          "0.6.0 gave two segments one name, so a write to one of these listings may have changed another. Put or delete each again, as docs/upgrading.md says: {}",
          JsonMapper.shared()
              .writeValueAsString(ids.subList(from, Math.min(ids.size(), from + IDS_IN_A_LINE))));
    }
  }

  /** Notes what is in doubt, and gives the positions of the renamed one that were replaced. */
  private int[] compare(LiveSegment changed, LiveSegment renamed, List<LiveSegment> all) {
    IntStream.Builder positions = IntStream.builder();
    BytesRefBuilder id = new BytesRefBuilder();
    for (int doc = 0; doc < renamed.segment().size(); doc++) {
      if (!renamed.isLive(doc) || (changed.isLive(doc) && changed.overlay(doc).isEmpty())) {
        continue;
      }
      changed.segment().id(doc, id);
      doubted.add(id.get().utf8ToString());
      renamed.segment().id(doc, id);
      doubted.add(id.get().utf8ToString());
      byte[] wanted = id.toBytesRef().bytes;
      if (all.stream().filter(each -> each.find(wanted) >= 0).count() > 1) {
        positions.add(doc);
      }
    }
    return positions.build().toArray();
  }
}
