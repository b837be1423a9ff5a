/**
 * What does a node need from its machine? A {@link tessera.store.env.Disk} and a {@link
 * tessera.store.env.Loop}. Nothing else in the store or the protocol touches a file, a thread or a
 * clock, so a simulation that supplies these runs the code that ships.
 *
 * <p>{@link tessera.store.env.FileDisk} and {@link tessera.store.env.ThreadLoop} are the real ones.
 * Both are thread-safe.
 */
@NullMarked
package tessera.store.env;

import org.jspecify.annotations.NullMarked;
