# A repeated change of the limits got `key_reused` after an upgrade

**Found by** a model that tested the operator's tools of 0.6.0.

**How it showed.** 0.5.0 committed a change of the limits. The same request under the same key got 422 from 0.6.0.

**Cause.** A repeat is known by a digest of the change's `toString`, and that record had gained a component.

**Fix.** None can make both earlier releases' digests match one text. 0.6.0's are kept, since only it runs beside this release, and `ConfigChangeDigestTest` now pins them. Its texts came from 0.6.0's own jars.

**What remains.** A key lasts eleven minutes of serving, so such a repeat can still be refused just after a cluster of 0.5.0 has been stopped and upgraded. The change is not applied twice.
