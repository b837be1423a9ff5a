package tessera.sim.weakening;

import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;

/** Runs one JUnit test, named {@code Class#method}. If it fails, prints how and exits with 1. */
final class Solo {
  private Solo() {}

  static void main(String[] arguments) {
    var listener = new SummaryGeneratingListener();
    LauncherFactory.create()
        .execute(
            LauncherDiscoveryRequestBuilder.request()
                .selectors(DiscoverySelectors.selectMethod(arguments[0]))
                .build(),
            listener);
    listener
        .getSummary()
        .getFailures()
        .forEach(failure -> System.out.println(failure.getException()));
    Runtime.getRuntime().halt(listener.getSummary().getTestsSucceededCount() == 1 ? 0 : 1);
  }
}
