/**
 * What state do the records add up to?
 *
 * <p>One function applies a record, whole, to an immutable manifest. Only committed manifests are
 * published. Manifests are for any thread; the manifest log and its tail belong to the loop.
 */
@NullMarked
package tessera.store.manifest;

import org.jspecify.annotations.NullMarked;
