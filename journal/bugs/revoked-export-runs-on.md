# An export outlived its key

**Found** as a caveat in the manual, and shown by the guards tester, a model.

**How it showed.** 31 MB and the `done` line arrived after the key had been revoked for 5 s.

**Cause.** A key was checked only when its request began.

**Fix.** An export asks its guard again before and after each slice, and every 50 ms while its client is not reading. It is cut with `unauthorized` in the error line. What was
already in the socket's buffers still arrives. A backup is many short requests, each of which is checked.

**Tests.** `ExportEndingsTest.revokingItsKeyCutsItWithTheReason`; before, the export kept its pin. The tester's script finds the export cut.

**Cost.** Two comparisons with the keys for each 64 KiB. Not measured. An export cannot outlast the rotation of its key, but goes on from its cursor with the new one.
