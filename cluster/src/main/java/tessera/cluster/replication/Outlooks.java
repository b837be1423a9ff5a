package tessera.cluster.replication;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.Outlook;
import tessera.store.id.LogPosition;
import tessera.store.part.Blob;
import tessera.store.part.Blobs;

/** What a parent puts in an {@link Outlook}, and what a child takes of one. */
public final class Outlooks {
  /**
   * The next few of each size are named. A large file takes long, so it must be heard of early,
   * with hundreds of small ones before it.
   */
  private static final int FILES_OF_A_SIZE = 3;

  /** Files that nothing needs yet may take one part in so many of the free disk. */
  private static final int DISK_DIVISOR = 4;

  private Outlooks() {}

  /** Nothing, as a rule: a child that keeps up learns of every file from the offers. */
  static @Nullable Outlook forChild(LocalNode self, Child child) {
    var outlook =
        new Outlook(
            child.heldBackAt().map(position -> loggedAfter(self, position)).orElse(List.of()),
            self.store().blobs().arrivals());
    return outlook.equals(Outlook.NONE) ? null : outlook;
  }

  /** Leaves out the files that might take the room of one for which the log waits. */
  public static Outlook withinRoom(LocalNode self, @Nullable Outlook told) {
    if (told == null || self.store().disk().isShort()) {
      return Outlook.NONE;
    }
    Blobs blobs = self.store().blobs();
    long roomBytes = self.store().stats().freeBytes() / DISK_DIVISOR;
    Set<Blob> fitting = new HashSet<>();
    for (Blob file : told.files()) {
      if (blobs.holds(file) || blobs.received(file) > 0 || file.lengthBytes() <= roomBytes) {
        fitting.add(file);
        roomBytes -= file.lengthBytes();
      }
    }
    return told.only(fitting::contains);
  }

  private static List<Blob> loggedAfter(LocalNode self, LogPosition position) {
    Map<Integer, Integer> named = new HashMap<>();
    List<Blob> files = new ArrayList<>();
    for (Blob file : self.store().log().needsAfter(position)) {
      if (named.merge(sizeClass(file), 1, Integer::sum) <= FILES_OF_A_SIZE) {
        files.add(file);
      }
    }
    return files;
  }

  /** By powers of four of whole chunks. */
  private static int sizeClass(Blob file) {
    return Long.numberOfLeadingZeros(file.lengthBytes() / Blobs.CHUNK_BYTES) / 2;
  }
}
