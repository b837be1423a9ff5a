package tessera.bench;

import java.io.IOException;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;
import tessera.bench.aged.AgedCommand;
import tessera.bench.compare.CapacityCommand;
import tessera.bench.compare.CompareCommand;
import tessera.bench.compare.GrowCommand;
import tessera.bench.compare.RunCommand;
import tessera.bench.faults.FaultsCommand;
import tessera.bench.faults.OverloadCommand;
import tessera.bench.recall.RecallCommand;
import tessera.bench.search.SearchCommand;

/** The entry point of {@code bin/tessera-bench}. */
@Command(
    name = "tessera-bench",
    description = "Workloads, and checked runs against real clusters.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    scope = ScopeType.INHERIT,
    subcommands = {
      WorkloadCommand.class,
      CapacityCommand.class,
      RunCommand.class,
      AgedCommand.class,
      SearchCommand.class,
      CompareCommand.class,
      GrowCommand.class,
      SoakCommand.class,
      TextCommand.class,
      RecallCommand.class,
      FaultsCommand.class,
      OverloadCommand.class
    })
public final class Bench {
  private static final Pattern DURATION = Pattern.compile("(\\d{1,9})(ms|s|m|h)");

  private Bench() {}

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new Bench())
            .registerConverter(Duration.class, Bench::duration)
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setExecutionExceptionHandler(Bench::explain)
            .execute(arguments));
  }

  /** Trouble with a file or a program is the user's to mend, and needs no stack trace. */
  private static int explain(Exception failure, CommandLine command, ParseResult unused)
      throws Exception {
    if (!(failure instanceof IOException)) {
      throw failure;
    }
    command.getErr().println("tessera-bench: " + failure);
    return 1;
  }

  private static Duration duration(String text) {
    Matcher parts = DURATION.matcher(text);
    if (!parts.matches()) {
      throw new TypeConversionException("'" + text + "' is not like 500ms, 5s or 10m");
    }
    return parts.group(2).equals("ms")
        ? Duration.ofMillis(Long.parseLong(parts.group(1)))
        : Duration.parse("PT" + text);
  }
}
