package tessera.peers.opensearch;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.opensearch.Version;
import org.opensearch.analysis.common.CommonAnalysisModulePlugin;
import org.opensearch.common.logging.LogConfigurator;
import org.opensearch.common.settings.Settings;
import org.opensearch.env.Environment;
import org.opensearch.node.InternalSettingsPreparer;
import org.opensearch.node.Node;
import org.opensearch.node.NodeValidationException;
import org.opensearch.plugins.PluginInfo;
import org.opensearch.transport.Netty4ModulePlugin;

/**
 * An OpenSearch node, tuned for the benchmark. Its arguments are further settings, as KEY=VALUE.
 */
public final class OpenSearchNode extends Node {
  private OpenSearchNode(Environment environment) {
    super(environment, modules(), true);
  }

  public static void main(String[] arguments) throws NodeValidationException, InterruptedException {
    Settings.Builder builder = tuning();
    for (String argument : arguments) {
      String[] pair = argument.split("=", 2);
      builder.put(pair[0], pair[1]);
    }
    Settings settings = builder.put("network.host", "127.0.0.1").build();
    String name = settings.get("node.name");
    LogConfigurator.registerErrorListener();
    LogConfigurator.setNodeName(name);
    LogConfigurator.configureWithoutConfig(settings);
    new OpenSearchNode(
            InternalSettingsPreparer.prepareEnvironment(settings, Map.of(), null, () -> name))
        .start();
    Thread.currentThread().join();
  }

  private static Settings.Builder tuning() {
    return Settings.builder()
        .put("indices.memory.index_buffer_size", "20%")
        .put("indices.requests.cache.size", "10%")
        .put("indices.recovery.max_bytes_per_sec", "2gb")
        .put("indices.replication.merges.warmer.enabled", true)
        .put("indices.replication.merges.warmer.min_segment_size_threshold", "50mb")
        .put("cluster.index.refresh.fixed_interval_scheduling.enabled", true)
        .put("cluster.routing.allocation.disk.threshold_enabled", false)
        .put("search_backpressure.mode", "disabled")
        .put("search.concurrent_segment_search.mode", "none")
        .put("search.low_level_cancellation", false)
        .put("search.request_stats_enabled", false)
        .put("task_resource_tracking.enabled", false);
  }

  private static List<PluginInfo> modules() {
    return Stream.of(Netty4ModulePlugin.class.getName(), CommonAnalysisModulePlugin.class.getName())
        .map(
            name ->
                new PluginInfo(
                    name, name, "NA", Version.CURRENT, "21", name, null, List.of(), false))
        .toList();
  }
}
