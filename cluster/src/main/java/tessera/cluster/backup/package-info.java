/**
 * How does a client copy one snapshot's files?
 *
 * <p>One node holds them in its {@link tessera.cluster.backup.BackupSessions}, and any other node's
 * {@link tessera.cluster.backup.BackupRouter} passes requests on to that one.
 */
@NullMarked
package tessera.cluster.backup;

import org.jspecify.annotations.NullMarked;
