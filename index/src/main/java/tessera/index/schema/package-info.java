/**
 * Which fields are indexed, and how do their values compare?
 *
 * <p>Every numeric type maps to a {@code long} that sorts as its values do, with zero at zero, so
 * segments and search know one kind of number. Everything here is immutable.
 *
 * <h2>Adding a field type</h2>
 *
 * <p>A segment stores three kinds of field: text, keywords and numbers. A type that maps to a
 * sortable {@code long}, as {@code time} and {@code boolean} do, or to keywords, as {@code
 * attributes} does, needs no new segment format. Search for {@code BOOLEAN} or {@code ATTRIBUTES}
 * to see a whole example.
 *
 * <ol>
 *   <li>Add the constant to {@code FieldType}, and to its {@code isNumeric} or {@code hasKeywords}.
 *       Its lower-case name is its name in a schema file. Most switches over the type then fail to
 *       compile until they handle it.
 *   <li>Read a number's values in {@code Field}, and a keyword's in the {@code listing} package.
 *       {@code SchemaFile} reads any options.
 *   <li>Give it filters in {@code ConditionReader}, and facets in {@code Facet} and {@code
 *       FacetResult}.
 *   <li>Convert it from text in {@code RowConverter}, for imports, and in {@code QueryOptions}.
 *   <li>The previous release cannot read a schema that has it. Refuse it in {@code ConfigChange}
 *       until the cluster's {@code Formats} have risen.
 *   <li>Add it to the oracle, to {@code openapi.yaml} and to {@code docs/schema.md}.
 * </ol>
 *
 * <p>A type that needs a structure of its own also needs a new segment format, in {@code
 * SegmentWriter}, both {@code SegmentSource}s and {@code Segment}. {@code VECTOR} is such a type.
 */
@NullMarked
package tessera.index.schema;

import org.jspecify.annotations.NullMarked;
