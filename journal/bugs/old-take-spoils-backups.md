# An earlier release's take deleted the files of later backups

**Found by** the tester of carried issues, a model.

**How it showed.** A restored cluster was backed up into its ancestor's directory. The ancestor's nightly `take`, of 0.3.0, exited with 0 and deleted those files.

**Cause.** 0.3.0 does not see `backup-g1-*.json`, and the two releases before it do not see `backup-N-2.json` either. They take such backups' files for leftovers.

**Fix.** None of them prunes a file beside a description that it cannot read: 0.3.0 keeps all data, and the others fail. While a directory has a name that they overlook, it holds such a description, `EarlierReleaseGuard`.
New names for the files would have cost a full copy, and left the backups that 0.4.0 made unprotected.

**Test.** `BackupDownloadTest.aDescriptionThatEarlierReleasesOverlookIsGuarded`.

**Cost.** Earlier releases' `verify` calls the guard damaged, and their `restore` may need `--snapshot`.

**Left.** Their `--keep` still removes descriptions that they can read, among them one whose writes a recovery gave up. Format 3 in directories would stop that, but 0.4.0 could then restore no backup that this release took before an upgrade.
