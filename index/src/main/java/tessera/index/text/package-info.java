/**
 * Which words does a text hold, and which must a listing have to match a query?
 *
 * <p>Text is folded ({@code Folding}), cut at Unicode word breaks ({@code Splitter}), and each word
 * loses its plural ({@code Plurals}). That is all that happens to a query. A listing gets the same
 * words and also their other spellings ({@code Spellings}), so a search stays a plain conjunction.
 *
 * <p>Invariant: a query's words never depend on what lies beyond a space. So any words copied from
 * a text find it. Character properties come from ICU and Lucene, not from the JDK or the locale, so
 * every node agrees. If an upgrade of either changes any character's words, {@code
 * AnalysisVersionTest} fails. Everything here is thread-safe.
 */
@NullMarked
package tessera.index.text;

import org.jspecify.annotations.NullMarked;
