package tessera.server.read;

import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import tessera.index.Refusal;
import tessera.store.id.Token;
import tools.jackson.databind.node.ObjectNode;

/**
 * The newest snapshot that this node has shown of its heir's, none of which it has itself. A read
 * asks for that one where it can, and its answer is checked in any case. Thread-safe.
 */
final class HeirsSnapshots {
  private final AtomicReference<@Nullable Token> shown = new AtomicReference<>();

  /** Whether the heir has given up writes, so that this node's own last snapshot may be lost. */
  private volatile boolean hasSeenALoss;

  /** It sets the token among the read's members, before any try. */
  ReadOrder orderOf(ObjectNode members, boolean namesItsSnapshot, Token own) {
    Token floor = namesItsSnapshot ? null : later(shown.get(), hasSeenALoss ? null : own);
    var order = new Order(members, floor);
    if (!members.hasNonNull(ReadProxy.TOKEN) && !members.path("fresh").asBoolean(false)) {
      order.askForFloor();
    }
    return order;
  }

  private static @Nullable Token later(@Nullable Token one, @Nullable Token other) {
    return one == null || (other != null && other.seq() > one.seq()) ? other : one;
  }

  private final class Order implements ReadOrder {
    private final ObjectNode members;
    private @Nullable Token floor;
    private boolean asksForFloor;

    Order(ObjectNode members, @Nullable Token floor) {
      this.members = members;
      this.floor = floor;
    }

    /** A node has by then honoured any token of the client's, which is an earlier one. */
    @Override
    public boolean admits(Token snapshot) {
      if (floor != null && snapshot.seq() < floor.seq()) {
        askForFloor();
        return false;
      }
      shown.accumulateAndGet(snapshot, HeirsSnapshots::later);
      return true;
    }

    /** After a forced recovery there, or every later read would be refused too. */
    @Override
    public boolean excuses(String code) {
      if (!asksForFloor || !code.equals(Refusal.Code.WRITE_LOST.wireName())) {
        return false;
      }
      hasSeenALoss = true;
      shown.compareAndSet(floor, null);
      floor = null;
      asksForFloor = false;
      members.remove(ReadProxy.TOKEN);
      return true;
    }

    void askForFloor() {
      if (floor != null) {
        asksForFloor = true;
        members.put(ReadProxy.TOKEN, floor.encode());
        if (members.path(ReadProxy.WAIT).asLong(Long.MAX_VALUE)
            < ConsistencyParser.DEFAULT_WAIT_MILLIS) {
          members.put(ReadProxy.WAIT, ConsistencyParser.DEFAULT_WAIT_MILLIS);
        }
      }
    }
  }
}
