package tessera.sim.world;

/** Unwinds the code that was using a disk when its power failed. */
public final class PowerCut extends Error {
  private static final long serialVersionUID = 1;

  PowerCut() {
    super("the power is off", null, false, false);
  }
}
