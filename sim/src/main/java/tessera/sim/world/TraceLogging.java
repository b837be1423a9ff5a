package tessera.sim.world;

import org.jspecify.annotations.Nullable;
import org.slf4j.ILoggerFactory;
import org.slf4j.IMarkerFactory;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.BasicMarkerFactory;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;
import org.slf4j.helpers.NOPMDCAdapter;
import org.slf4j.spi.MDCAdapter;
import org.slf4j.spi.SLF4JServiceProvider;

/** Sends the nodes' log lines to the trace of the world that runs them, if it keeps one. */
public final class TraceLogging implements SLF4JServiceProvider {
  private final IMarkerFactory markers = new BasicMarkerFactory();

  @Override
  public ILoggerFactory getLoggerFactory() {
    return name -> new TraceLogger();
  }

  @Override
  public IMarkerFactory getMarkerFactory() {
    return markers;
  }

  @Override
  public MDCAdapter getMDCAdapter() {
    return new NOPMDCAdapter();
  }

  @Override
  public String getRequestedApiVersion() {
    return "2.0";
  }

  @Override
  public void initialize() {}

  private static final class TraceLogger extends LegacyAbstractLogger {
    private static final long serialVersionUID = 1;

    @Override
    protected void handleNormalizedLoggingCall(
        Level level,
        @Nullable Marker marker,
        String pattern,
        Object @Nullable [] arguments,
        @Nullable Throwable cause) {
      World world = World.current();
      if (world != null) {
        String line = MessageFormatter.basicArrayFormat(pattern, arguments);
        world.note(() -> level + " " + line + (cause == null ? "" : ": " + cause));
      }
    }

    @Override
    protected @Nullable String getFullyQualifiedCallerName() {
      return null;
    }

    @Override
    public boolean isTraceEnabled() {
      return isErrorEnabled();
    }

    @Override
    public boolean isDebugEnabled() {
      return isErrorEnabled();
    }

    @Override
    public boolean isInfoEnabled() {
      return isErrorEnabled();
    }

    @Override
    public boolean isWarnEnabled() {
      return isErrorEnabled();
    }

    @Override
    public boolean isErrorEnabled() {
      World world = World.current();
      return world != null && world.isTracing();
    }
  }
}
