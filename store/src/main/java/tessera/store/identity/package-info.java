/**
 * Whose disk is this, and what has its node promised?
 *
 * <p>The {@link tessera.store.identity.IdentityFile} holds what must outlive the loss of the log's
 * own files.
 */
@NullMarked
package tessera.store.identity;

import org.jspecify.annotations.NullMarked;
