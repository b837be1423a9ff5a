/**
 * How are runs alternated, kept, tabled and plotted? Every finished run is shown, the worse ones
 * too. One thread does it all.
 */
@NullMarked
package tessera.bench.compare;

import org.jspecify.annotations.NullMarked;
