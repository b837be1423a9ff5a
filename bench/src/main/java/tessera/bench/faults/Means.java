package tessera.bench.faults;

/** What must be set up around the servers before they start, for some faults to be possible. */
enum Means {
  LINKS,
  DISKS,
  CLOCKS
}
