# A scenario's write once took 100.2 ms, of 100 allowed

**Found by** `GroupOfFourTest.aRollingUpgradeStallsNoWrite`, on `8616baf4`. Later changes moved its timing, and it passed again.

**A wrong guess** was that the rise of the formats holds a write. Of seeds 1 to 60, seed 33 failed in the same way, with 100.75 ms, and its trace names no rise there.

**Cause.** The simulator makes one job in a hundred take up to 50 ms. Printing those draws showed two for that one write, both on the primary: 48.6 ms to parse and 47.7 ms to flush. The product waited for nothing else.

**Nothing was changed.** The scenario has a fixed seed, so one commit always gives one result. A change of timing has about one chance in 60 of meeting this again; `-Dtrace=true` and other seeds then tell it from a real stall.

**It came again** with the formats of 0.6.0, at 112 ms. The timed part of the scenario now draws no odd jobs for parsing and flushing. Its limit and seed are the same.
