package tessera.server;

import tessera.cluster.secrets.Access;
import tessera.server.http.Guard;

/** Who may ask what of a node: {@link Keys} with secrets, {@link Origins} without. */
public interface Gate {
  Guard guard(Access needed);
}
