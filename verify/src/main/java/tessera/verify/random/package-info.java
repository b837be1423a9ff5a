/**
 * What should a test send? Seeded batches and requests for the default schema, drawn from small
 * pools so that matches, ties and absent listings are common. Equal seeds give equal output. Not
 * thread-safe.
 */
@NullMarked
package tessera.verify.random;

import org.jspecify.annotations.NullMarked;
