package tessera.cli.feed;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.Console;
import java.io.PrintWriter;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Messages for the person waiting, under which a terminal keeps one line of progress. */
public final class Progress {
  private static final String CLEAR_LINE = "\r\033[K";

  private final PrintWriter err;
  private final boolean terminal =
      Stream.ofNullable(System.console()).anyMatch(Console::isTerminal);
  private final long periodNanos = terminal ? SECONDS.toNanos(1) / 4 : SECONDS.toNanos(5);
  private final long startNanos = System.nanoTime();
  private long shownNanos = startNanos;
  private boolean showing;

  public Progress(PrintWriter err) {
    this.err = err;
  }

  /** Control characters, which a file or a listing may hold, never reach the terminal. */
  public static String printable(String text) {
    return text.replaceAll("[\\p{Cc}\\u202A-\\u202E\\u2066-\\u2069]", " ");
  }

  public synchronized void say(String message) {
    clear();
    err.println(printable(message));
  }

  public synchronized void clear() {
    err.print(showing ? CLEAR_LINE : "");
    err.flush();
    showing = false;
  }

  /** Such as {@code 1,200 listings in 0.4 s (3,000/s)}. */
  public String tally(long listings) {
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    return String.format(
        Locale.ROOT,
        "%,d listing%s in %.1f s (%,.0f/s)",
        listings,
        listings == 1 ? "" : "s",
        seconds,
        listings / seconds);
  }

  void update(long listings, String detail) {
    show(() -> tally(listings) + detail);
  }

  synchronized void show(Supplier<String> state) {
    if (System.nanoTime() - shownNanos >= periodNanos) {
      shownNanos = System.nanoTime();
      clear();
      err.print(state.get() + (terminal ? "" : System.lineSeparator()));
      err.flush();
      showing = terminal;
    }
  }
}
