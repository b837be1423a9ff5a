package tessera.cli;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import tessera.cli.feed.Progress;
import tessera.client.ExportStream;
import tessera.client.Listing;
import tessera.client.Query;
import tessera.client.RefusedException;
import tessera.client.Tessera;
import tessera.index.Json;
import tessera.index.Refusal;
import tessera.index.listing.OperationReader;
import tessera.index.schema.Schema;

/** Counts the values that are older than their field and do not fit it, so no search finds them. */
final class MisfitReport {
  private static final int MAX_LISTED = 5;
  private static final int MAX_SLICES = 256;

  private record Tally(long values, long misfits, List<String> examples) {
    Tally plus(Tally other) {
      return new Tally(
          values + other.values,
          misfits + other.misfits,
          Stream.concat(examples.stream(), other.examples.stream()).limit(MAX_LISTED).toList());
    }
  }

  private final Tessera tessera;
  private final Schema schema;
  private final String field;
  private final boolean isBeingAdded;

  private MisfitReport(Tessera tessera, Schema schema, String field, boolean isBeingAdded) {
    this.isBeingAdded = isBeingAdded;
    this.tessera = tessera;
    this.schema = schema;
    this.field = field;
  }

  static void report(
      Tessera tessera, Schema schema, String field, boolean isBeingAdded, PrintWriter out) {
    Tally tally = new MisfitReport(tessera, schema, field, isBeingAdded).count(0, 1);
    out.printf(
        Locale.ROOT,
        "Listings with a value for %s: %,d. Not indexed, since it does not fit the type: %,d.%n",
        field,
        tally.values,
        tally.misfits);
    tally.examples.forEach(example -> out.println(Progress.printable(example)));
    if (tally.misfits > 0) {
      out.printf(
          "Once the field is in force, this converts those that can be, and lists the rest:%n"
              + "  tessera export --misfits %s --to NODE | tessera import - --patch --to NODE%n",
          field);
    }
  }

  /** A slice that outlasts its snapshot is read as two, each at a snapshot of its own. */
  private Tally count(int slice, int slices) {
    try {
      return count(Query.all().fresh().fields(field).part(slice, slices));
    } catch (RefusedException refused) {
      if (!refused.code().equals("snapshot_expired") || slices == MAX_SLICES) {
        throw refused;
      }
      return count(slice, 2 * slices).plus(count(slice + slices, 2 * slices));
    }
  }

  private Tally count(Query slice) {
    long values = 0;
    long misfits = 0;
    List<String> examples = new ArrayList<>();
    try (ExportStream listings = tessera.export(slice)) {
      for (Listing listing : listings) {
        values += listing.json().has(field) ? 1 : 0;
        Optional<String> fault = faultOf(listing.toString(), field, schema, isBeingAdded);
        if (fault.isPresent() && ++misfits <= MAX_LISTED) {
          examples.add("  " + Json.excerpt(listing.id()) + ": " + fault.get());
        }
      }
    }
    return new Tally(values, misfits, examples);
  }

  static Optional<String> faultOf(
      String listing, String field, Schema schema, boolean isBeingAdded) {
    return Optional.ofNullable(
            OperationReader.misfitsIn(listing, schema, isBeingAdded ? field : null).get(field))
        .map(Refusal::detail);
  }
}
