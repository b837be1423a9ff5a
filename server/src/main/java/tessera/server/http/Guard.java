package tessera.server.http;

import org.jspecify.annotations.Nullable;

/** Judges a request by its headers, before any memory is spent on its body. */
public interface Guard {
  /** Null lets the request in. */
  @Nullable Response refusalOf(Exchange exchange);
}
