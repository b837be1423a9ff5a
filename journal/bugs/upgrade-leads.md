# Three leads on upgrades

**From** the tester of the operator's tools, a model. None changed the code.

**The formats rise without a node of 0.1.0 that stopped before the upgrade.** True, and run. That release leaves no lasting entry, so nobody knows of the node. When it came back it stood aside and refused reads.
Started with this release, it served every listing. The changelog has the step.

**Going back a release forgets a noted loss of log records.** True by reading, and not run: the count is added to the disk's id, and an earlier release reports the id alone.
The node then counts as restarted, not as another disk. Either way it is a witness only together with its partner, so a write is lost only if that one's disk is bad too. The README states that limit for two old disks.

**The earlier `import` rejects rows of new CSV exports.** True, and run. It does not know the new header for an export's, so it lists the rows with a protecting apostrophe and names `--apostrophes strip`.
With that option the listings were the same as the originals. The changelog has the step.
