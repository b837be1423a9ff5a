package tessera.store.file;

/**
 * Sound bytes that another release wrote. That is no damage, so nothing is deleted to repair it.
 */
public final class UnknownFormatException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  public UnknownFormatException(String message) {
    super(message);
  }

  public UnknownFormatException(String what, int found, int read) {
    this(
        "%s has format version %d, and this release reads version %d".formatted(what, found, read));
  }
}
