# The simulator's checker did not hear of a re-index that ended after a forced recovery

**Found by** seed 204 of `partitions` at `116849d9`: "named seq 10497824648001, but no batch was given" that seq.

**Cause.** The test was wrong. A re-index was under way when the coordinators lost their record, and a new cluster was founded. The re-index then ended, and rightly took the next seq.
`OneSchema` stops comparing nodes after a forced recovery, which may give a schema up. It also stopped telling the checker of new ones.

**Fix.** It goes on recording schemas that come after all that it knows. The checker then compares the answers under the new schema, which it could not do before.
