/**
 * What does a search or an export ask for?
 *
 * <p>Requests are checked against a schema as they are read, and are then immutable.
 */
@NullMarked
package tessera.index.search.request;

import org.jspecify.annotations.NullMarked;
