/**
 * What does one engine do under one load, and were its answers right? A request is timed from when
 * it was due, and one that is refused or never sent is a miss. Each kind of traffic has threads of
 * its own, and what they share is thread-safe.
 */
@NullMarked
package tessera.bench.measure;

import org.jspecify.annotations.NullMarked;
