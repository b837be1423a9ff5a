package tessera.index.search.sort;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.columns.ValueWalk;
import tessera.index.search.plan.Plan;
import tessera.index.segment.LiveSegment;

/**
 * One search's walk through the first docs of a few lists, such as the cheapest of three
 * categories. A long list's come from its {@link SortedPrefix}, and a short list is given whole.
 */
final class PrefixWalk implements ValueWalk {
  private final SortedPage page;
  private final LiveSegment live;

  private record Unstarted(DocList list, SortedPrefix prefix) {}

  private final List<Unstarted> unstarted = new ArrayList<>(1);
  private final List<ValueWalk> walks = new ArrayList<>(1);
  private boolean isWorthBuilding = true;

  private PrefixWalk(SortedPage page, LiveSegment live) {
    this.page = page;
    this.live = live;
  }

  /**
   * Null unless some of the plan's lists are long, and each of those has a prefix, built or not.
   */
  static @Nullable PrefixWalk of(SortedPage page, Plan plan) {
    LiveSegment live = plan.live();
    List<DocList> lists = listsOf(plan);
    PrefixWalk walk = new PrefixWalk(page, live);
    for (DocList list : lists) {
      SortedPrefix prefix = SortedPrefixes.of(live.segment(), list, page.order);
      if (prefix != null) {
        walk.unstarted.add(new Unstarted(list, prefix));
        walk.isWorthBuilding &= prefix.isWorthBuilding(live, list);
      } else if (list.size() < SortedPrefixes.MIN_LIST_SIZE) {
        walk.walks.add(new WholeList(list));
      }
    }
    return walk.unstarted.isEmpty() || walk.unstarted.size() + walk.walks.size() < lists.size()
        ? null
        : walk;
  }

  private static List<DocList> listsOf(Plan plan) {
    List<DocList> lists = new ArrayList<>(1);
    plan.holders().forEach(list -> lists.add(DocList.of(list, plan.segment())));
    if (lists.isEmpty() && plan.lead().size() == plan.segment().size()) {
      lists.add(DocList.allOf(plan.segment()));
    }
    return lists;
  }

  boolean isWorthBuilding() {
    return isWorthBuilding;
  }

  /** Reads up to so many more docs into each prefix, and says whether the walk can then begin. */
  boolean start(long firstKey, int docsToRead) {
    for (int i = unstarted.size() - 1; i >= 0; i--) {
      Unstarted next = unstarted.get(i);
      ValueWalk walk =
          next.prefix.walk(live, next.list, firstKey, docsToRead, page.batch, page.keys);
      if (walk != null) {
        walks.add(walk);
        unstarted.remove(i);
      }
    }
    return unstarted.isEmpty();
  }

  @Override
  public boolean isDone() {
    return hindmost().isDone();
  }

  @Override
  public long reachedKey() {
    return hindmost().reachedKey();
  }

  @Override
  public int reachedDoc() {
    return hindmost().reachedDoc();
  }

  @Override
  public int read(long lastKey, int want, int[] docs) {
    return hindmost().read(lastKey, want, docs);
  }

  private ValueWalk hindmost() {
    ValueWalk hindmost = walks.getFirst();
    for (ValueWalk walk : walks) {
      int order = Long.compare(walk.reachedKey(), hindmost.reachedKey());
      if (order < 0 || (order == 0 && walk.reachedDoc() < hindmost.reachedDoc())) {
        hindmost = walk;
      }
    }
    return hindmost;
  }

  /** Its docs are in no order of value, so it reaches no key until it has given them all. */
  private static final class WholeList implements ValueWalk {
    private final DocList list;
    private int next;

    WholeList(DocList list) {
      this.list = list;
    }

    @Override
    public boolean isDone() {
      return next == Integer.MAX_VALUE;
    }

    @Override
    public long reachedKey() {
      return isDone() ? Long.MAX_VALUE : Long.MIN_VALUE;
    }

    @Override
    public int read(long lastKey, int want, int[] docs) {
      int count = list.decode(next, docs, want);
      next = count < want ? Integer.MAX_VALUE : docs[count - 1] + 1;
      return count;
    }
  }
}
