# `PinIT`'s export ended with neither its last line nor an error

**Found by** CI, twice. [The first cause](standby-keeps-large-log-file.md#a-second-failure-of-that-run-was-the-tests) was a reader that waited for the paused node and timed out. The second failure came after that was mended, on the [work that is set aside](../work-set-aside.md).

**It was not reproduced, so its cause is likely and not proven.**

| guess | trial, at a load average of about 80 | result |
| --- | --- | --- |
| The kernel drops a packet at the closed window, and backs off for over 60 s | 200 plain sockets that stopped reading for 115 s | All were in the persist state, and none waited a second afterwards. |
| The node hangs or cuts the export as it is copied again | 30 replicas, paused at their first export for about 112 s | Each gave `snapshot_expired`. By reading, every path of `ExportStream` and `SnapshotSelector` ends in a line. |
| The JDK reports the cut before the last chunk | Read `Http1AsyncReceiver` | It passes an error on only once its queue is empty. |
| The work that was set aside broke it | Read its changes to the server | None touches a stream's end. |
| The reader still waits for the node | 96 first exports, with the reader's stack taken after the pause | None was waiting. But in 4 of 32 others both sockets were empty at the pause, so the margin was what the client had buffered. |

The last is a real race. The reader began its 20 ms nap before the test told it to stop, and so asked for one line after the first cursor. If the node had not sent one before its pause, the reader left after 60 s, with just this symptom.

**Fix.** The reader is made stopped, so it asks for nothing after that cursor. The test's limits, times and checks are the same.

**If it comes back,** the failure now says how many listings came and which exception ended the response. Every failed test of real processes keeps its directory, and prints the end of each log (`FailureLogs`).
