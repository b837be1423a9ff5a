# A refused floor was taken under the same key

**Found by** a model tester of the clients, in 2 runs of 2.

**How it showed.** A keyed rise of the floor above the newest version got 400. After a newer write, a repeat under that key got 200.

**Cause.** The node that takes the request judges the floor, and answered by itself. Only the primary commits a refusal under a key.

**Fix.** That node sends its refusal to the primary as `ConfigChange.RefuseLimits`, which has the request's digest. It is committed like any other.

**Test.** `VersionFloorTest.aFloorThatWasRefusedStaysRefusedUnderItsKey`, in the simulator, needs the new message and so could not run before. The tester's script now gets 400 twice.

**What is left.** 0.4.0 cannot read the message. Until the formats rise the refusal is about one try, and does not say `remembered`.
