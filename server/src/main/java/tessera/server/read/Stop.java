package tessera.server.read;

/** Unwinds a read that is not to go on. {@link Read#fail} finds the reason. */
final class Stop extends RuntimeException {
  private static final long serialVersionUID = 1;

  Stop() {
    super(null, null, false, false);
  }
}
