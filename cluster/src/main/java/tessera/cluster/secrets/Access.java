package tessera.cluster.secrets;

import java.util.Locale;

/** The role that a key has, or that a request needs. Each includes those before it. */
public enum Access {
  /** Needs no key, so it must tell nothing of the listings or the cluster. */
  PUBLIC,
  /** Searches, single listings, and the cluster's status and metrics. */
  SEARCH,
  /** Whatever hands out the whole catalogue. */
  EXPORT,
  WRITE,
  /** Whatever changes the cluster itself. */
  ADMIN;

  /** The role of a key, by its name in files and on command lines. */
  public static Access ofKey(String name) {
    for (Access role : values()) {
      if (role != PUBLIC && role.toString().equals(name)) {
        return role;
      }
    }
    throw new IllegalArgumentException("a role is search, export, write or admin");
  }

  public boolean includes(Access needed) {
    return compareTo(needed) >= 0;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
