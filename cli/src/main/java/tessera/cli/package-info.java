/**
 * What can be done from a shell? One class for each command. A command runs on the main thread,
 * which a signal interrupts, so it cleans up in ordinary {@code finally} blocks. It fails by
 * throwing, and {@link tessera.cli.Main} turns that into one line and an exit status.
 */
@NullMarked
package tessera.cli;

import org.jspecify.annotations.NullMarked;
