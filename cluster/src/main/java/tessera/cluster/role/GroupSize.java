package tessera.cluster.role;

import tessera.cluster.env.LocalNode;
import tessera.cluster.group.Roster;
import tessera.store.config.Formats;

/** How few members a node may list. */
public final class GroupSize {

  private GroupSize() {}

  /**
   * Whether it may list itself alone, sealed. Nobody can then take over without its log, so it does
   * not while two others may yet form a group. Nor does it begin a history: the first, a restored
   * or a forced one must be on two disks before it is read.
   */
  public static boolean mayBeOne(LocalNode self) {
    Roster roster = self.roster();
    return self.store()
            .config()
            .filter(config -> config.formats().log() > Formats.THIRD_LOG)
            .isPresent()
        && roster.members().stream().anyMatch(listed -> !listed.peer().isEmpty())
        && roster.forcer().isEmpty()
        && self.registry().stream().filter(node -> !node.name().equals(self.name())).count() < 2;
  }
}
