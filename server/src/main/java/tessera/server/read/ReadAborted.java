package tessera.server.read;

/** Unwinds a read that is not to go on. {@link PinnedRead#fail} finds the reason. */
final class ReadAborted extends RuntimeException {
  private static final long serialVersionUID = 1;

  ReadAborted() {
    super(null, null, false, false);
  }
}
