package tessera.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.server.http.CoreBalancer.PATIENCE_NANOS;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class CoreBalancerTest implements CoreAffinity {
  private final CoreBalancer balancer = new CoreBalancer(this);
  private final List<String> left = new ArrayList<>();
  private int core;

  @Override
  public int core() {
    return core;
  }

  @Override
  public void leave(BitSet cores) {
    left.add(cores.toString());
    core = cores.nextClearBit(0);
  }

  @Test
  void oneOfTwoLoopsThatStayOnOneCoreLeavesForACoreWithNone() {
    var _ = seatOn(0);
    CoreBalancer.Seat first = seatOn(1);
    CoreBalancer.Seat second = seatOn(1);
    first.work(true, 0);
    second.work(true, PATIENCE_NANOS - 1);
    assertThat(left).isEmpty();
    second.work(true, PATIENCE_NANOS);
    core = 1;
    first.work(true, 2 * PATIENCE_NANOS);
    assertThat(left).containsExactly("{0, 1}");
  }

  @Test
  void aLoopStaysIfItKeepsUpOrTheOtherRests() {
    CoreBalancer.Seat first = seatOn(1);
    CoreBalancer.Seat second = seatOn(1);
    second.work(false, PATIENCE_NANOS);
    second.work(true, 2 * PATIENCE_NANOS);
    first.rest();
    second.work(true, 3 * PATIENCE_NANOS);
    assertThat(left).isEmpty();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aThreadThatLeavesItsCoreMayStillUseAllOfThem() {
    CoreAffinity linux = CoreAffinity.ofThisSystem();
    BitSet allowed = CoreAffinity.Linux.allowed();
    int moves = 0;
    for (int i = 0; i < 20; i++) {
      BitSet here = new BitSet();
      here.set(linux.core());
      linux.leave(here);
      moves += here.get(linux.core()) ? 0 : 1;
    }
    linux.leave(allowed);
    assertThat(moves > 0).isEqualTo(allowed.cardinality() > 1);
    assertThat(CoreAffinity.Linux.allowed()).isEqualTo(allowed);
  }

  private CoreBalancer.Seat seatOn(int taken) {
    core = taken;
    CoreBalancer.Seat seat = balancer.newSeat();
    seat.work(true, 0);
    return seat;
  }
}
