/** What do all the parts of one store share? Its directory, jobs, disk space and tuning. */
@NullMarked
package tessera.store.context;

import org.jspecify.annotations.NullMarked;
