/**
 * How is one snapshot kept outside the cluster, and brought back?
 *
 * <p>A {@link tessera.cli.backup.BackupRepository} is a directory of backups that share their
 * files. A backup exists once its {@link tessera.cli.backup.BackupDescription} does, and that is
 * written only when all its files are durable and have passed their checksums. One thread uses each
 * class.
 */
@NullMarked
package tessera.cli.backup;

import org.jspecify.annotations.NullMarked;
