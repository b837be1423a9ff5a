/**
 * What may a line with a version still change, and when is a version forgotten?
 *
 * <p>Versions are rows in segments of their own, which no search reads. The version floor only
 * rises. A {@code Versioning} belongs to one flush's jobs; the sweeper and the floor's keeper
 * belong to the loop.
 */
@NullMarked
package tessera.store.write.version;

import org.jspecify.annotations.NullMarked;
