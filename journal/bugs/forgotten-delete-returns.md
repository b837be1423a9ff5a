# A forgotten delete was exported, and came back

**Found by** the tester of recorded runs, a model.

**How it showed.** A write showed a delete to be forgotten, and the next export listed it. After `--keep-deletes` was raised it bound again, even for a listing that had been put since.

**Cause.** Expired rows are removed one moment at a time. Until then each reader worked out from the present limit whether a row counted, and exports did not ask at all.

**Fix.** The manifest has the time before which deletes are forgotten. Replay raises it at each commit that takes a seq, and never lowers it. Writes and exports both go by it. It moves only with the seq, so a snapshot
exports the same deletes on every node and at any time. It follows from the records, so only the checkpoint needed a new field, in log format 3. Until then it is 0 on every node, which is the old behaviour.

A large write by filter gives each step's deletes a later moment, and had also judged expiry by that moment, up to a second early. It goes by the true time.

**Wrong guess.** Taking the snapshot's served time less the limit, for exports, looked enough. But a change of limits, and a commit of refusals, alter those without taking a seq.

**Tests.** `VersionsTest.aForgottenDeleteStaysForgottenWhenTheLimitIsRaised`, also across a copy, failed before. `ExportVersionsTest` has the export's side.

The tester's script asks whether a delete is forgotten by patching its absent listing. Such a patch is [held](early-patch-dropped.md), and so is exported as an absent listing, which the script takes for the
delete. It was run with a late put as its question.

**Cost.** A few bytes in a checkpoint. An idle cluster exports an expired delete until its next batch.
