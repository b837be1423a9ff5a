/**
 * How much memory does the store take outside the heap?
 *
 * <p>Every loaded copy and table is counted in a {@link tessera.store.memory.MemoryAccount} of the
 * one {@link tessera.store.memory.MemoryBudget}. {@code tessera.store.residency} decides what is
 * loaded.
 */
@NullMarked
package tessera.store.memory;

import org.jspecify.annotations.NullMarked;
