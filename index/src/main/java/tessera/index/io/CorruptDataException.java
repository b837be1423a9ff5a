package tessera.index.io;

/** Stored or shipped bytes are not the ones that were written. */
public final class CorruptDataException extends RuntimeException {
  /** The source of damage that may be in any file. */
  public static final String SOME_FILE = "a file";

  private static final long serialVersionUID = 1;

  private final String source;

  public CorruptDataException(String source, String problem) {
    super(source + " is damaged: " + problem);
    this.source = source;
  }

  /** The name of the file, part or record that is damaged. */
  public String source() {
    return source;
  }
}
