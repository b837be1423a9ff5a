package tessera.cluster.role;

import tessera.cluster.env.LocalNode;
import tessera.cluster.group.Roster;

/** How many members a node may list. A node of 0.3.0 knows only groups of two and three. */
public final class GroupSize {
  private static final int STANDBYS_OF_PREVIOUS_RELEASE = 2;

  private GroupSize() {}

  public static int mostStandbys(LocalNode self) {
    return haveFormatsRisen(self) ? self.tuning().standbys() : STANDBYS_OF_PREVIOUS_RELEASE;
  }

  /**
   * Whether it may list itself alone, sealed. Nobody can then take over without its log, so it does
   * not while two others may yet form a group. Nor does it begin a history: the first, a restored
   * or a forced one must be on two disks before it is read.
   */
  public static boolean mayBeOne(LocalNode self) {
    Roster roster = self.roster();
    return haveFormatsRisen(self)
        && roster.members().stream().anyMatch(listed -> !listed.peer().isEmpty())
        && roster.forcer().isEmpty()
        && self.registry().stream().filter(node -> !node.name().equals(self.name())).count() < 2;
  }

  private static boolean haveFormatsRisen(LocalNode self) {
    return self.store()
        .config()
        .filter(config -> !config.formats().mayHavePreviousRelease())
        .isPresent();
  }
}
