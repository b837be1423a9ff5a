/**
 * When does a vector field get a codebook, and how good is it?
 *
 * <p>One thread reads the catalogue as any client would, so partitions are nothing special here.
 * Nothing that it does can make an answer wrong: a codebook counts only once the log has it.
 */
@NullMarked
package tessera.server.vector;

import org.jspecify.annotations.NullMarked;
