package tessera.cli.feed;

import picocli.CommandLine.Option;

/** What the user wants done with the listings that a file names. */
public final class ImportMode {
  @Option(
      names = "--patch",
      description = "Set only the fields that a row has, in a listing that exists.")
  boolean patch;

  @Option(
      names = "--replace",
      description = "Put each row as it is, even where that removes fields that the file lacks.")
  boolean replace;

  @Option(
      names = "--no-versions",
      description = "Ignore an export's versions and deletes, so that every listing applies.")
  boolean noVersions;

  /** Whether rows are put, and those that would lose data are refused. */
  boolean isGuarded() {
    return !patch && !replace;
  }
}
