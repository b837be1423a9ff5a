package tessera.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

/**
 * Releases before 0.4.0 overlook some names of descriptions, and would prune those backups' files.
 * None prunes any file beside a description that it sees and cannot read. The guard is such a one.
 */
final class EarlierReleaseGuard {
  /** The last that they can see, so that they do not restore an older backup as the newest. */
  static final String NAME = "backup-999999999999999999.json";

  private EarlierReleaseGuard() {}

  static byte[] contents() {
    return """
    {"note": "Leave this here. It stops releases before 0.4.0 from removing the files of later backups."}
    """
        .getBytes(UTF_8);
  }

  static boolean isNeededBy(String name) {
    return DescriptionFile.named(name)
        .filter(file -> file.generation() > 0 || file.number() > 1)
        .isPresent();
  }
}
