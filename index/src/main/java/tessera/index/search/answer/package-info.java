/**
 * How is an answer written as JSON?
 *
 * <p>Stored values are copied as they were sent, and never parsed. One thread reuses a writer.
 */
@NullMarked
package tessera.index.search.answer;

import org.jspecify.annotations.NullMarked;
