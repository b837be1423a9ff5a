package tessera.cluster.net;

import io.netty.channel.Channel;

/** What stands between a connection's socket and its protocol: TLS, or nothing. */
public interface Encryption {
  Encryption NONE = _ -> {};

  /** Call it before the protocol's own handlers are added. */
  void addTo(Channel channel);
}
