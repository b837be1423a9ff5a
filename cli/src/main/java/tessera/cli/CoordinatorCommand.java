package tessera.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tessera.cluster.net.Address;
import tessera.cluster.zookeeper.CoordinatorServer;
import tessera.cluster.zookeeper.CoordinatorTls;

@Command(
    name = "coordinator",
    sortOptions = false,
    description = "Run one member of the coordinating ensemble.")
final class CoordinatorCommand implements Callable<Integer> {
  @Option(
      names = "--id",
      required = true,
      paramLabel = "N",
      description = "This member's place in --ensemble, from 1.")
  int id;

  @Option(
      names = "--ensemble",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Every member, in the same order on each. A member uses PORT to PORT+2.")
  List<Address> ensemble;

  @Option(
      names = "--data",
      required = true,
      paramLabel = "DIR",
      description = "Where it keeps its data.")
  Path data;

  @Option(names = "--new", description = "Only on the first start of a new ensemble.")
  boolean isNew;

  @Mixin InsecureOption insecureOption;

  @Override
  public Integer call() throws IOException {
    insecureOption.permit(ensemble);
    var options =
        new CoordinatorServer.Options(
            id, ensemble, data, isNew, CoordinatorTls.own(insecureOption.secrets));
    try {
      CoordinatorServer.runUntilFailure(options);
      throw new CommandFailure("the coordinator stopped by itself; the lines above say why");
    } catch (InterruptedException signal) {
      return 0;
    }
  }
}
