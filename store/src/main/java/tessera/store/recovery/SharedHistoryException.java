package tessera.store.recovery;

/** A {@link Salvage} would make an owner of a log whose history another cluster has too. */
public final class SharedHistoryException extends RuntimeException {
  private static final long serialVersionUID = 1;

  SharedHistoryException() {
    super("this log shares its history with another cluster");
  }
}
