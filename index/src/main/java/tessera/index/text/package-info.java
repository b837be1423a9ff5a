/**
 * Which words does a text hold, and which must a listing have to match a query?
 *
 * <p>Text is folded ({@code Folding}), cut at Unicode word breaks ({@code WordSplitter}), and each
 * word loses its plural ({@code Plurals}). A listing gets those words and also their other
 * spellings ({@code Spellings}), so most searches stay a plain conjunction. From version 2 on, a
 * query loses its stop words, and may have alternatives ({@code QuerySpellings}), which cost the
 * index nothing.
 *
 * <p>Invariant: what lies beyond a space may drop a query's word, but never changes one. So any
 * words copied from a text find it. Nothing here depends on other listings. Character properties
 * come from ICU and Lucene, not from the JDK or the locale, so every node agrees. If an upgrade of
 * either changes any character's words, {@code AnalysisVersionTest} fails. Everything here is
 * thread-safe.
 */
@NullMarked
package tessera.index.text;

import org.jspecify.annotations.NullMarked;
