/**
 * What is a valid write, and how is a listing kept?
 *
 * <p>{@link tessera.index.listing.OperationReader} is the only way in, and checks everything: what
 * it returns can be indexed, stored and returned without a further refusal, except that a patch may
 * make a listing too large. Values stay the bytes that the client sent, so patching and answering
 * copy them and never parse. The public types are immutable.
 */
@NullMarked
package tessera.index.listing;

import org.jspecify.annotations.NullMarked;
