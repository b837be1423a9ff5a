/**
 * How does a cluster go on when it cannot prove that it has every write?
 *
 * <p>Only at an operator's word: by a {@link tessera.cluster.recovery.ForcedRecovery} from the
 * nodes that are left, or by a {@link tessera.cluster.recovery.BackupRestore}. Either may give up
 * acknowledged writes.
 */
@NullMarked
package tessera.cluster.recovery;

import org.jspecify.annotations.NullMarked;
