package tessera.cli;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import tessera.cli.feed.Progress;
import tessera.client.ExportStream;
import tessera.client.Listing;
import tessera.client.Query;
import tessera.client.Tessera;
import tessera.index.Json;
import tessera.index.Refusal;
import tessera.index.listing.OperationReader;
import tessera.index.schema.Schema;

/** Counts the values that are older than their field and do not fit it, so no search finds them. */
final class MisfitReport {
  private static final int MAX_LISTED = 5;

  private MisfitReport() {}

  static void report(Tessera tessera, Schema schema, String field, PrintWriter out) {
    long values = 0;
    long misfits = 0;
    List<String> examples = new ArrayList<>();
    try (ExportStream listings = tessera.export(Query.all().fresh().fields(field))) {
      for (Listing listing : listings) {
        values += listing.json().has(field) ? 1 : 0;
        Optional<String> fault = faultOf(listing.toString(), field, schema);
        if (fault.isPresent() && ++misfits <= MAX_LISTED) {
          examples.add("  " + Json.excerpt(listing.id()) + ": " + fault.get());
        }
      }
    }
    out.printf(
        Locale.ROOT,
        "Listings with a value for %s: %,d. Not indexed, since it does not fit the type: %,d.%n",
        field,
        values,
        misfits);
    examples.forEach(example -> out.println(Progress.printable(example)));
    if (misfits > 0) {
      out.printf(
          "Once the field is in force, this converts those that can be, and lists the rest:%n"
              + "  tessera export --misfits %s --to NODE | tessera import - --patch --to NODE%n",
          field);
    }
  }

  static Optional<String> faultOf(String listing, String field, Schema schema) {
    return Optional.ofNullable(OperationReader.misfitsIn(listing, schema).get(field))
        .map(Refusal::detail);
  }
}
