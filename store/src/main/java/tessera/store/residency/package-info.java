/**
 * Which segments are in memory, and which stay on the disk?
 *
 * <p>{@link tessera.store.residency.ResidencyPlan} chooses, as a pure function, and {@link
 * tessera.store.residency.SegmentResidency} follows the plan. Memory is taken back only after its
 * readers have left. Belongs to the loop.
 */
@NullMarked
package tessera.store.residency;

import org.jspecify.annotations.NullMarked;
