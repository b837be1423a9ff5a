# A slot that changed hands behind the cursor skipped or repeated a listing

**Found by** a model that [tested the fix](../testing-the-last-fixes-of-0.6.0.md) of [composed pages](composed-pages-skip-with-newest.md), on real processes. No release has it.

**How it showed.** A list of `candidates` had the positions 1 and 9, and pages of 50 followed `newest`. After page 1 a slot's holder was deleted, and its unchanged successor was on no page. When two new listings outbid the holders, both came again.

**Cause.** Without `spread`, the composed hits end just after the last position, so page 1 already ended at an ordinary place. Its cursor forgot the holders as passed. But a holder is in front only while it has its slot.
The earlier test had pages of 8 and positions up to 21, and deleted no holder once the cursor was past those.

**Fix.** The cursor keeps the pinned hits for good, at 11 characters each. Past the composed hits only those may fill a slot, so any other candidate stays at its own place.

Showing a new holder on the next page was the other option. The cursor cannot tell whether it was already shown at its own place, so that would repeat some.

**Test.** The four cases of `OwnRankingTest.aSlotThatChangesHandsBehindTheCursorRepeatsAndSkipsNothing` failed before. They also ask the oracle, in one partition and three.
