/**
 * How records and files move from a parent to its children.
 *
 * <p>The child drives: it subscribes from its committed position, and subscribes again after any
 * gap. A large record comes in pieces, each of which counts as progress. A parent's state is soft,
 * and bounded for each child. A record enters a log only when the files that it needs are there, so
 * every log is complete. All on the loop.
 */
@NullMarked
package tessera.cluster.replication;

import org.jspecify.annotations.NullMarked;
