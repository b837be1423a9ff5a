package tessera.cli;

import java.util.Properties;
import tessera.store.config.Tuning;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Lets tests set any component of {@link Tuning}, as in {@code -Dtessera.tuning.mergeWidth=4}. */
final class TuningProperties {
  private static final String PREFIX = "tessera.tuning.";

  private TuningProperties() {}

  static Tuning read(Properties properties) {
    var json = new JsonMapper();
    ObjectNode tuning = json.valueToTree(Tuning.DEFAULT);
    for (String key : properties.stringPropertyNames()) {
      if (key.startsWith(PREFIX)) {
        String component = key.substring(PREFIX.length());
        String value = properties.getProperty(key);
        if (!tuning.has(component)) {
          throw new CommandFailure(key + " is not one of " + tuning.propertyNames());
        }
        // Only a duration is written as a string.
        tuning.put(
            component,
            tuning.path(component).isString() ? Units.parseDuration(value).toString() : value);
      }
    }
    return json.treeToValue(tuning, Tuning.class);
  }
}
