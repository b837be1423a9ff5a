/**
 * How is damage found and repaired?
 *
 * <p>The {@link tessera.store.repair.Scrubber} reads everything in the background. The {@link
 * tessera.store.repair.Repairer} finds which parts and records are damaged, and rewrites each in
 * place from another copy. Belongs to the loop.
 */
@NullMarked
package tessera.store.repair;

import org.jspecify.annotations.NullMarked;
