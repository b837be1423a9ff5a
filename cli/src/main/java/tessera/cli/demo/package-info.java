/**
 * What does a newcomer see first? A small shop's worth of invented listings, kept changing, and
 * requests to try on them. It runs on the command's thread until that is interrupted.
 */
@NullMarked
package tessera.cli.demo;

import org.jspecify.annotations.NullMarked;
