import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.Json;
import tessera.index.Refusal;
import tessera.index.search.Searcher;
import tessera.index.search.SegmentWarmer;
import tessera.index.search.request.RecentSearches;
import tessera.index.search.request.SearchRequest;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;

/**
 * What searches cost just after a large merge. It opens a store's largest segment afresh, warms it
 * as a replica would, and searches that view and the old one by turns. See journal/replica-tail.md.
 *
 * <p>Arguments: STORE QUERIES SCRATCH BEFORE WARMING_MS..., with Player on the class path.
 */
public final class AfterMerge {
  private static final int TURN = 50;
  private static final int WINDOW = 4000;
  private static final Searcher SEARCHER = new Searcher();
  private static final BytesRefBuilder ANSWER = new BytesRefBuilder();

  public static void main(String[] args) throws Exception {
    IndexView old = new Player(Path.of(args[0]), Path.of(args[2])).view;
    Iterator<String> lines = Files.readAllLines(Path.of(args[1])).iterator();
    for (int i = Integer.parseInt(args[3]); i > 0; i--) {
      search(old, lines.next(), Integer.getInteger("weight", 1));
    }
    for (int run = 4; run < args.length; run++) {
      List<LiveSegment> segments = new ArrayList<>(old.segments());
      LiveSegment input = segments.getFirst();
      Segment output = Segment.open(input.segment().bytes(), old.schema());
      segments.set(0, new LiveSegment(output, input.deletes(), input.deleted(), input.patches(), input.patched()));
      long start = cpu();
      long end = start + Long.parseLong(args[run]) * 1_000_000;
      int count = SegmentWarmer.warm(segments.getFirst(), old, () -> cpu() < end);
      System.out.printf("warmed by %d searches in %d ms:", count, (cpu() - start) / 1_000_000);
      output.cache().inherit(List.of(input.segment().cache()));
      IndexView merged = old.with(segments.stream().toList());
      for (int window = 0; window < 5; window++) {
        long before = 0;
        long after = 0;
        for (int done = 0; done < WINDOW; done += TURN) {
          before += onOld(old, lines);
          after += window < 2 ? onCold(merged, lines) : turn(merged, lines);
        }
        System.out.printf(" %d/%d µs (%.2f)", after / WINDOW / 1000, before / WINDOW / 1000, (double) after / before);
      }
      System.out.println();
    }
    System.exit(0);
  }

  // These two tell the views apart in a profile.
  private static long onOld(IndexView view, Iterator<String> lines) {
    return turn(view, lines);
  }

  private static long onCold(IndexView view, Iterator<String> lines) {
    return turn(view, lines);
  }

  private static long turn(IndexView view, Iterator<String> lines) {
    long start = cpu();
    for (int i = 0; i < TURN; i++) {
      search(view, lines.next(), Integer.getInteger("weight", 1));
    }
    return cpu() - start;
  }

  /** A real replica has had more searches since its last large merge, so each may count for several. */
  private static void search(IndexView view, String line, int weight) {
    var members = Json.read(line.getBytes(UTF_8)).get("search");
    ANSWER.clear();
    try {
      SearchRequest request = SearchRequest.parse(members, view.schema());
      for (int i = 0; i < weight; i++) {
        RecentSearches.of(view).note(request, members);
      }
      var _ = SEARCHER.search(view, request, null, () -> {}, ANSWER);
    } catch (Refusal ofALaterPage) {
      // It costs next to nothing in either view.
    }
  }

  private static long cpu() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
