package tessera.index.segment;

/** Stored or shipped bytes are not the ones that were written. */
public final class CorruptDataException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public CorruptDataException(String source, String problem) {
    super(source + " is damaged: " + problem);
  }
}
