/**
 * How do listings get from a file into a cluster, and back?
 *
 * <p>An {@link tessera.cli.feed.Importer} takes {@code Rows} from a table or from JSON, has {@code
 * Listings} give their values the schema's types, and hands them to the client's writer. A value is
 * read only if it has one meaning, by itself or by what the file's first rows prove ({@code
 * Conventions}). Every row is either written, or reported with its line. Memory does not grow with
 * the file.
 *
 * <p>One thread reads, a pool converts, and the results are written in the file's order. An {@link
 * tessera.cli.feed.Exporter} has a thread for each part, and they share only the {@code Output}.
 */
@NullMarked
package tessera.cli.feed;

import org.jspecify.annotations.NullMarked;
