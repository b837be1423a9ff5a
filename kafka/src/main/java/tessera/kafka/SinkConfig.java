package tessera.kafka;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Map;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.Importance;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.config.types.Password;
import org.jspecify.annotations.Nullable;
import tessera.client.Credentials;
import tessera.client.Tessera;

/** A connector's settings. */
final class SinkConfig extends AbstractConfig {
  private static final String ADDRESSES = "tessera.addresses";
  private static final String KEY = "tessera.key";
  private static final String CA_FILE = "tessera.ca.file";
  private static final String OPERATION = "operation";
  private static final String VERSION_FIELD = "version.field";
  private static final String VERSION_BASE = "version.base";
  private static final String OR_EQUAL = "version.or.equal";
  static final String ACCEPT_GAPS_UNTIL = "accept.gaps.until";

  static final ConfigDef DEFINITION =
      new ConfigDef()
          .define(
              ADDRESSES,
              ConfigDef.Type.LIST,
              Importance.HIGH,
              "HOST:PORT of any nodes, or of a load balancer.")
          .define(KEY, ConfigDef.Type.PASSWORD, null, Importance.HIGH, "An API key that may write.")
          .define(
              CA_FILE,
              ConfigDef.Type.STRING,
              null,
              Importance.HIGH,
              "A PEM file of the authorities to trust, if not the JVM's.")
          .define(
              OPERATION,
              ConfigDef.Type.STRING,
              "put",
              ConfigDef.ValidString.in("put", "patch"),
              Importance.MEDIUM,
              "Whether a value is a whole listing, or the fields that change.")
          .define(
              VERSION_FIELD,
              ConfigDef.Type.STRING,
              null,
              new ConfigDef.NonEmptyString(),
              Importance.MEDIUM,
              "The value's field, or else the record's header, that has the version. By default it follows the timestamps, in the order of the offsets.")
          .define(
              VERSION_BASE,
              ConfigDef.Type.LONG,
              0L,
              ConfigDef.Range.atLeast(0),
              Importance.LOW,
              "Is added to every version.")
          .define(
              OR_EQUAL,
              ConfigDef.Type.BOOLEAN,
              false,
              Importance.LOW,
              "Whether a listing's last record applies again when the topic is replayed.")
          .define(
              ACCEPT_GAPS_UNTIL,
              ConfigDef.Type.STRING,
              Instant.EPOCH.toString(),
              SinkConfig::requireInstant,
              Importance.LOW,
              "Until this time, the sink goes on though Kafka has removed records that the index may lack.");

  SinkConfig(Map<String, String> settings) {
    super(DEFINITION, settings, /* doLog= */ false);
    if (getString(CA_FILE) != null && getPassword(KEY) == null) {
      throw new ConfigException(CA_FILE + " needs " + KEY);
    }
  }

  Tessera.Builder client() {
    return Tessera.builder(getList(ADDRESSES).toArray(String[]::new)).credentials(credentials());
  }

  boolean patches() {
    return getString(OPERATION).equals("patch");
  }

  @Nullable String versionField() {
    return getString(VERSION_FIELD);
  }

  long versionBase() {
    return getLong(VERSION_BASE);
  }

  boolean orEqual() {
    return getBoolean(OR_EQUAL);
  }

  boolean toleratesErrors() {
    return "all".equalsIgnoreCase(originalsStrings().get("errors.tolerance"));
  }

  boolean acceptsGapsAt(Instant now) {
    return now.isBefore(Instant.parse(getString(ACCEPT_GAPS_UNTIL)));
  }

  private static void requireInstant(String name, Object value) {
    try {
      Instant unused = Instant.parse(String.valueOf(value));
    } catch (DateTimeParseException malformed) {
      throw new ConfigException(name, value, "must be a time such as 2027-01-31T18:00:00Z");
    }
  }

  private Credentials credentials() {
    Password key = getPassword(KEY);
    String authorities = getString(CA_FILE);
    if (key == null) {
      return Credentials.NONE;
    }
    try {
      return authorities == null
          ? Credentials.of(key.value())
          : Credentials.of(key.value(), Path.of(authorities));
    } catch (IOException unreadable) {
      throw new ConfigException(CA_FILE, authorities, unreadable.toString());
    }
  }
}
