/**
 * Does any input make one of our parsers fail in a way that its caller does not expect?
 *
 * <p>Each {@link tessera.fuzz.Target} gives sound inputs to start from, and says what it accepts as
 * a refusal. Anything else that is thrown, a hang, or running out of a small heap is a finding.
 * {@link tessera.fuzz.Main} runs Jazzer on each in a JVM of its own, where {@link
 * tessera.fuzz.NoChecksums} lets every mutation through to the decoders.
 */
@NullMarked
package tessera.fuzz;

import org.jspecify.annotations.NullMarked;
