package tessera.index.listing;

import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;

/**
 * A cursor over the members of a listing and of some changes to it, side by side. It stops once at
 * each name that either has, and copies nothing.
 */
final class MemberJoin {
  final MemberCursor old;
  final MemberCursor change;

  // Which of the two have the present name. At first both are due to move on.
  boolean inOld = true;
  boolean inChange = true;

  private boolean oldRemains;
  private boolean changeRemains;

  MemberJoin(BytesRef old, BytesRef changes) {
    this.old = new MemberCursor(old);
    this.change = new MemberCursor(changes);
  }

  /** Appends a listing as it is after some changes. */
  static void apply(BytesRef listing, BytesRef changes, BytesRefBuilder to) {
    for (MemberJoin join = new MemberJoin(listing, changes); join.next(); ) {
      if (join.newest().valueLength > 0) {
        join.newest().appendTo(to);
      }
    }
  }

  /** Appends the changes that do what the earlier and then the later ones do. */
  static void combine(BytesRef earlier, BytesRef later, BytesRefBuilder to) {
    for (MemberJoin join = new MemberJoin(earlier, later); join.next(); ) {
      join.newest().appendTo(to);
    }
  }

  /** Appends those of some changes that an earlier set of changes does not have. */
  static void subtract(BytesRef earlier, BytesRef later, BytesRefBuilder to) {
    for (MemberJoin join = new MemberJoin(earlier, later); join.next(); ) {
      if (join.inChange && !(join.inOld && join.change.hasSameValueAs(join.old))) {
        join.change.appendTo(to);
      }
    }
  }

  /**
   * Appends those of some changes that alter a listing. Both must be packed, or neither.
   *
   * @param replaces whether the changes are a whole listing, so that what they lack is removed
   */
  static void difference(BytesRef listing, BytesRef changes, boolean replaces, BytesRefBuilder to) {
    for (MemberJoin join = new MemberJoin(listing, changes); join.next(); ) {
      if (!join.inChange) {
        if (replaces) {
          join.old.appendRemovalTo(to);
        }
      } else if (join.inOld
          ? !join.change.hasSameListingValueAs(join.old)
          : join.change.valueLength > 0) {
        join.change.appendTo(to);
      }
    }
  }

  boolean next() {
    if (inOld) {
      oldRemains = old.next();
    }
    if (inChange) {
      changeRemains = change.next();
    }
    int order = oldRemains && changeRemains ? old.compareTo(change) : 0;
    inOld = oldRemains && order <= 0;
    inChange = changeRemains && order >= 0;
    return inOld || inChange;
  }

  /** The member that counts. If its value is empty, it has been removed. */
  MemberCursor newest() {
    return inChange ? change : old;
  }
}
