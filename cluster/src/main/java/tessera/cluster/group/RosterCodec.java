package tessera.cluster.group;

import tools.jackson.databind.json.JsonMapper;

/** A roster as a {@code GROUP} record holds it: JSON, under that record's version and checksum. */
public final class RosterCodec {
  private static final JsonMapper JSON = JsonMapper.shared();

  private RosterCodec() {}

  public static byte[] encode(Roster roster) {
    return JSON.writeValueAsBytes(roster);
  }

  public static Roster decode(byte[] bytes) {
    return JSON.readValue(bytes, Roster.class);
  }
}
