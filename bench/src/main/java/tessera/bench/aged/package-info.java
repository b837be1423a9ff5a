/**
 * What does a search cost the engine alone, on an index that updates have aged? One real store runs
 * in this process, with no HTTP and no replica. Only {@code LocalStore} and {@code EngineSearch}
 * call the product.
 */
@NullMarked
package tessera.bench.aged;

import org.jspecify.annotations.NullMarked;
