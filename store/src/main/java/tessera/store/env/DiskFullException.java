package tessera.store.env;

/** A write found no room. Unlike other I/O failures, this one passes. */
public final class DiskFullException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final boolean quota;

  public DiskFullException(String file) {
    this(file, false);
  }

  public DiskFullException(String file, boolean quota) {
    super("no room to write " + file);
    this.quota = quota;
  }

  /** Whether it met a quota, of which {@link Disk#freeBytes} may know nothing. */
  public boolean isQuota() {
    return quota;
  }
}
