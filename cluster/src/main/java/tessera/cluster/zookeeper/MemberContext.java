package tessera.cluster.zookeeper;

import static java.util.Objects.requireNonNull;

import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * The TLS context of this process's connections to and among the coordinators. Left to itself,
 * ZooKeeper reads its files again for each connection, and so fails while one is being copied. It
 * takes a context only by the name of a class, hence the static field.
 */
public final class MemberContext implements Supplier<SSLContext> {
  private static volatile @Nullable Supplier<SSLContext> source;

  static void set(Supplier<SSLContext> contexts) {
    source = contexts;
  }

  @Override
  public SSLContext get() {
    return requireNonNull(source).get();
  }

  /**
   * The context in which a node goes by its former authority's subject, for {@link
   * AuthorityMigration}.
   */
  public static final class Former implements Supplier<SSLContext> {
    private static volatile @Nullable SSLContext context;

    static void set(SSLContext former) {
      context = former;
    }

    @Override
    public SSLContext get() {
      return requireNonNull(context);
    }
  }
}
