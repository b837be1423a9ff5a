/**
 * How do listings get from a file into a cluster, and back?
 *
 * <p>An {@link tessera.cli.feed.Importer} reads its file up to three times. The first reading is a
 * {@code FileSurvey}, which writes nothing: it proves how numbers and dates are written ({@code
 * Conventions}), and refuses a file that is damaged or that wraps its listings. A {@code LossCheck}
 * refuses one that would wipe fields. In the last, {@code RowConverter} gives each row's values the
 * schema's types for the client's writer. A value is read only if it has one meaning. Every row is
 * either written, or reported with its line. Memory is bounded, however long the file is.
 *
 * <p>One thread reads, a pool converts, and the results are written in the file's order. An {@link
 * tessera.cli.feed.Exporter} has a thread for each part, and they share only the {@code
 * ExportOutput}.
 */
@NullMarked
package tessera.cli.feed;

import org.jspecify.annotations.NullMarked;
