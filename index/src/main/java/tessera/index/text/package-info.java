/** Which words does a text hold? */
@NullMarked
package tessera.index.text;

import org.jspecify.annotations.NullMarked;
