# A restore brings back a put whose filter was forgotten

**Found by** the simulator, in seeds 1077 with partitions and 7510 without. I first took the product for right and changed the oracle. A model that reviewed that change saw the mistake.

A filter of version 30 kept out a put of 29, and `forget` then erased the filter. A `restore` of a patch of the stock, at 39, brought the put back. A plain patch at 39 does not, nor does the order of the versions.

**Cause.** A restored row shows only each field's newest patch, which [may have replaced one from before the filter](late-patch-after-kept-out-put.md). So `restore` judged the put again for any patch.
That asked whether a filter selects the put now, and took "no" to mean that the patch had moved it. After `forget`, or before an import has reached the filter, no filter selects it anyway.

**Fix.** The put is judged again if the other side has a patch from before the filter, as for a plain patch. For a newer patch, a filter must also still select the put without that patch.

**A wrong guess.** The review proposed to test whether the filter still exists. The row has the filter's version, but not the filter, and keeps no value that a patch has replaced. So the test is whether *some* filter selects the put as its own side holds it.

**Tests.** `KeptOutPutsTest` has both orders, and both failed before. `LatePatchesTest` compares restores with the order of the versions.
