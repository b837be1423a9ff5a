/**
 * Does a cluster keep its promises under load, and how fast is it meanwhile? One thread runs a soak
 * from start to report.
 */
@NullMarked
package tessera.bench.soak;

import org.jspecify.annotations.NullMarked;
