/**
 * Does the shipping code keep its promises under every mix of faults that a seed can draw? This
 * package runs seeds and reports them; {@code world} is what they run on, and {@code store} and
 * {@code cluster} are what they do. Each seed runs on one thread.
 */
@NullMarked
package tessera.sim;

import org.jspecify.annotations.NullMarked;
