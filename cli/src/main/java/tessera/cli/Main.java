package tessera.cli;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.net.URL;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;
import tessera.cli.backup.BackupRepository;
import tessera.cli.local.ParentWatchdog;
import tessera.cluster.net.Address;
import tessera.cluster.net.RememberingResolverProvider;

/** The {@code tessera} command. */
@Command(
    name = "tessera",
    versionProvider = Main.Version.class,
    description = "A replicated search index for marketplaces.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      DemoCommand.class,
      ClusterCommand.class,
      SecretsCommand.class,
      CoordinatorCommand.class,
      InitCommand.class,
      NodeCommand.class,
      ImportCommand.class,
      SearchCommand.class,
      ExportCommand.class,
      StatusCommand.class,
      BackupCommand.class,
      RestoreCommand.class,
      SetCommand.class,
      SchemaCommand.class,
      ReindexCommand.class,
      SynonymsCommand.class,
      RankingCommand.class,
      HandoverCommand.class,
      PromoteCommand.class,
      RemoveCommand.class,
      RecoverCommand.class
    })
public final class Main {
  private static final int FAILED = 1;
  private static final int MISUSED = 2;
  private static final int INTERRUPTED = 130;
  private static final int STOP_PATIENCE_SECONDS = 30;
  private static final Pattern URL = Pattern.compile("[A-Za-z][A-Za-z0-9+.-]*://");

  /** As scp and rsync name a folder: {@code host:/backups} or {@code user@host:backups}. */
  private static final Pattern REMOTE = Pattern.compile("\\w[\\w.-]*(:/|@[\\w.-]+:)");

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  @Option(names = "--version", versionHelp = true, description = "Show the release.")
  boolean version;

  static final class Version implements IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"tessera " + Main.class.getPackage().getImplementationVersion()};
    }
  }

  private Main() {}

  public static void main(String[] arguments) {
    Locale.setDefault(Locale.ROOT);
    Address.forgetLookUpsSoon();
    if (arguments.length > 0 && List.of("node", "coordinator").contains(arguments[0])) {
      RememberingResolverProvider.enable();
    }
    var status = new CompletableFuture<Integer>();
    Thread command = Thread.currentThread();
    Runnable onSignal =
        () -> {
          command.interrupt();
          status.completeOnTimeout(FAILED, STOP_PATIENCE_SECONDS, SECONDS);
          Runtime.getRuntime().halt(status.join());
        };

    Runtime.getRuntime().addShutdownHook(new Thread(onSignal, "stop"));
    ParentWatchdog.whenGone(command::interrupt);
    try {
      status.complete(commandLine().execute(arguments));
    } finally {
      status.complete(FAILED);
    }
    System.exit(status.join());
  }

  static CommandLine commandLine() {
    return new CommandLine(new Main())
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setUsageHelpWidth(100)
        .setUsageHelpLongOptionsMaxWidth(32)
        .registerConverter(Path.class, converter(Main::localPath))
        .registerConverter(BackupRepository.class, converter(Main::repository))
        .registerConverter(Address.class, converter(Address::parse))
        .registerConverter(Duration.class, converter(Units::parseDuration))
        .registerConverter(Units.Size.class, converter(Units::parseSize))
        .setExecutionStrategy(Main::runIfDecoded)
        .setParameterExceptionHandler(Main::misused)
        .setExecutionExceptionHandler(Main::failed);
  }

  /** The JVM turns bytes that it cannot decode into U+FFFD, and the argument into another. */
  private static int runIfDecoded(ParseResult parsed) {
    for (String argument : parsed.originalArgs()) {
      if (argument.indexOf('\uFFFD') >= 0) {
        throw new ParameterException(
            parsed.asCommandLineList().getLast(),
            "the argument '%s' is not in the locale's encoding, %s: set LC_ALL to one that it is in"
                .formatted(argument, System.getProperty("native.encoding")));
      }
    }
    return new CommandLine.RunLast().execute(parsed);
  }

  static <T> ITypeConverter<T> converter(Function<String, T> parser) {
    return text -> {
      try {
        return parser.apply(text);
      } catch (IllegalArgumentException e) {
        throw new TypeConversionException(e.getMessage());
      }
    };
  }

  private static BackupRepository repository(String text) {
    return text.startsWith("s3://")
        ? BackupRepository.inS3(text)
        : new BackupRepository(localPath(text));
  }

  /**
   * Java would take {@code s3://bucket} for a folder named {@code s3:} in the working directory.
   */
  private static Path localPath(String text) {
    if (URL.matcher(text).lookingAt()) {
      throw new IllegalArgumentException(
          text + " is a URL, and only local paths are read and written: mount or copy it");
    }
    if (text.equals("~") || text.startsWith("~/")) {
      throw new IllegalArgumentException(
          "the shell has not expanded the ~ in " + text + ": write $HOME");
    }
    if (text.isEmpty()) {
      throw new IllegalArgumentException("the path is empty: write . for the working directory");
    }
    if (REMOTE.matcher(text).lookingAt()) {
      throw new IllegalArgumentException(
          "%s names another machine, and only local paths are read and written: mount it, or write ./%<s"
              .formatted(text));
    }
    return Path.of(text);
  }

  private static int misused(ParameterException misuse, String[] arguments) {
    CommandLine command = misuse.getCommandLine();
    if (command.getCommand() instanceof ExportCommand export) {
      export.onMisuse();
    }
    if (arguments.length == 0) {
      command.usage(command.getErr());
    } else {
      String name = command.getCommandSpec().qualifiedName();
      command.getErr().println("tessera: " + misuse.getMessage() + " (see '" + name + " --help')");
    }
    return MISUSED;
  }

  private static int failed(Exception failure, CommandLine command, ParseResult parsed) {
    if (CommandFailure.isInterruption(failure)) {
      command.getErr().println("tessera: interrupted");
      return INTERRUPTED;
    }
    LoggerFactory.getLogger(Main.class).debug("The command failed", failure);
    command.getErr().println("tessera: " + CommandFailure.describe(failure));
    return FAILED;
  }
}
