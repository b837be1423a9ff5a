package tessera.bench.faults;

/** A kind of fault and its target: one row of the report. */
record Aim(Kind kind, Target target) {
  @Override
  public String toString() {
    return target == Target.CLUSTER ? kind.toString() : kind + ":" + target;
  }
}
