package tessera.cli.feed;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/**
 * What a stopped import hands to the run that goes on, as the value of {@code --from-line}.
 *
 * @param line every row before it was imported or rejected. It is 0 if none was given.
 * @param checksum that of the input whose lines were counted, or empty for a bare line number
 * @param firstRejectedLine that of the first row before the line that was rejected, or 0
 */
public record ResumePoint(long line, String checksum, long firstRejectedLine) {
  public static final ResumePoint START = new ResumePoint(0, "", 0);

  private static final Pattern FORM =
      Pattern.compile("(\\d{1,18})(?::([0-9a-f]{8})(?::(\\d{1,18}))?)?");

  /** Reads what {@link ResumePoint#toString} gave. */
  public static final class Converter implements ITypeConverter<ResumePoint> {
    @Override
    public ResumePoint convert(String text) {
      Matcher parts = FORM.matcher(text);
      if (!parts.matches()) {
        throw new TypeConversionException(
            "'" + text + "' is neither what a stopped import printed nor a line number");
      }
      return new ResumePoint(
          Long.parseLong(parts.group(1)),
          parts.group(2) == null ? "" : parts.group(2),
          parts.group(3) == null ? 0 : Long.parseLong(parts.group(3)));
    }
  }

  @Override
  public String toString() {
    return line
        + (checksum.isEmpty() ? "" : ":" + checksum)
        + (firstRejectedLine == 0 ? "" : ":" + firstRejectedLine);
  }
}
