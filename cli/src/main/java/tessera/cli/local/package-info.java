/**
 * How does a whole cluster run on one machine? As separate processes under one directory. A process
 * belongs to the cluster if its command line says so: a recorded pid may since have been reused,
 * and a saved command may have been run again. One thread uses these classes.
 */
@NullMarked
package tessera.cli.local;

import org.jspecify.annotations.NullMarked;
