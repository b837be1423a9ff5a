/**
 * How does a Java program use a cluster?
 *
 * <p>Through {@link tessera.client.Tessera}, whose reads and writes are each one {@code Call}: a
 * request sent to the nodes that {@code NodeSelector} chooses, until one of them settles it. {@link
 * tessera.client.NodeClient} talks to a single node, for tools.
 *
 * <p>Every try of a batch has the same key and bytes. A write is reported as not applied only if
 * every try was refused or could not connect. An export never ends early without an exception. Only
 * one cluster is ever believed ({@code ClusterIdentity}). What else the client believes about nodes
 * affects only speed. No call waits without a limit.
 *
 * <p>Everything may be shared by any number of threads, except an export. The package runs on Java
 * 17.
 */
@NullMarked
package tessera.client;

import org.jspecify.annotations.NullMarked;
