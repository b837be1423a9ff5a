# stopped-cluster-gives-no-backup

**Found by** a model, from reading, and then shown on real processes. It is open, and loses nothing.

**Cause.** A backup has every acknowledged write, so it begins with a fresh read. A cluster that waits cannot give one. With partitions every group must also hold the same round.

**Not attempted.** A backup of what is left would be another kind, which `--keep` and a restore must tell from a whole one.

**What works.** With all nodes stopped, one directory of each of three groups was copied. The copies and empty nodes got new coordinators, `init --cluster-id` and `recover --new-cluster`. That cluster gave a backup with every listing, and the originals were not touched.

**Test.** `known-issues/run stopped-cluster-gives-no-backup` is expected to fail.
