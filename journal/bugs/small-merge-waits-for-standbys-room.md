# A primary that is larger than its standbys' quota starts no merge

**Found by** two cases of `QuotaTest`, once segment 6 had made each flush a seventh larger. The fault is older.

The standbys had a quota of 400 KiB, and the catalogue had filled it. All listings but one were then deleted, and puts were still refused 90 s later.
A segment of 145 KB had one live listing, and the standbys had 45 KB free.

**Cause.** A primary takes a standby's free space to be that standby's capacity less the *primary's* files. Its own log and ballast were larger than theirs, so that came to nothing, and it started no merge of any size. Only a merge could have made it smaller.

**Fix.** A merge of up to an eighth of the margin needs room only on the primary, as a small record of deletes does. That is 512 KiB at most.

**Two tests changed with the size of segments,** and not for this fault. `PinsTest.aSlowCopyPinsItsImageAndSoEndsUnderWrites` needs a state that fits a copy's last round, and now writes for less long before the copy.
`LargeRecordTest` needs a batch that is too large for a record and not for the heap, which is now 87 listings and not 104.
