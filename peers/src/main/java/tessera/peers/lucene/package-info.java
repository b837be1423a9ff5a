/**
 * What do the same updates and searches cost in Lucene itself? It keeps no log, never commits and
 * has no replica. A thread for each core takes requests; writes to one listing take turns.
 */
@NullMarked
package tessera.peers.lucene;

import org.jspecify.annotations.NullMarked;
