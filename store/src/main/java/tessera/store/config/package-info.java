/**
 * What is a cluster configured with?
 *
 * <p>A {@link tessera.store.config.Config} travels in the log, so each snapshot has its own and
 * every node changes at the same one. {@link tessera.store.config.Tuning} belongs to one node and
 * changes no answer. All here is immutable.
 */
@NullMarked
package tessera.store.config;

import org.jspecify.annotations.NullMarked;
