package tessera.bench.measure;

import java.util.List;
import java.util.OptionalLong;
import tessera.bench.engine.Engine;
import tessera.bench.engine.Scan;

/** A test's engine of one server, which has no exports. */
interface LoneEngine extends Engine {
  @Override
  default Server primary() {
    return new Server("", OptionalLong.empty());
  }

  @Override
  default List<Server> replicas() {
    return List.of();
  }

  @Override
  default int saturatingUpdates() {
    return 1;
  }

  @Override
  default Scan export(Server server, String request) {
    throw new UnsupportedOperationException();
  }

  @Override
  default Stats stats(Server server) {
    return Stats.UNKNOWN;
  }
}
