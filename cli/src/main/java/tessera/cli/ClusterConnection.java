package tessera.cli;

import java.io.IOException;
import tessera.client.Tessera;
import tessera.index.schema.Schema;

/** A client of the whole cluster that a command's target belongs to, and that cluster's schema. */
record ClusterConnection(Tessera tessera, Schema schema) implements AutoCloseable {
  static ClusterConnection to(TargetNode target) throws IOException {
    Tessera tessera =
        Tessera.builder(target.address.toString())
            .credentials(target.login.credentials())
            .connect();
    try {
      return new ClusterConnection(tessera, Schema.parse(tessera.schema().toString()));
    } catch (RuntimeException e) {
      tessera.close();
      throw e;
    }
  }

  @Override
  public void close() {
    tessera.close();
  }
}
