/**
 * What does a node cost, and how soon does it recover, at one size of catalogue? One node, the
 * subject, runs on the driver's machine, and is searched, restarted, emptied and killed while the
 * write stream goes on. One thread does all of that.
 */
@NullMarked
package tessera.bench.grow;

import org.jspecify.annotations.NullMarked;
