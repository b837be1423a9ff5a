package tessera.cluster.zookeeper;

import java.io.IOException;
import java.util.Objects;
import java.util.Optional;
import org.apache.zookeeper.KeeperException;

/** The ensemble answered, and will answer the same until an operator changes something. */
public final class CoordinatorRefusal extends IOException {
  private static final long serialVersionUID = 1;

  private CoordinatorRefusal(KeeperException refusal, String remedy) {
    super(
        "ZooKeeper refused a request on %s (%s): %s"
            .formatted(
                Objects.requireNonNullElse(refusal.getPath(), ClusterRecordStore.ROOT),
                refusal.code(),
                remedy));
  }

  /** Empty for a failure that may pass, such as a lost connection. */
  static Optional<CoordinatorRefusal> of(Exception failure) {
    return switch (failure) {
      case CoordinatorRefusal refusal -> Optional.of(refusal);
      case KeeperException keeper ->
          remedyFor(keeper).map(it -> new CoordinatorRefusal(keeper, it));
      default -> Optional.empty();
    };
  }

  private static Optional<String> remedyFor(KeeperException failure) {
    return Optional.ofNullable(
        switch (failure.code()) {
          case NOAUTH ->
              "its ACL must let this client read, write, create and delete at and under "
                  + ClusterRecordStore.ROOT;
          case INVALIDACL, AUTHFAILED, SESSIONCLOSEDREQUIRESASLAUTH ->
              "it does not accept this client's identity, which can only be a TLS certificate";
          case UNIMPLEMENTED -> "Tessera needs ZooKeeper 3.5 or later";
          case QUOTAEXCEEDED -> "raise the quota of " + ClusterRecordStore.ROOT;
          default -> null;
        });
  }
}
