package tessera.index.search.explain;

import org.apache.lucene.util.BytesRef;

/**
 * One hit's marked text, as a JSON object.
 *
 * @param work as {@link tessera.index.text.WordOffsets#work} counts
 */
public record Highlight(BytesRef json, long work) {}
