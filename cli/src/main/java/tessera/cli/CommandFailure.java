package tessera.cli;

import java.io.InterruptedIOException;
import java.net.ConnectException;
import java.net.UnknownHostException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.stream.Stream;

/** Ends a command, for a reason that is the whole message. */
final class CommandFailure extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final int MAX_CAUSES = 5;

  CommandFailure(String message) {
    super(message);
  }

  /** Any failure and its causes, as one line. */
  static String describe(Throwable failure) {
    var line = new StringJoiner(": ");
    Throwable cause = failure;
    for (int depth = 0; cause != null && depth < MAX_CAUSES; depth++) {
      String part = inWords(cause).lines().findFirst().orElse("").replaceAll("\\p{Cntrl}", "?");
      if (!line.toString().contains(part)) {
        line.add(part);
      }
      cause = cause instanceof ConnectException ? null : cause.getCause();
    }
    return line.toString();
  }

  /** Whether a signal caused it. Libraries wrap that in exceptions of their own. */
  static boolean isInterruption(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .limit(MAX_CAUSES)
        .anyMatch(
            cause ->
                cause instanceof InterruptedException
                    || cause instanceof InterruptedIOException
                    || cause instanceof ClosedByInterruptException);
  }

  /** Several of the JDK's exceptions say what happened only by their class. */
  private static String inWords(Throwable failure) {
    return switch (failure) {
      case NoSuchFileException e -> e.getFile() + " does not exist";
      case AccessDeniedException e -> "no permission to use " + e.getFile();
      case FileAlreadyExistsException e -> "the file " + e.getFile() + " is in the way";
      case UnknownHostException e -> "unknown host " + e.getMessage();
      case CharacterCodingException _ -> "it is not UTF-8";
      case ConnectException _ -> "could not connect";
      default -> Objects.requireNonNullElse(failure.getMessage(), failure.toString());
    };
  }
}
