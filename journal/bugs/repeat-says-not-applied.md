# A repeated write was called unapplied, and then committed

**Found by** a model, the tester of the clients of 0.6.0. The suite of all three clients then showed it in Java too.

**How it showed.** A sale got `OutcomeUnknownError`. After another write, its repeat under the error's key got `UnavailableError`, and the sale committed. In Java, `write(key, batch)` said the same of any repeat, and sent a key of over ten minutes again. A `settle` that no node answered threw `UnavailableException`, whose meaning is that nothing was applied.

**Cause.** A call knew only of its own tries and of doubts that were still open. A doubt that had lapsed or been settled was forgotten, and another process's was never known.

**Fix.** A key of a client's own form that a caller passes in is a known repeat, with its age. The age of a caller's key that was in doubt is kept for 20 minutes. Under any other caller's key, only a refusal of the batch itself (400, 412, 413, or one that is remembered) says that it was not applied. That covers the read which places a session's token, and the wait for other doubts. A `settle` that learns nothing throws the unknown outcome. Python and JavaScript also take a key's age from both clocks before each try, as [Java does](sleeping-client-repeats-batch.md).

**Not taken.** The tester proposed to doubt only keys of the client's form. But `order-7731` from a restarted process is the usual repeat, and nothing tells it from a first try.

**Left.** A remembered refusal under a caller's key that this process never doubted is believed without a settle. If a recovery gave up that key and kept its write, that is wrong; but such a repeat would also be applied twice if it were not refused.

**Test.** `ClientWritesIT`: `aRepeatFromAnotherProcessIsNotCalledUnapplied`, `norIsOneThatWaitsForAnotherDoubt`, `aFullDiskHolds…` and `aWriteThatARecoveryGaveUp…` failed for all three clients, and `aKeyThatTheClusterMayHaveForgotten…` for Java.

**Cost.** A first write under a caller's key gets the unknown outcome where it got `Unavailable`, 401 or 403. The message has the cause. It leaves nothing to settle, so its key stays good for a later try.
