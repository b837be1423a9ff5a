/**
 * How is OpenSearch run from its Maven artifacts? As one node with two modules, on loopback only.
 * Its threads are its own.
 */
@NullMarked
package tessera.peers.opensearch;

import org.jspecify.annotations.NullMarked;
