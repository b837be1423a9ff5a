/**
 * How does a Java program talk to a node?
 *
 * <p>A refusal is an answer, so it comes back as a {@link tessera.client.Reply}. An {@link
 * java.io.IOException} means that no whole answer came, and so that a write may or may not have
 * been applied. No call waits without a limit.
 *
 * <p>A client may be shared by any number of threads; an export is read by one.
 */
@NullMarked
package tessera.client;

import org.jspecify.annotations.NullMarked;
