/**
 * How are the bytes of a segment framed, checked and read?
 *
 * <p>No damaged byte reaches an answer or a merge, whenever the damage is done: see {@link
 * tessera.index.io.CheckedBytes}. The arrays and tables here know nothing of listings. Readers may
 * be shared between threads, and a writer belongs to one.
 */
@NullMarked
package tessera.index.io;

import org.jspecify.annotations.NullMarked;
