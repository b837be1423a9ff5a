package tessera.verify.oracle;

import org.jspecify.annotations.Nullable;

/** The pages of one search in one snapshot. Its matches, total and facets are worked out once. */
@FunctionalInterface
public interface Pages {
  /** The page after a place, which may come from an older snapshot; with none, the first. */
  Page after(@Nullable Place place);
}
