package tessera.kafka;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.sink.SinkConnector;

/** Keeps a cluster's listings equal to the last record of each key in some topics. */
public final class TesseraSinkConnector extends SinkConnector {
  static final String VERSION =
      Objects.requireNonNullElse(
          TesseraSinkConnector.class.getPackage().getImplementationVersion(), "unknown");

  private Map<String, String> settings = Map.of();

  @Override
  public String version() {
    return VERSION;
  }

  @Override
  public ConfigDef config() {
    return new ConfigDef(SinkConfig.DEFINITION);
  }

  @Override
  public void start(Map<String, String> given) {
    settings = new SinkConfig(given).originalsStrings();
  }

  @Override
  public Class<? extends Task> taskClass() {
    return ListingSinkTask.class;
  }

  @Override
  public List<Map<String, String>> taskConfigs(int maxTasks) {
    return Collections.nCopies(maxTasks, settings);
  }

  @Override
  public void stop() {}
}
