package tessera.index.listing;

import org.apache.lucene.util.BytesRef;

/** Finds the bytes that two stored forms of one listing have in common. */
public final class CommonBytes {
  private CommonBytes() {}

  /** Receives bytes that are the same in both, by their offsets within each listing. */
  @FunctionalInterface
  public interface Visitor {
    void visit(int offsetBefore, int offsetAfter, int length);
  }

  /** Visits, in order, each member that both have, as far as it starts alike. */
  public static void forEach(BytesRef before, BytesRef after, Visitor visitor) {
    for (MemberJoin join = new MemberJoin(before, after); join.next(); ) {
      if (join.inOld && join.inChange) {
        visitor.visit(
            join.old.start() - before.offset,
            join.change.start() - after.offset,
            join.old.commonPrefix(join.change));
      }
    }
  }
}
