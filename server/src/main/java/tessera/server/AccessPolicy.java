package tessera.server;

import tessera.cluster.secrets.Access;
import tessera.server.http.Guard;

/** Who may ask what of a node: {@link ApiKeyPolicy} with secrets, {@link OriginPolicy} without. */
public interface AccessPolicy {
  Guard guard(Access needed);
}
