# A node ended when a sound file was copied over one that it was repairing

**Found by** `SharedDamageIT` in the full CI. The code that failed is older than 0.7.0.

**Cause.** A copy first shortens its target. A repair that was comparing the file then read past its end, which counted as an unexpected error.

**Fix.** A repair reads what lies past the end as it does a bad sector, as zeros. It writes only what then passes the checksums.

**Test.** `BadSectorsTest`. Other readers of a file that is shortened under them were not examined.

The same run failed three other tests by their own fault. Two had a handwritten LightGBM file without the `version` that real ones have. `DamageInMidUpgradeIT` ran beside a node of 0.5.0, which is no longer supported, and now runs beside one of 0.6.0. Nobody else has checked those three changes.
