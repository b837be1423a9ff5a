# A put that a filter kept out stays out, though a late patch moves it away

**Found by** a model that tested the remembered filters before their release. It is open.

A job deletes `{"condition": "draft"}` at version 100. A lagging feed then brings a draft's put at 90, and the patch at 95 that makes it "new". The put is `stale`, the patch
is `missing`, and there is no listing. In the order of their versions there is one. Of the six orders of arrival 0.5.0 loses it in one: put, delete, patch. This is a second.

**Cause.** A put that is kept out leaves only its version, so the patch has no listing to bring back. A newer put mends it.

**What a fix needs.** The row would hold the whole listing and the filter's version, and a patch below that version would judge it again. Exports would have to carry both.
The version is needed because the floor may forget the filter before the row. Nobody has tried it. It would not mend the order that 0.5.0 loses, unless every
versioned delete by filter kept its listings.

**Script.** `known-issues/late_patch_after_kept_out_put.py`.
