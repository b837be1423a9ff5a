/**
 * How is a segment written?
 *
 * <p>A flush and a merge each feed a {@code SegmentSource} to the one {@code SegmentWriter}, whose
 * comment maps the format. The bytes are a function of the listings, however those came together.
 * The work runs on the calling thread, and a merge holds nothing on the heap for each listing or
 * term.
 */
@NullMarked
package tessera.index.write;

import org.jspecify.annotations.NullMarked;
