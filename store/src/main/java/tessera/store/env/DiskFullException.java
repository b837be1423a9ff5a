package tessera.store.env;

/** A write found no room. Unlike other I/O failures, this one passes. */
public final class DiskFullException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public DiskFullException(String file) {
    super("no room to write " + file);
  }
}
