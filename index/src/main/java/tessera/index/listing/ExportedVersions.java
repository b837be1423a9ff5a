package tessera.index.listing;

import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;

/** Writes the {@code versions} of an export, which {@link RestoredVersions} reads. */
final class ExportedVersions {
  private ExportedVersions() {}

  /** Names are escaped for JSON. */
  static String toJson(
      boolean deleted,
      boolean isEarly,
      Stamp whole,
      Map<String, Stamp> stamps,
      Map<String, BytesRef> values) {
    var members = new StringJoiner(",", "{", "}");
    var fields = new StringJoiner(",", "\"fields\":{", "}").setEmptyValue("");
    var origins = new StringJoiner(",", "\"origins\":{", "}").setEmptyValue("");
    var held = new StringJoiner(",", "\"held\":{", "}").setEmptyValue("");
    stamps.forEach(
        (name, stamp) -> {
          fields.add("\"" + name + "\":" + stamp.version());
          if (stamp.origin() != null) {
            origins.add(originAsJson(name, stamp));
          }
        });
    values.forEach(
        (name, value) -> held.add("\"" + name + "\":" + AttributeMembers.exported(name, value)));
    Stream.of(
            deleted ? "\"deleted\":true" : "",
            deleted && isEarly ? "\"early\":true" : "",
            whole.version() >= 0 ? "\"whole\":" + whole.version() : "",
            originAsJson("origin", whole),
            fields.toString(),
            origins.toString(),
            held.toString())
        .filter(member -> !member.isEmpty())
        .forEach(members::add);
    return members.toString();
  }

  private static String originAsJson(String name, Stamp stamp) {
    Origin origin = stamp.origin();
    return origin == null ? "" : "\"" + name + "\":\"" + origin.toText() + '"';
  }
}
